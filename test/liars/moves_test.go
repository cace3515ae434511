package liars

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/filecheck"
	"github.com/tinmoor/coset/internal/admin/fleet"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
)

// addCoordinatedErrors adds to the shares of f.ignored, which are slots 1 to 3 of one group, the symbols of a codeword that is
// zero outside that group and targetZone, and in that group's other slots but 4.
func (f *fixture) addCoordinatedErrors(targetZone int, factor uint64) {
	shape, liars := f.config.Shape, f.config.GetShareIndexes(f.ignored)
	helpers := shape.SelectIndependent(shape.GetAllShares().Subtract(shape.GetZoneShares(targetZone)).Subtract(liars).ListIndexes(), f.config.Dimension)
	code, err := f.config.GetCode(f.config.Dimension)
	require.NoError(f.t, err)
	coefficients, err := code.GetRepairCoefficients(helpers, liars)
	require.NoError(f.t, err)
	column := slices.Index(helpers.ListIndexes(), shape.GetIndex(int(f.ignored[0].Group), 4))
	for row, liar := range f.ignored {
		for _, entry := range f.entries {
			repairtest.PlantError(f.t, f.GetServer(liar).Store, entry.ID, segment.KeyBlockSize, gf64.Mul(factor, coefficients[row][column]))
		}
	}
}

// toggleMoveErrors adds the errors that make the move of group wrong. A second call with the same group removes them.
func (f *fixture) toggleMoveErrors(group topology.GroupID) {
	f.addCoordinatedErrors(int(group)%f.config.Shape.ZoneCount, 1<<group)
}

// forgeWrongMove lets the three liars of group 3 run the move of group, without its servers and without g03s04, and commit it
// before any honest coordinator has checked it.
func (f *fixture) forgeWrongMove(group topology.GroupID) {
	f.forgeWrongSlots(group, f.config.Shape.GroupSize)
}

// forgeWrongSlots is forgeWrongMove for the first wrongCount slots. The other slots get right shares from a job of their own.
func (f *fixture) forgeWrongSlots(group topology.GroupID, wrongCount int) {
	f.ignored = []topology.ServerID{getServer(3, 1), getServer(3, 2), getServer(3, 3)}
	f.setRepairPaused(true)
	f.startDrain(group)
	f.waitForSuccessors(group)
	source, liar := f.getPlacement(), f.GetServer(f.ignored[0])
	holders := slices.DeleteFunc(source.ListServers(f.config), func(holder topology.ServerID) bool {
		return holder.Group == group || holder == getServer(3, 4)
	})
	plan := repair.Plan{Dimension: f.config.Dimension}
	helpers := f.config.Shape.SelectIndependent(f.config.GetShareIndexes(holders).ListIndexes(), plan.Dimension)
	for _, holder := range holders {
		if index, _ := f.config.GetShareIndex(holder); helpers.Has(index) {
			plan.Helpers = append(plan.Helpers, holder)
		} else {
			plan.Witnesses = append(plan.Witnesses, holder)
		}
	}
	runJobs := func(targets []topology.ServerID) {
		plan.Targets = targets
		for _, entry := range f.entries {
			var ranges repair.Ranges
			ranges.AddShare(entry.ID, entry.Descriptor, entry.ShareLength)
			require.NoError(f.t, repair.Coordinator{Client: liar.TransportClient}.RunJob(f.t.Context(), repairtest.NewJobAmongMembers(f.t, f.config, plan, &ranges)))
		}
	}
	targets := f.config.ListGroupServers(group + 5)
	if wrongCount < len(targets) {
		runJobs(targets[wrongCount:])
	}
	// A second call keeps the first errors, with which the first wrong zone agrees.
	f.toggleMoveErrors(group)
	runJobs(targets[:wrongCount])
	require.Equal(f.t, shareCounts{wrongVerified: wrongCount * len(f.entries)}, f.countGroupShares(group+5))
	f.requestMoves(f.ignored[0], func(_ catalog.MoveRequest, refused []segment.ID) { require.Empty(f.t, refused) })
	f.waitUntilUnused(group)
	f.setRepairPaused(false)
	time.Sleep(20 * time.Second)
}

// requireReadableByNewClient uses a client that has cached no former placement.
func (f *fixture) requireReadableByNewClient() {
	lab := f.NewLab(clustertest.LabOptions{Grants: clustertest.Bucket + ":read"})
	clienttest.RequireObjects(f.t, clienttest.OpenOnLab(f.t, lab, coset.Options{}), f.objects)
}

func TestThreeLiarsLoseNoFileOverTwoMoves(t *testing.T) {
	skipIfShort(t)
	runFixtureWithFiles(t, selectCode, false, func(f *fixture) {
		f.forgeWrongMove(0)
		f.forgeWrongMove(1)
		f.requireReadableByNewClient()
		require.Equal(f.t, shareCounts{}, f.countShares(slices.Concat(f.config.ListGroupServers(0), f.config.ListGroupServers(1))))
		f.requireFindings(len(f.entries))
		files := f.checkReportedFiles()
		require.Len(f.t, files, len(f.entries))
		for _, file := range files {
			require.True(f.t, file.NeedsRewrite)
		}
		f.requireDrainWaits(0, fmt.Sprintf("%d shares remain on g00s00", f.countGroupEntries()))
		f.rewriteObjects()
		f.requireDrainEnds(0)
	})
}

// waitForDrain is the end of coset admin drain, which says that the disks can be wiped. It returns the output of 5 s.
func (f *fixture) waitForDrain(group topology.GroupID) (output string, err error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), 5*time.Second)
	defer cancel()
	var lines strings.Builder
	err = (&fleet.Operator{Session: f.Session, Timeout: time.Minute, Output: &lines, Progress: &lines}).WaitForDrain(ctx, group)
	return lines.String(), err
}

func (f *fixture) requireDrainWaits(group topology.GroupID, expectedProgress string) {
	f.WaitUntil(waitTimeout, "the group has left the arbiters", func() bool {
		clusterMap, err := f.Session.Catalog.RefreshMap(f.t.Context())
		return err == nil && !clusterMap.Arbiters.HasGroup(group)
	})
	progress, err := f.waitForDrain(group)
	require.Error(f.t, err)
	require.Contains(f.t, progress, expectedProgress)
}

func (f *fixture) requireDrainEnds(group topology.GroupID) {
	f.WaitUntil(waitTimeout, "the drain ends", func() bool {
		_, err := f.waitForDrain(group)
		return err == nil
	})
}

// rewriteObjects is coset rewrite. It requires new segments that are complete and right, and the end of the old ones.
func (f *fixture) rewriteObjects() {
	for key := range f.objects {
		_, _, err := f.client.Rewrite(f.t.Context(), clustertest.Bucket, key, coset.RewriteOptions{})
		require.NoError(f.t, err)
	}
	f.WaitUntil(waitTimeout, "the old segments are erased", func() bool {
		time.Sleep(5 * time.Second)
		servers := f.config.ListServers()
		f.ignored = nil
		return f.countShares(servers).missing == len(servers)*len(f.entries)
	})
	f.startScrub()
	f.waitForFindings(0)
	f.WaitUntilHealthy()
	for key := range f.objects {
		report, err := filecheck.CheckFile(f.t.Context(), f.Session, clustertest.Bucket, key, time.Minute)
		require.NoError(f.t, err)
		require.True(f.t, report.IsComplete, key)
	}
	clienttest.RequireObjects(f.t, f.client, f.objects)
}

// The source cannot tell which of the two shares is right, so it waits for a client.
func TestWrongSourceErasesItsSharesAfterAdminCheck(t *testing.T) {
	runFixtureWithFiles(t, selectCode, false, func(f *fixture) {
		source := getServer(0, 2)
		f.plantWrongShares(source)
		f.startDrain(0)
		f.waitUntilUnused(0)
		f.waitForFindings(len(f.entries))
		f.WaitUntil(waitTimeout, "the other sources have erased their shares", func() bool {
			return f.countGroupShares(0).missing == f.countGroupEntries()-len(f.entries)
		})
		f.requireDrainWaits(0, fmt.Sprintf("%d shares remain on %s until", len(f.entries), source))
		f.correctFindings(len(f.entries))
		f.requireDrainEnds(0)
		f.WaitUntil(waitTimeout, "the quarantine is empty", func() bool { return f.GetServer(source).Store.GetUsage().QuarantinedCount == 0 })
		require.Equal(f.t, shareCounts{missing: f.countGroupEntries()}, f.countGroupShares(0))
		f.WaitUntilHealthy()
	})
}

// Each of the two zones then has a right and a wrong former group.
func TestThreeLiarsLoseNoFileOverFourMoves(t *testing.T) {
	skipIfShort(t)
	runFixtureWithGroups(t, 12, selectCode, false, func(f *fixture) {
		for _, group := range []topology.GroupID{0, 5, 1, 6} {
			f.forgeWrongMove(group)
		}
		f.requireReadableByNewClient()
		require.Len(f.t, f.checkReportedFiles(), len(f.entries))
		f.requireReadableByNewClient()
	})
}

// The right shares of zone 0 are then split between groups 0 and 5, and group 10 has a wrong one in every slot. Zone 1 has none.
func TestThreeLiarsLoseNoFileOverPartlyWrongMoves(t *testing.T) {
	skipIfShort(t)
	runFixtureWithGroups(t, 16, selectCode, false, func(f *fixture) {
		f.forgeWrongSlots(0, f.config.Shape.GroupSize/2)
		f.toggleMoveErrors(0)
		f.WaitUntil(waitTimeout, "the sources of the right slots have erased their shares", func() bool {
			time.Sleep(time.Second)
			return f.countGroupShares(0).missing == f.countGroupEntries()-f.config.Shape.GroupSize/2*len(f.entries)
		})
		for _, group := range []topology.GroupID{5, 10, 1} {
			f.forgeWrongMove(group)
		}
		f.Stop("g01")
		f.requireReadableByNewClient()
		// Virtual time omits the CPU time of a wrong selection, so round trips make the search exceed the timeout.
		lab := f.NewLab(clustertest.LabOptions{Grants: clustertest.Bucket + ":read", Link: memnet.Link{Delay: 200 * time.Millisecond}})
		clienttest.RequireObjects(f.t, clienttest.OpenOnLab(f.t, lab, coset.Options{Timeout: 2 * time.Second}), f.objects)
		require.Len(f.t, f.checkReportedFiles(), len(f.entries))
		f.requireReadableByNewClient()
	})
}

func TestSourceKeepsRightSharesUntilSuccessorIsVerified(t *testing.T) {
	skipIfShort(t)
	runFixtureWithFiles(t, selectCode, false, func(f *fixture) {
		f.forgeWrongMove(0)
		f.setRepairPaused(true)
		// This is the state after admin check has dropped the wrong shares, and a repair from too few holders.
		for _, holder := range slices.Concat(f.config.ListGroupServers(5), f.ignored) {
			index, _ := f.config.GetShareIndex(holder)
			for position, entry := range f.entries {
				shares := f.GetServer(holder).Store
				require.NoError(f.t, shares.Delete(entry.ID))
				_, err := shares.WriteRepaired(entry.Descriptor, 0, f.shares[position][index], entry.ShareLength, store.Unverified)
				require.NoError(f.t, err)
			}
		}
		require.Len(f.t, f.checkReportedFiles(), len(f.entries))
		require.Equal(f.t, shareCounts{}, f.countGroupShares(0))

		f.Stop("g00")
		f.requireDrainEnds(0)
		output, err := f.waitForDrain(0)
		require.NoError(f.t, err)
		require.Contains(f.t, output, "not compared with the new servers: g00s00")
		require.NotContains(f.t, output, "can be wiped")
	})
}

// A successor lacks its shares after a deletion, after a second move, and with a new disk.
func TestComparisonDoesNotWaitForMissingShares(t *testing.T) {
	runFixtureWithFiles(t, selectCode, false, func(f *fixture) {
		lengths := map[segment.ID]int64{}
		for _, entry := range f.entries {
			lengths[entry.ID] = entry.ShareLength
		}
		placement, startTime := f.getPlacement(), time.Now()
		require.Empty(f.t, f.GetServer(getServer(0, 2)).CodewordChecker.CompareShares(f.t.Context(), placement.ID, getServer(5, 2), lengths))
		require.Less(f.t, time.Since(startTime), time.Second)
	})
}
