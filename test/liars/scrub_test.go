package liars

import (
	"bytes"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/repair/scrub"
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

// requireFindings fails unless the status shows expectedCount inconsistent segments, and claims no health and no margin.
func (f *fixture) requireFindings(expectedCount int) {
	report := f.FetchReport()
	require.EqualValues(f.t, expectedCount, report.Scrub.InconsistentSegmentCount)
	require.False(f.t, report.Healthy)
	require.Zero(f.t, report.FileSurvivableLosses)
}

func (f *fixture) waitForCompleteCheck(timeout time.Duration, since time.Time) {
	f.WaitUntil(timeout, "the status shows a complete check", func() bool {
		time.Sleep(2 * time.Second)
		return !f.FetchReport().Scrub.CheckedAt.Before(since)
	})
}

func TestScrubFindsWrongSharesUnaided(t *testing.T) {
	const interval = 4 * time.Minute
	runFixture(t, useScrubInterval(interval), func(f *fixture) {
		for position, entry := range f.entries {
			lastRow := (entry.ShareLength - segment.KeyBlockSize - 1) / segment.BlockSize
			repairtest.PlantWrongShare(f.t, f.GetServer(getServer(topology.GroupID(position%5), 2)).Store, entry.ID, segment.GetRowOffset(lastRow))
		}
		f.plantWrongShares(getServer(4, 0))
		f.waitForCompleteCheck(2*interval, time.Now())
		f.requireFindings(len(f.entries))
		require.Equal(f.t, shareCounts{wrongVerified: 2 * len(f.entries)}, f.countPlacementShares(), "the scrub replaced a verified share")
		f.correctFindings(len(f.entries))
	})
}

// A whole wrong zone looks like a few liars that try to overwrite it, so only a client, which has the key, may drop its shares.
func TestScrubReportsWrongZone(t *testing.T) {
	runDefaultCodeFixture(t, func(f *fixture) {
		for _, holder := range f.config.ListGroupServers(2) {
			repairtest.PlantWrongShare(f.t, f.GetServer(holder).Store, f.entries[0].ID, segment.KeyBlockSize)
		}
		startedAt := time.Now()
		f.startScrub()
		f.waitForCompleteCheck(time.Minute, startedAt)
		f.requireFindings(1)
		f.correctFindings(1)
	})
}

// No client can identify several wrong key blocks, so the file needs a rewrite.
func TestScrubReportsWrongKeyBlocks(t *testing.T) {
	runDefaultCodeFixture(t, func(f *fixture) {
		zone := f.config.ListGroupServers(2)
		for _, holder := range zone {
			repairtest.PlantWrongShare(f.t, f.GetServer(holder).Store, f.entries[0].ID, 0)
		}
		var liars []topology.ServerID
		for slot := range uint8(8) {
			liars = append(liars, getServer(topology.GroupID(slot%2), slot))
			repairtest.PlantWrongShare(f.t, f.GetServer(liars[slot]).Store, f.entries[2].ID, 0)
		}
		startedAt := time.Now()
		f.startScrub()
		f.waitForCompleteCheck(time.Minute, startedAt)
		f.requireFindings(2)
		findings, err := scrub.FetchFindings(f.t.Context(), f.Session.Transport)
		require.NoError(f.t, err)
		position := slices.IndexFunc(findings, func(finding scrub.Finding) bool { return finding.Segment == f.entries[2].ID })
		require.ElementsMatch(f.t, liars, findings[position].Suspects)

		files := f.checkReportedFiles()
		require.Len(f.t, files, 2)
		require.True(f.t, files[0].NeedsRewrite && files[1].NeedsRewrite)
		require.Equal(f.t, shareCounts{wrongVerified: len(zone) + len(liars)}, f.countPlacementShares())
		f.rewriteObjects()
	})
}

func TestScrubNamesEightWrongShares(t *testing.T) {
	if !*isFull {
		t.Skip("needs the default code; run with -full")
	}
	runFixture(t, nil, func(f *fixture) {
		var liars []topology.ServerID
		for slot := range uint8(8) {
			liars = append(liars, getServer(topology.GroupID(slot%2), slot))
			repairtest.PlantWrongShare(f.t, f.GetServer(liars[slot]).Store, f.entries[2].ID, segment.KeyBlockSize)
		}
		f.startScrub()
		f.waitForFindings(1)
		findings, err := scrub.FetchFindings(f.t.Context(), f.Session.Transport)
		require.NoError(f.t, err)
		require.ElementsMatch(f.t, liars, findings[0].Suspects)
		f.correctFindings(1)
	})
}

func TestFindingsSurviveRestartsAndNewCoordinators(t *testing.T) {
	skipIfShort(t)
	runFixture(t, selectCode, func(f *fixture) {
		repairtest.PlantWrongShare(f.t, f.GetServer(getServer(2, 3)).Store, f.entries[1].ID, 0)
		startedAt := time.Now()
		f.startScrub()
		f.waitForCompleteCheck(time.Minute, startedAt)
		checkedAt, coordinators := f.FetchReport().Scrub.CheckedAt, []string{"g00s00", "g01s00", "g02s00", "g03s00", "g04s00"}
		// No check may find the segment anew.
		f.setRepairPaused(true)
		for _, changeServers := range []func(){
			func() { f.Kill("all"); f.Start("all") },
			func() { f.Stop(coordinators[:2]...); f.Stop(coordinators[2:]...) },
			func() { f.rebuildServers(coordinators...) },
		} {
			changeServers()
			for range 20 {
				time.Sleep(time.Second)
				report := f.FetchReport()
				require.True(f.t, report.CatalogError != "" || report.Scrub.InconsistentSegmentCount == 1)
			}
			time.Sleep(20 * time.Second)
			f.requireFindings(1)
			require.Equal(f.t, checkedAt, f.FetchReport().Scrub.CheckedAt)
		}
		// A check without the suspect passes, and clears nothing.
		f.Stop("g02s03")
		f.setRepairPaused(false)
		f.startScrub()
		time.Sleep(time.Minute)
		f.requireFindings(1)
	})
}

func TestPassIsCompleteOnlyWithAllServers(t *testing.T) {
	skipIfShort(t)
	runFixture(t, selectCode, func(f *fixture) {
		f.plantWrongShares(getServer(2, 3))
		f.Stop("g02s03")
		time.Sleep(10 * time.Second)
		startedAt := time.Now()
		f.startScrub()
		time.Sleep(time.Minute)
		require.True(f.t, f.FetchReport().Scrub.CheckedAt.Before(startedAt))
		// The pass continues under other coordinators, without a new request.
		f.Kill("all")
		f.Start("all")
		f.waitForCompleteCheck(time.Minute, startedAt)
		f.requireFindings(len(f.entries))
	})
}

func TestPassWithoutFailingServerIsNotComplete(t *testing.T) {
	skipIfShort(t)
	runFixtureWithFiles(t, selectCode, false, func(f *fixture) {
		f.liars.AddLiar(getServer(2, 3), repairtest.WrongNonces)
		repairtest.PlantWrongShare(f.t, f.GetServer(getServer(4, 1)).Store, f.entries[0].ID, 0)
		startedAt := time.Now()
		f.startScrub()
		time.Sleep(40 * time.Second)
		f.requireFindings(1)
		require.True(f.t, f.FetchReport().Scrub.CheckedAt.Before(startedAt))
		f.liars.AddLiar(getServer(2, 3), 0)
		f.waitForCompleteCheck(2*time.Minute, startedAt)
	})
}

// flipBit corrupts the share of the entry at position in the files of holder.
func (f *fixture) flipBit(holder topology.ServerID, position int) {
	index, _ := f.config.GetShareIndex(holder)
	files, directory := f.GetDisk(holder).GetFiles(), path.Join(clustertest.DataDirectory, config.ShareDirectoryName)
	names, err := files.List(directory)
	require.NoError(f.t, err)
	for _, name := range names {
		data, _ := files.UnsafeGetFileDataBuffer(path.Join(directory, name))
		if offset := bytes.Index(data, f.shares[position][index][segment.KeyBlockSize:][:16]); offset >= 0 {
			data[offset] ^= 1
			return
		}
	}
	require.Fail(f.t, "the share is in no file")
}

func TestCompletePassHasFoundAllBitRot(t *testing.T) {
	runFixture(t, selectCode, func(f *fixture) {
		holder := getServer(1, 3)
		for position := range f.entries {
			f.flipBit(holder, position)
		}
		startedAt := time.Now()
		f.startScrub()
		f.waitForCompleteCheck(time.Minute, startedAt)
		require.EqualValues(f.t, len(f.entries), f.GetServer(holder).Store.GetUsage().DamageCount)
	})
}

func TestPassObeysRepairLimitAndEndsUnderWrites(t *testing.T) {
	skipIfShort(t)
	// With several placements, the durations would depend on which of them the writes draw.
	runFixtureWithGroups(t, 5, selectCode, false, func(f *fixture) {
		// A pass that followed the writes would fall further behind with each step.
		bytesPerSecond := f.entries[0].ShareLength / 4
		require.NoError(f.t, f.Session.Catalog.SetRepairLimits(f.t.Context(), topology.RepairLimits{BytesPerSecond: bytesPerSecond}))
		time.Sleep(5 * time.Second)
		var durations []time.Duration
		for range 2 {
			startedAt := time.Now()
			f.startScrub()
			for f.FetchReport().Scrub.CheckedAt.Before(startedAt) {
				require.Less(f.t, time.Since(startedAt), 2*time.Minute, "the pass follows the writes")
				clienttest.PutObjects(f.t, f.client, time.Since(startedAt).String(), 2, 3000)
				time.Sleep(time.Second)
			}
			durations = append(durations, time.Since(startedAt))
		}
		require.Greater(f.t, durations[0]+durations[1], 4*time.Second*time.Duration(len(f.entries))/2, "the second pass did not wait for the limit")
	})
}

func TestLocallyRepairedSharesAreCheckedFirst(t *testing.T) {
	skipIfShort(t)
	// The first pass starts after 10 minutes, and unverified shares wait for 5.
	runFixture(t, useScrubInterval(time.Hour), func(f *fixture) {
		f.plantWrongShares(getServer(2, 1))
		f.rebuildServers("g02s03")
		f.WaitUntilHealthy()
		wrongCount := f.countGroupShares(2).wrongUnverified
		require.Positive(f.t, wrongCount)
		require.GreaterOrEqual(f.t, f.FetchReport().Scrub.UnverifiedShareCount, int64(len(f.entries)))
		f.ignored = []topology.ServerID{getServer(2, 1)}
		f.waitUntilIntact(6 * time.Minute)
		f.waitForFindings(len(f.entries))
		require.Zero(f.t, f.FetchReport().Scrub.UnverifiedShareCount)
		require.GreaterOrEqual(f.t, f.FetchReport().Scrub.ReplacedShareCount, int64(wrongCount))
		f.requireFindings(len(f.entries))
	})
}

func TestFramedHolderKeepsItsShares(t *testing.T) {
	skipIfShort(t)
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
	runFixture(t, useScrubInterval(3*time.Minute), func(f *fixture) {
		f.plantWrongShares(getServer(3, 1))
		f.Stop("g03s00")
		f.ignored = []topology.ServerID{getServer(3, 0), getServer(3, 1)}
		f.moveAtRankK()
		require.Equal(f.t, shareCounts{wrongUnverified: f.countGroupEntries()}, f.countGroupShares(5))

		f.Start("g00", "g03s00")
		time.Sleep(time.Minute)
		require.Equal(f.t, shareCounts{}, f.countGroupShares(0), "the source deleted a share")
		f.ignored = f.ignored[1:]
		f.WaitUntil(waitTimeout, "the source has corrected the others", func() bool {
			f.startScrub()
			time.Sleep(20 * time.Second)
			counts := f.countPlacementShares()
			return counts == shareCounts{unverified: counts.unverified}
		})
		clienttest.RequireObjects(f.t, f.client, f.objects)
		f.waitForFindings(len(f.entries))
		f.checkReportedFiles()
		f.ignored = nil
		f.waitUntilIntact(30 * time.Minute)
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
