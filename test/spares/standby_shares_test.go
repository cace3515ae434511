package spares

import (
	"maps"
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

// wipeGroupAndServers restarts g02 and names with empty disks. A segment's rank is then 42 plus its shares on the holders of g03.
func (f *fixture) wipeGroupAndServers(names ...string) {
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
		f.wipeGroupAndServers("g03s07", "g03s08")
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
		f.wipeGroupAndServers("g03s07", "g03s08")
		f.setRepairPaused(false)
		f.requireAllShares()
	})
}

func (f *fixture) countUnreadableKeys() (keyCount int) {
	for _, err := range filecheck.ListUnreadableKeys(f.t.Context(), f.Session, gracePeriod) {
		require.NoError(f.t, err)
		keyCount++
	}
	return keyCount
}

func TestFileThatNeedsTwoStandbysIsReadableWithinASixthOfTheGracePeriod(t *testing.T) {
	const longGracePeriod = 2 * time.Minute
	skipIfShort(t)
	runFixtureWithGracePeriod(t, 5, longGracePeriod, func(f *fixture) {
		f.setRepairPaused(true)
		f.Kill("g03s01", "g03s02")
		f.waitForSpare("g03s01", longGracePeriod)
		f.waitForSpare("g03s02", longGracePeriod)
		// The holders keep rank 52.
		f.wipeGroupAndServers("g03s07", "g03s08", "g03s09")
		require.Equal(f.t, len(f.objects), f.countUnreadableKeys())
		f.Launch("g03s01", "g03s02")
		f.WaitUntil(longGracePeriod/6, "every key is readable", func() bool { return f.countUnreadableKeys() == 0 })
		clienttest.RequireObjects(f.t, clienttest.Open(f.t, f.Cluster, coset.Options{}), f.objects)
	})
}

func TestLostFileChangesNoHolder(t *testing.T) {
	runLongFixture(t, 5, func(f *fixture) {
		f.setRepairPaused(true)
		f.Kill("g03s01")
		spare := f.waitForSpare("g03s01", 2*gracePeriod)
		// The holders keep rank 52, and the standby would add 1.
		f.wipeGroupAndServers("g03s07", "g03s08", "g03s09", "g03s10")
		f.Launch("g03s01")
		f.setRepairPaused(false)
		for end := time.Now().Add(2 * gracePeriod); time.Now().Before(end); time.Sleep(time.Second) {
			require.Equal(f.t, spare, f.fetchMap().GetHolder(parseID("g03s01")))
		}
		require.Equal(f.t, len(f.objects), f.countUnreadableKeys())
	})
}

// Each machine of the slot has the 54th share of other files.
func TestFilesThatNeedBothMachinesOfASlotAreRepaired(t *testing.T) {
	runLongFixture(t, 5, func(f *fixture) {
		f.putWithoutServer("g03s05")
		f.Kill("g03s01")
		f.waitForSpare("g03s01", 2*gracePeriod)
		f.Kill("g03s05")
		writer := clienttest.Open(f.t, f.Cluster, coset.Options{})
		maps.Copy(f.objects, clienttest.PutObjects(f.t, writer, "on-spare", 2, 30_000))
		require.NoError(f.t, writer.Close())
		f.Start("g03s05")
		f.wipeGroupAndServers("g03s07", "g03s08")
		f.Launch("g03s01")
		f.WaitUntil(gracePeriod, "g03s01 holds its slot", func() bool { return !f.fetchMap().GetHolder(parseID("g03s01")).IsSpare() })
		time.Sleep(2 * time.Second)
		require.Equal(f.t, 2, f.countUnreadableKeys())
		f.setRepairPaused(false)
		f.requireAllShares()
	})
}
