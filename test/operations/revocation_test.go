package operations

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/topology"
)

// A revoked client learns of no new voter, so only the other servers can reject its certificate.
func TestRevokedClientIsDeniedAfterItsVotersAreReplaced(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		revoked := cluster.NewLab(clustertest.LabOptions{})
		signed := cluster.Identity.RevokePeer(revoked.OpenSession().Credentials.GetSelf())
		require.NoError(t, cluster.Session.Catalog.ApplyConfig(t.Context(), signed))

		for voters := range slices.Chunk(cluster.GetConfig().InitialVoters, 4) {
			for _, voter := range voters {
				cluster.Kill(voter.String())
			}
			cluster.WaitUntil(5*time.Minute, "the voters are replaced", func() bool {
				report := cluster.FetchReport()
				return report.CatalogSurvivableLosses >= 4 &&
					!slices.ContainsFunc(voters, func(voter topology.ServerID) bool { return slices.Contains(report.Voters, voter) })
			})
		}
		for _, line := range []string{
			"status", "doctor", "ls", "ls genomes", "get genomes/key -", "put - genomes/key", "rm genomes/key", "admin wait-healthy",
			"admin can-stop g01", "admin retired-disks", "admin recover-catalog",
		} {
			exitCode, output := runAsLab(t, revoked, line)
			assert.Equal(t, exitPermission, exitCode, "%s: %s", line, output)
			assert.Contains(t, output, "revoked")
		}

		// Without a quorum, no server can tell whether a renewal replaces the certificate, so a retry may succeed.
		for _, voter := range cluster.FetchReport().Voters {
			cluster.Kill(voter.String())
		}
		for _, line := range []string{"status", "admin recover-catalog"} {
			exitCode, output := runAsLab(t, revoked, line)
			assert.Contains(t, []int{exitRefused, exitPermission}, exitCode, "%s: %s", line, output)
			assert.Contains(t, output, "revoked")
			assert.NotContains(t, output, "backup")
		}
	})
}

// runAsLab runs a command line in virtual time. output holds its standard output and standard error.
func runAsLab(t *testing.T, lab *clustertest.Lab, line string) (exitCode int, output string) {
	var text strings.Builder
	arguments := append(strings.Fields(line), "--timeout", "10s", "--config", lab.ConfigPath)
	exitCode = cli.RunCommand(base.WithDialContext(t.Context(), lab.DialContext), arguments, strings.NewReader("text"), &text, &text)
	return exitCode, text.String()
}
