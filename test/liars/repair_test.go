package liars

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
)

// rebuildAndDrain rebuilds zone 2 and then drains zones 0 and 1. Wrong shares in these three would lose every file.
// beforeRepair, if set, is called with repair paused before each step, with the group that lacks its shares.
func (f *fixture) rebuildAndDrain(beforeRepair func(target topology.GroupID)) {
	for _, target := range []topology.GroupID{2, 5, 6} {
		f.setRepairPaused(true)
		if target == 2 {
			f.rebuildServers("g02")
		} else {
			f.startDrain(target - 5)
			f.waitForSuccessors(target - 5)
		}
		if beforeRepair != nil {
			beforeRepair(target)
		}
		f.setRepairPaused(false)
		if f.waitUntilComplete(target); target != 2 {
			f.waitUntilUnused(target - 5)
		}
		clienttest.RequireObjects(f.t, f.client, f.objects)
	}
}

func TestRepairFinishesWithoutOneLiar(t *testing.T) {
	skipIfShort(t)
	for name, lie := range map[string]repairtest.Lie{
		"dealer": repairtest.WrongPads, "dealer of masks": repairtest.WrongMasks, "helper": repairtest.WrongBlindedShares,
		"processing node": repairtest.WrongSums, "target": repairtest.WrongResults,
		"holder": repairtest.WrongProjections, "equivocating holder": repairtest.Equivocation,
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, selectCode, func(f *fixture) {
				f.liars.RecruitLiars(lie)
				f.rebuildAndDrain(nil)
				f.requireIntactAfterScrub()
				require.Len(f.t, f.liars.ListActiveLiars(), 1)
			})
		})
	}
}

// With all lanes every server of a helping group is a processing node, and no check names one that lies.
func TestRepairWithAllLanesFinishesWithoutLyingProcessor(t *testing.T) {
	skipIfShort(t)
	runFixtureWithFiles(t, selectCode, false, func(f *fixture) {
		f.objects["lanes"] = clienttest.GenerateData("lanes", 500_000*(f.config.Dimension-f.config.RandomCount))
		clienttest.PutData(f.t, f.client, "lanes", f.objects["lanes"])
		f.WaitUntilHealthy()
		f.liars.AddLiar(getServer(3, 1), repairtest.WrongSums)
		f.rebuildServers("g02")
		f.WaitUntilHealthy()
		require.Len(f.t, f.liars.ListActiveLiars(), 1)
		f.Stop("g03")
		clienttest.RequireObjects(f.t, f.client, f.objects)
		require.Zero(f.t, f.client.GetStatistics().RecoveryCount, "a rebuilt share is wrong")
	})
}

func TestRepairFinishesWithoutWrongShare(t *testing.T) {
	runFixture(t, selectCode, func(f *fixture) {
		f.plantWrongShares(getServer(3, 1))
		f.rebuildAndDrain(nil)
		f.correctFindings(len(f.entries))
	})
}

// forgeRepair is the work of a lying coordinator: a job for all of target without witnesses, in which it is a helper with
// wrong shares, and a request to commit the move at once.
func (f *fixture) forgeRepair(liar topology.ServerID, target topology.GroupID) {
	source := f.getPlacement()
	plan := repair.Plan{Dimension: f.config.Dimension, Targets: f.config.ListGroupServers(target), Helpers: []topology.ServerID{liar}}
	for _, holder := range source.ListServers(f.config) {
		if holder.Slot != 0 && holder != liar && holder.Group%5 != target%5 && len(plan.Helpers) < plan.Dimension {
			plan.Helpers = append(plan.Helpers, holder)
		}
	}
	f.forgeMove(liar)
	f.plantWrongShares(liar)
	for _, entry := range f.entries {
		ranges := repair.Ranges{}
		ranges.AddShare(entry.ID, entry.Descriptor, entry.ShareLength)
		job := repairtest.NewJobAmongMembers(f.t, f.config, plan, &ranges)
		// Other liars may fail the job.
		_ = repair.Coordinator{Client: f.GetServer(liar).TransportClient}.RunJob(f.t.Context(), job)
	}
	f.forgeMove(liar)
}

// forgeMove requires that the catalog moves no segment at the request of liar.
func (f *fixture) forgeMove(liar topology.ServerID) {
	f.requestMoves(liar, func(request catalog.MoveRequest, refused []segment.ID) {
		require.ElementsMatch(f.t, request.Segments, refused)
	})
}

// requestMoves lets liar claim that every server of each successor holds all shares.
func (f *fixture) requestMoves(liar topology.ServerID, checkResponse func(request catalog.MoveRequest, refused []segment.ID)) {
	clusterMap := f.fetchMap()
	for _, source := range clusterMap.Placements {
		request := catalog.MoveRequest{From: source.ID, To: source.Successor}
		for _, entry := range f.listEntries(source.ID) {
			request.Segments = append(request.Segments, entry.ID)
		}
		if source.Successor == 0 || len(request.Segments) == 0 {
			continue
		}
		for _, holder := range clusterMap.FindPlacement(source.Successor).ListServers(f.config) {
			request.Acknowledgements = append(request.Acknowledgements, f.GetServer(holder).Store.GetDiskID())
		}
		response, err := f.GetServer(liar).Catalog.MoveSegments(f.t.Context(), request)
		require.NoError(f.t, err)
		checkResponse(request, response.Refused)
	}
}

func TestRepairFinishesDespiteLyingCoordinator(t *testing.T) {
	runFixture(t, selectCode, func(f *fixture) {
		liar := getServer(3, 1)
		f.ignored = append(f.ignored, liar)
		f.rebuildAndDrain(func(target topology.GroupID) {
			f.forgeRepair(liar, target)
			require.Equal(f.t, shareCounts{wrongUnverified: f.countGroupEntries()}, f.countGroupShares(target))
		})
		f.requireIntactAfterScrub()
	})
}

func TestRepairFinishesWithoutThreeLiars(t *testing.T) {
	for name, test := range map[string]func(*fixture){
		"dealer, helper and processing node": func(f *fixture) {
			f.liars.RecruitLiars(repairtest.WrongPads, repairtest.WrongBlindedShares, repairtest.WrongSums)
			f.rebuildAndDrain(nil)
		},
		"target, holder and coordinator": func(f *fixture) {
			f.liars.RecruitLiars(repairtest.WrongResults)
			f.liars.AddLiar(getServer(4, 2), repairtest.WrongProjections)
			f.ignored = append(f.ignored, getServer(3, 1))
			f.rebuildAndDrain(func(target topology.GroupID) { f.forgeRepair(getServer(3, 1), target) })
		},
		"three holders": func(f *fixture) {
			for _, liar := range []topology.ServerID{getServer(0, 3), getServer(3, 1), getServer(4, 2)} {
				f.plantWrongShares(liar)
				f.liars.AddLiar(liar, repairtest.WrongProjections)
			}
			f.rebuildAndDrain(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, selectCode, func(f *fixture) {
				test(f)
				f.requireIntactAfterScrub()
				require.Len(f.t, slices.Concat(f.liars.ListActiveLiars(), f.ignored), 3)
			})
		})
	}
}

// Without two holders of one group, the others have rank k + 1: enough to find the right shares, but not to verify them.
func TestTwoLiarsOfOneGroupLeaveRightUnverifiedShares(t *testing.T) {
	runFixture(t, selectCode, func(f *fixture) {
		f.ignored = []topology.ServerID{getServer(3, 1), getServer(3, 2)}
		f.setRepairPaused(true)
		f.rebuildServers("g02")
		f.forgeRepair(f.ignored[0], 2)
		f.plantWrongShares(f.ignored[1])
		f.setRepairPaused(false)
		f.WaitUntil(waitTimeout, "group 2 has the right shares", func() bool {
			f.startScrub()
			time.Sleep(20 * time.Second)
			return f.countGroupShares(2) == shareCounts{unverified: f.countGroupEntries()}
		})
		clienttest.RequireObjects(f.t, f.client, f.objects)
	})
}

// No protocol that finishes despite one liar can avoid this wrong rebuild. The right shares then have rank k exactly.
func TestThreeCoordinatedHoldersLoseNoFile(t *testing.T) {
	skipIfShort(t)
	for name, group := range map[string]topology.GroupID{"in a group that stays": 3, "in a group that is drained": 0} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, selectCode, func(f *fixture) {
				f.ignored = []topology.ServerID{getServer(group, 1), getServer(group, 2), getServer(group, 3)}
				framed := getServer(group, 4)
				if f.outvoted = f.config.ListGroupServers(2); group == 0 {
					// The drain continues the codeword of the rebuilt zone.
					f.outvoted = append(f.outvoted, f.config.ListGroupServers(5)[1:5]...)
				}
				f.addCoordinatedErrors(2, 1)
				f.rebuildAndDrain(nil)
				require.Equal(f.t, shareCounts{wrongVerified: len(f.outvoted) * len(f.entries)}, f.countPlacementShares(), "the rebuild is wrong")
				f.startScrub()
				time.Sleep(time.Minute)
				require.Equal(f.t, shareCounts{}, f.countShares([]topology.ServerID{framed}))
				clienttest.RequireObjects(f.t, f.client, f.objects)
				f.requireFindings(len(f.entries))

				files := f.checkReportedFiles()
				require.Len(f.t, files, len(f.entries))
				for _, file := range files {
					require.Equal(f.t, group == 0, file.NeedsRewrite)
					require.Zero(f.t, file.SurvivableLosses)
				}
				time.Sleep(time.Minute)
				clienttest.RequireObjects(f.t, f.client, f.objects)
				require.Equal(f.t, shareCounts{}, f.countShares([]topology.ServerID{framed}))
				if f.ignored = nil; group == 0 {
					f.rewriteObjects()
					return
				}
				counts := f.countPlacementShares()
				require.Zero(f.t, counts.wrongVerified+counts.wrongUnverified)
				// A rebuild from rank k stays unverified for a scrub interval.
				f.WaitUntil(waitTimeout, "all shares are right", func() bool {
					time.Sleep(time.Second)
					counts := f.countPlacementShares()
					return counts == shareCounts{unverified: counts.unverified}
				})
			})
		})
	}
}

// Three servers outside the placement claim shares of another codeword, which agrees with k - 1 holders.
func TestServersOutsidePlacementVerifyNoShare(t *testing.T) {
	runFixture(t, selectCode, func(f *fixture) {
		// The liars run the production collector, whose first sweep would erase their copies.
		time.Sleep(10 * time.Second)
		placement, entry, groupSize := f.getPlacement(), f.entries[0], f.config.Shape.GroupSize
		holders, liars, spares := placement.ListServers(f.config), f.config.ListGroupServers(6)[:3], f.config.ListGroupServers(5)
		unchanged := slices.Concat(holders[groupSize+3:2*groupSize-1], holders[2*groupSize+1:3*groupSize], holders[3*groupSize+1:4*groupSize],
			holders[4*groupSize+1:])
		runJob := func(lastHelper topology.ServerID, plan repair.Plan) error {
			plan.Dimension, plan.Helpers = f.config.Dimension, append(slices.Clone(unchanged), lastHelper)
			var ranges repair.Ranges
			ranges.AddShare(entry.ID, entry.Descriptor, entry.ShareLength)
			return repair.Coordinator{Client: f.GetServer(liars[0]).TransportClient}.RunJob(f.t.Context(), repairtest.NewJobAmongMembers(f.t, f.config, plan, &ranges))
		}
		require.NoError(f.t, runJob(holders[2*groupSize-1], repair.Plan{Targets: liars[:1]}))
		repairtest.PlantWrongShare(f.t, f.GetServer(liars[0]).Store, entry.ID, 0)
		require.NoError(f.t, runJob(liars[0], repair.Plan{Targets: liars[1:]}))
		for _, liar := range liars[1:] {
			repairtest.PlantError(f.t, f.GetServer(liar).Store, entry.ID, 0, 0)
		}

		// The helpers and the liars have rank k + 2. The targets are outside the placement, or lack their shares.
		f.setRepairPaused(true)
		for _, holder := range holders[:groupSize] {
			require.NoError(f.t, f.GetServer(holder).Store.Delete(entry.ID))
		}
		for _, targets := range [][]topology.ServerID{spares, holders[:groupSize]} {
			require.NoError(f.t, runJob(liars[0], repair.Plan{Witnesses: liars[1:], Targets: targets}))
			for _, target := range targets {
				_, isVerified := f.readShare(target, 0)
				require.False(f.t, isVerified)
			}
		}
		err := runJob(spares[0], repair.Plan{Witnesses: slices.Concat(spares[1:], liars), Targets: holders[groupSize:][:3], IsReplacement: true})
		require.ErrorIs(f.t, err, errcode.ErrPrecondition)
		f.rebuildServers("g00s00")
		f.setRepairPaused(false)
		f.requireIntactAfterScrub()
	})
}
