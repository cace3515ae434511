package reads

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

const objectCount, objectSize = 40, 200_000

// refusalCounter counts the reads of shares that servers refuse. Each costs its read another round trip.
type refusalCounter struct{ atomic.Int64 }

func (c *refusalCounter) configureServer(_ topology.ServerID, _ *config.Server, options *server.Options) {
	options.Tap = func(event transport.TapEvent) {
		if event.Method == shareapi.Read.Method && event.IsResponse && event.IsError {
			c.Add(1)
		}
	}
}

// countRefusals reads each object once, 250 ms apart.
func (c *refusalCounter) countRefusals(lab *distantLab, objects map[string][]byte) int64 {
	c.Store(0)
	for key, data := range objects {
		clienttest.RequireData(lab, lab.Client, key, data)
		time.Sleep(250 * time.Millisecond)
	}
	return c.Load()
}

func TestReadsLearnToAvoidEmptyServers(t *testing.T) {
	var counter refusalCounter
	options := clustertest.Options{ConfigureServer: counter.configureServer}
	runWithLab(t, options, func(first *distantLab, writer *coset.Client, cluster *clustertest.Cluster) {
		t := first.T
		objects := clienttest.PutObjects(t, writer, "key", objectCount, objectSize)
		require.NoError(t, cluster.Session.Catalog.SetRepairLimits(t.Context(), topology.RepairLimits{Paused: true}))
		cluster.Wipe("g01s03", "g02s04")
		cluster.Start("g01s03", "g02s04")
		// The penalties of both servers start at 0, 1 and 9 seconds.
		require.LessOrEqual(t, counter.countRefusals(openLab(t, cluster, 0), objects), int64(2*3))
	})
}

func TestReadsAvoidEmptyGroupThatIsBeingLeft(t *testing.T) {
	var counter refusalCounter
	options := clustertest.Options{GroupCount: 6, ConfigureServer: counter.configureServer, Timing: topology.Timing{GracePeriod: time.Second}}
	runWithLab(t, options, func(first *distantLab, writer *coset.Client, cluster *clustertest.Cluster) {
		t := first.T
		objects := clienttest.PutObjects(t, writer, "key", objectCount, objectSize)
		require.NoError(t, cluster.Session.Catalog.SetRepairLimits(t.Context(), topology.RepairLimits{Paused: true}))
		cluster.Wipe("g00")
		cluster.WaitUntil(time.Minute, "the placement of g00 has a successor", func() bool {
			clusterMap, err := cluster.Session.Catalog.RefreshMap(t.Context())
			return err == nil && slices.ContainsFunc(clusterMap.Placements, func(p topology.Placement) bool {
				return p.HasGroup(0) && p.Successor != 0
			})
		})
		cluster.Start("g00")
		require.Zero(t, counter.countRefusals(openLab(t, cluster, 0), objects))
	})
}
