package spares

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/filecheck"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/topology"
)

func (f *fixture) setRepairPaused(isPaused bool) {
	require.NoError(f.t, f.Session.Catalog.SetRepairLimits(f.t.Context(), topology.RepairLimits{Paused: isPaused}))
}

// putWithoutServer pauses repair, and stores objects whose shares server lacks.
func (f *fixture) putWithoutServer(server string) {
	f.setRepairPaused(true)
	f.Kill(server)
	writer := clienttest.Open(f.t, f.Cluster, coset.Options{})
	for key, data := range clienttest.PutObjects(f.t, writer, "degraded", 3, 30_000) {
		f.objects[key] = data
	}
	// An open client may still deliver a share to the restarted server.
	require.NoError(f.t, writer.Close())
	f.Start(server)
}

// wipeGroupAndTwoServers leaves rank 53 to a segment with 13 shares on the holders of g03.
func (f *fixture) wipeGroupAndTwoServers() {
	names := []string{"g03s07", "g03s08"}
	for _, server := range f.GetConfig().ListGroupServers(2) {
		names = append(names, server.String())
	}
	f.Wipe(names...)
	f.Start(names...)
}

func TestStandbyPrimaryGetsItsSlotForUnreadableSegments(t *testing.T) {
	runLongFixture(t, 5, func(f *fixture) {
		f.putWithoutServer("g03s05")
		f.Kill("g03s01")
		f.waitForSpare("g03s01", 2*gracePeriod)
		f.wipeGroupAndTwoServers()
		f.Launch("g03s01")
		time.Sleep(2 * time.Second)

		keyCount := 0
		for key, err := range filecheck.ListUnreadableKeys(f.t.Context(), f.Session, gracePeriod) {
			require.NoError(f.t, err)
			require.False(f.t, key.IsLost(), "the standby g03s01 stores a share of %s", key.Key)
			keyCount++
		}
		require.Equal(f.t, 3, keyCount)

		f.setRepairPaused(false)
		f.requireAllShares()
	})
}

func TestStandbySpareGetsTheSlotForUnreadableSegments(t *testing.T) {
	runLongFixture(t, 5, func(f *fixture) {
		f.Kill("g03s01")
		spare := f.waitForSpare("g03s01", 2*gracePeriod)
		f.WaitUntilHealthy()
		f.putWithoutServer("g03s05")
		f.Kill(spare.String())
		f.Launch("g03s01")
		f.WaitUntil(3*gracePeriod, "g03s01 holds its slot", func() bool { return !f.fetchMap().GetHolder(parseID("g03s01")).IsSpare() })
		f.Launch(spare.String())
		f.wipeGroupAndTwoServers()
		f.setRepairPaused(false)
		f.requireAllShares()
	})
}
