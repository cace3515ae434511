package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
)

func TestCheckReportedCorrectsKeptVersion(t *testing.T) {
	if testing.Short() {
		t.Skip("scrubs 75 servers")
	}
	runOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		runSuccessfully(t, "bucket", "versioning", "genomes", "on")
		runWithInput(t, 0, "first", "put", "-", "genomes/sample")
		kept := lookUpSegment(t, cluster, "sample")
		runWithInput(t, 0, "second", "put", "-", "genomes/sample")
		runWithInput(t, 0, "", "admin", "wait-healthy")
		repairtest.PlantWrongShare(t, cluster.GetServer(topology.ServerID{Group: 2, Slot: 3}).Store, kept, 0)
		runSuccessfully(t, "admin", "scrub")
		time.Sleep(5 * time.Second)
		_, message := runWithInput(t, 4, "", "admin", "wait-healthy", "--timeout", "1s")
		require.Contains(t, message, "wrong shares")

		runWithInput(t, 2, "", "admin", "check", "--reported", "genomes/sample")
		output, _ := runWithInput(t, 4, "", "admin", "check", "--reported")
		require.Contains(t, output, "lacking [g02s03]")
		require.Contains(t, output, "genomes/sample (version ")
		runWithInput(t, 0, "", "admin", "wait-healthy")
		require.JSONEq(t, "[]", runSuccessfully(t, "admin", "check", "--reported", "--json"))
	})
}
