package reads

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/topology"
)

// The files are too large for spare shares, so each request to an empty server costs a round trip.
const objectCount, objectSize = 40, 200_000

// countSlowReads reads each object once, 250 ms apart, and counts the reads with more round trips than a lookup and a fetch.
func (l *distantLab) countSlowReads(objects map[string][]byte) (slowCount int) {
	for index := range objectCount {
		key, startTime := fmt.Sprint("key", index), time.Now()
		clienttest.RequireData(l, l.Client, key, objects[key])
		if time.Since(startTime) >= 3*roundTrip {
			slowCount++
		}
		time.Sleep(250 * time.Millisecond)
	}
	return slowCount
}

func TestReadsLearnToAvoidEmptyServers(t *testing.T) {
	runWithLab(t, clustertest.Options{}, func(first *distantLab, writer *coset.Client, cluster *clustertest.Cluster) {
		t := first.T
		objects := clienttest.PutObjects(t, writer, "key", objectCount, objectSize)
		require.NoError(t, cluster.Session.Catalog.SetRepairLimits(t.Context(), topology.RepairLimits{Paused: true}))
		cluster.Wipe("g01s03", "g02s04")
		cluster.Start("g01s03", "g02s04")
		// The penalties start at 0, 1 and 9 seconds.
		require.LessOrEqual(t, openLab(t, cluster, 0).countSlowReads(objects), 3)
	})
}

func TestReadsAvoidEmptyGroupThatIsBeingLeft(t *testing.T) {
	options := clustertest.Options{GroupCount: 6, Timing: topology.Timing{GracePeriod: time.Second}}
	runWithLab(t, options, func(first *distantLab, writer *coset.Client, cluster *clustertest.Cluster) {
		t := first.T
		objects := clienttest.PutObjects(t, writer, "key", objectCount, objectSize)
		require.NoError(t, cluster.Session.Catalog.SetRepairLimits(t.Context(), topology.RepairLimits{Paused: true}))
		cluster.Wipe("g00")
		time.Sleep(15 * time.Second)
		cluster.Start("g00")
		lab := openLab(t, cluster, 0)
		// Writes open the connections to both groups of the zone.
		clienttest.PutObjects(t, lab.Client, "other", 20, 100)
		require.Zero(t, lab.countSlowReads(objects))
	})
}
