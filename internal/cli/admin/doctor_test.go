package admin

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/clustertest"
)

// The disks and the clock are virtual, so no finding can describe the host.
func TestDoctorFindsNoProblemWithTheOperateGrant(t *testing.T) {
	clitest.RunOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		clitest.PutText(t, "data", "genomes/file")
		cluster.WaitUntilHealthy()
		lab, bundlePath := cluster.NewLab(clustertest.LabOptions{Name: "on-call", Grants: "operate"}), filepath.Join(t.TempDir(), "support.zip")
		require.Contains(t, clitest.RunSuccessfully(t, "doctor", "--bundle", bundlePath, "--config", lab.ConfigPath), "Checked 75 servers; problems: 0\n")
		require.FileExists(t, bundlePath)
	})
}
