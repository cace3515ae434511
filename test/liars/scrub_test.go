package liars

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/admin/filecheck"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
)

func useScrubInterval(interval time.Duration) func(*topology.Config) {
	return func(c *topology.Config) {
		selectCode(c)
		c.Timing.ScrubInterval = interval
	}
}

func (f *fixture) countPlacementShares() shareCounts {
	placement := f.getPlacement()
	return f.countShares(placement.ListServers(f.config))
}

func (f *fixture) countGroupEntries() int { return len(f.entries) * f.config.Shape.GroupSize }

func (f *fixture) waitUntilIntact(timeout time.Duration) {
	f.WaitUntil(timeout, "all shares are right and verified", func() bool {
		time.Sleep(time.Second)
		return f.countPlacementShares() == shareCounts{}
	})
}

func TestScrubReplacesWrongSharesUnaided(t *testing.T) {
	const interval = 4 * time.Minute
	runFixture(t, useScrubInterval(interval), func(f *fixture) {
		for position, entry := range f.entries {
			lastRow := (entry.ShareLength - segment.KeyBlockSize - 1) / segment.BlockSize
			repairtest.PlantWrongShare(f.t, f.GetServer(getServer(topology.GroupID(position%5), 2)).Store, entry.ID, segment.GetRowOffset(lastRow))
		}
		f.plantWrongShares(getServer(4, 0))
		require.Equal(f.t, shareCounts{wrongVerified: 2 * len(f.entries)}, f.countPlacementShares())
		plantedAt := time.Now()
		f.waitUntilIntact(2 * interval)
		f.WaitUntil(2*interval, "the status shows a complete check", func() bool {
			time.Sleep(10 * time.Second)
			return f.FetchReport().Scrub.CheckedAt.After(plantedAt)
		})
		require.GreaterOrEqual(f.t, f.FetchReport().Scrub.ReplacedShareCount, int64(2*len(f.entries)))
	})
}

// A whole wrong zone looks like a few liars that try to overwrite it, so only a client, which has the key, may drop its shares.
func TestScrubReportsWrongZone(t *testing.T) {
	skipUnlessFull(t)
	runFixture(t, nil, func(f *fixture) {
		for _, holder := range f.config.ListGroupServers(2) {
			repairtest.PlantWrongShare(f.t, f.GetServer(holder).Store, f.entries[0].ID, 0)
		}
		f.startScrub()
		f.WaitUntil(waitTimeout, "the status shows the segment", func() bool {
			time.Sleep(5 * time.Second)
			return f.FetchReport().Scrub.InconsistentSegmentCount == 1
		})
		for key := range f.objects {
			_, err := filecheck.CheckFile(f.t.Context(), f.Session, clustertest.Bucket, key, time.Minute)
			require.NoError(f.t, err)
		}
		f.requireIntactAfterScrub()
		f.startScrub()
		f.WaitUntil(time.Minute, "the status is clear", func() bool {
			time.Sleep(time.Second)
			return f.FetchReport().Scrub.InconsistentSegmentCount == 0
		})
	})
}

func skipUnlessFull(t *testing.T) {
	if !*isFull {
		t.Skip("needs the default code; run with -full")
	}
}

func TestScrubReplacesEightWrongShares(t *testing.T) {
	skipUnlessFull(t)
	runFixture(t, nil, func(f *fixture) {
		for slot := range uint8(8) {
			repairtest.PlantWrongShare(f.t, f.GetServer(getServer(topology.GroupID(slot%2), slot)).Store, f.entries[2].ID, 0)
		}
		f.requireIntactAfterScrub()
	})
}

func TestLocallyRepairedSharesAreCheckedFirst(t *testing.T) {
	skipIfShort(t)
	// The first pass starts after 10 minutes, and unverified shares wait for 5.
	runFixture(t, useScrubInterval(time.Hour), func(f *fixture) {
		f.plantWrongShares(getServer(2, 1))
		f.rebuildServers("g02s03")
		f.WaitUntilHealthy()
		require.Positive(f.t, f.countGroupShares(2).wrongUnverified)
		require.GreaterOrEqual(f.t, f.FetchReport().Scrub.UnverifiedShareCount, int64(len(f.entries)))
		f.waitUntilIntact(6 * time.Minute)
		require.Zero(f.t, f.FetchReport().Scrub.UnverifiedShareCount)
	})
}

func TestFramedHolderKeepsItsShares(t *testing.T) {
	runFixture(t, selectCode, func(f *fixture) {
		for _, dealer := range f.config.ListServers() {
			if dealer.Group >= 5 {
				f.liars.AddLiar(dealer, repairtest.WrongMasks)
			}
		}
		for range 5 {
			f.startScrub()
			for range 100 {
				time.Sleep(100 * time.Millisecond)
				require.Equal(f.t, shareCounts{}, f.countPlacementShares())
			}
		}
		require.NotEmpty(f.t, f.liars.ListActiveLiars())
	})
}

// moveAtRankK moves group 0, which is down, while the other groups have rank k exactly.
func (f *fixture) moveAtRankK() {
	f.setRepairPaused(true)
	f.startDrain(0)
	f.Stop("g00")
	f.rebuildServers("g02s00", "g02s01", "g02s02")
	f.setRepairPaused(false)
	f.waitUntilUnused(0)
	f.waitUntilComplete(2)
}

func TestSourceOutlastsUnverifiedMove(t *testing.T) {
	skipIfShort(t)
	runFixture(t, selectCode, func(f *fixture) {
		f.plantWrongShares(getServer(3, 1))
		f.Stop("g03s00")
		f.ignored = []topology.ServerID{getServer(3, 0), getServer(3, 1)}
		f.moveAtRankK()
		require.Equal(f.t, shareCounts{wrongUnverified: f.countGroupEntries()}, f.countGroupShares(5))

		f.Start("g00", "g03s00")
		time.Sleep(time.Minute)
		require.Equal(f.t, shareCounts{}, f.countGroupShares(0), "the source deleted a share")
		f.ignored = nil
		f.WaitUntil(waitTimeout, "the source has corrected the others", func() bool {
			f.startScrub()
			time.Sleep(20 * time.Second)
			return f.countPlacementShares() == shareCounts{}
		})
		clienttest.RequireObjects(f.t, f.client, f.objects)
		f.WaitUntil(waitTimeout, "the source has deleted its shares", func() bool {
			return f.countGroupShares(0).missing == f.countGroupEntries()
		})
	})
}

func TestSharesFromRankKAreAcceptedAfterScrubInterval(t *testing.T) {
	skipIfShort(t)
	const interval = 3 * time.Minute
	runFixture(t, useScrubInterval(interval), func(f *fixture) {
		f.moveAtRankK()
		require.Equal(f.t, shareCounts{unverified: f.countGroupEntries() + 3*len(f.entries)}, f.countPlacementShares())
		clienttest.RequireObjects(f.t, f.client, f.objects)
		f.waitUntilIntact(3 * interval)
	})
}
