package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
)

func TestCheckReportedCorrectsKeptVersion(t *testing.T) {
	if testing.Short() {
		t.Skip("scrubs 75 servers")
	}
	clitest.RunOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		clitest.RunSuccessfully(t, "bucket", "versioning", "genomes", "on")
		clitest.RunWithInput(t, 0, "first", "put", "-", "genomes/sample")
		kept := clitest.LookUpSegment(t, cluster, "sample")
		clitest.RunWithInput(t, 0, "second", "put", "-", "genomes/sample")
		clitest.RunWithInput(t, 0, "", "admin", "wait-healthy")
		repairtest.PlantWrongShare(t, cluster.GetServer(topology.ServerID{Group: 2, Slot: 3}).Store, kept, 0)
		clitest.RunSuccessfully(t, "admin", "scrub")
		time.Sleep(5 * time.Second)
		_, message := clitest.RunWithInput(t, 4, "", "admin", "wait-healthy", "--timeout", "1s")
		require.Contains(t, message, "wrong shares")

		clitest.RunWithInput(t, 2, "", "admin", "check", "--reported", "genomes/sample")
		output, _ := clitest.RunWithInput(t, 4, "", "admin", "check", "--reported")
		require.Contains(t, output, "lacking [g02s03]")
		require.Contains(t, output, "genomes/sample (version ")
		clitest.RunWithInput(t, 0, "", "admin", "wait-healthy")
		require.JSONEq(t, "[]", clitest.RunSuccessfully(t, "admin", "check", "--reported", "--json"))
	})
}
