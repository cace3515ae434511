package admin

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/admin/secrecy"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

func TestSecrecyReportFollowsTheCluster(t *testing.T) {
	clitest.RunOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		addLab := func(name, grants string) string {
			return cluster.NewLab(clustertest.LabOptions{Name: name, Grants: grants}).ConfigPath
		}
		auditor, owner := addLab("auditor", "audit"), addLab("owner", "genomes:admin")
		fetchReport := func(flags ...string) (*secrecy.Report, []string) {
			report := clitest.RunForJSON[secrecy.Report](t, base.ExitSuccess, append([]string{"admin", "secrecy-report", "--json", "--config", auditor}, flags...)...)
			var readers []string
			for _, reader := range report.Readers[1:] {
				readers = append(readers, reader.Kind+" "+reader.Name)
			}
			require.Equal(t, "root-key", report.Readers[0].Kind)
			return &report, readers
		}
		clitest.RunWithInput(t, base.ExitPermission, "", "admin", "secrecy-report", "--config", owner)
		clitest.PutText(t, "data", "genomes/full")
		report, readers := fetchReport()
		require.Equal(t, secrecy.Thresholds{ShareCount: 75, ServerCount: 12, Dimension: 54, MinDimension: 39}, report.Thresholds)
		require.Equal(t, map[int]int64{54: 1}, report.SegmentCounts)
		require.Len(t, report.Entropy.Kernel, 75)
		require.Empty(t, report.SharedHosts)
		require.Empty(t, readers)

		clitest.RunSuccessfully(t, "admin", "publish-certificates", filepath.Dir(writeIssuedDirectory(t, cluster, owner, addLab("backup", "*:read"))))
		signedPath := filepath.Join(t.TempDir(), "cluster.signed")
		require.NoError(t, os.WriteFile(signedPath, cluster.Identity.UpdateConfig(func(config *topology.Config) {
			for index, pattern := range []string{"gen*", "other"} {
				publicKey := make([]byte, 32)
				publicKey[0] = byte(index)
				config.LimitedKeys = append(config.LimitedKeys, topology.LimitedKey{
					Name: []string{"wide", "narrow"}[index], PublicKey: publicKey, ExpiresAt: time.Now().Add(time.Hour).Unix(), Labs: []string{"x*"},
					Grants: map[string]uint8{pattern: uint8(identity.Admin)},
				})
			}
		}), 0o600))
		clitest.RunSuccessfully(t, "admin", "apply-config", signedPath)
		_, readers = fetchReport("--issued", filepath.Dir(addLab("unpublished", "*:admin")))
		require.Equal(t, []string{"limited-key wide", "lab backup", "lab owner", "lab unpublished"}, readers)

		cluster.WaitUntilHealthy()
		cluster.Kill("g01s01")
		cluster.Wipe("g01s01")
		cluster.Start("g01s01")
		cluster.WaitUntilHealthy()
		cluster.Kill("g04")
		clitest.RunSuccessfully(t, "bucket", "create", "second")
		clitest.PutText(t, "data", "second/reduced")
		report, readers = fetchReport()
		require.Equal(t, []string{"lab backup"}, readers)
		require.Len(t, report.LimitedKeys, 2)
		require.EqualValues(t, 1, report.ReducedSegmentCount)
		require.Equal(t, secrecy.RetiredDisks{Count: 1, ExposingCount: 1, ExposedIndexCount: 1, FreeBlockIndexCount: 1}, report.RetiredDisks)
		require.Len(t, report.Entropy.Unknown, 15)
		text := clitest.RunSuccessfully(t, "admin", "secrecy-report")
		for _, finding := range report.Findings {
			require.Contains(t, text, finding)
		}
		require.Contains(t, text, "needs only 12 more")
	})
}

// writeIssuedDirectory copies the certificates beside configPaths into a new directory, and returns its issuer.signed.
func writeIssuedDirectory(t *testing.T, cluster *clustertest.Cluster, configPaths ...string) string {
	directory := t.TempDir()
	for _, path := range configPaths {
		certificatePEM, err := os.ReadFile(filepath.Join(filepath.Dir(path), "certificate.pem"))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, filepath.Base(filepath.Dir(path))+".pem"), certificatePEM, 0o600))
	}
	path := filepath.Join(directory, "issuer.signed")
	require.NoError(t, os.WriteFile(path, cluster.Identity.GetSignedConfig(), 0o600))
	return path
}
