package scheduler_test

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

const (
	dimension   = 14
	smallLength = segment.KeyBlockSize + 64
	largeLength = segment.KeyBlockSize + 300*segment.BlockSize + 24
)

func TestSingleLossStaysInGroup(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 5, repairtest.Options{})
		first := f.writeSegment(dimension, largeLength, getServer(0, 2))
		f.startScheduler(0)
		f.waitForShares(0, first)

		// The survey follows the index, and starts again after a member reports damage.
		second := f.writeSegment(dimension, smallLength, getServer(0, 0))
		f.waitForShares(0, second)
		require.NoError(t, f.Nodes[getServer(0, 4)].Store.Delete(first.ID))
		f.update(func() { f.members[4].DamageCount++ })
		f.waitForShares(0, first, second)
		progress := f.waitForProgress(func(progress catalog.RepairProgress) bool { return progress.RebuiltShares == 3 })

		require.EqualValues(t, 2*largeLength+smallLength, progress.RebuiltBytes)
		require.Zero(t, f.CountRepairBytes(transport.CrossGroupLink))
		require.Zero(t, f.Nodes[getServer(0, 0)].Client.GetTraffic(transport.ShareMethods, transport.CrossGroupLink).SentBytes)
	})
}

func TestFullSurveyFindsUnreportedLoss(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 5, repairtest.Options{})
		f.fullSurveyInterval = 100 * time.Millisecond
		written := f.writeSegment(dimension, smallLength)
		f.startScheduler(0)
		f.waitForShares(0, written)
		require.NoError(t, f.Nodes[getServer(0, 4)].Store.Delete(written.ID))
		f.waitForShares(0, written)
	})
}

func TestGroupIsRebuiltLowestMarginFirst(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var mutex sync.Mutex
		var order []segment.ID
		f := newFixture(t, 20, repairtest.Options{Tap: func(event transport.TapEvent) {
			if event.Method == repair.PrepareEndpoint.Method && !event.IsResponse && !event.IsOutgoing && event.Self.Server == getServer(0, 1) {
				job, _ := repair.PrepareEndpoint.DecodeRequest(event.Header)
				mutex.Lock()
				defer mutex.Unlock()
				order = append(order, job.Items[0].ID)
			}
		}})
		group := f.Config.ListGroupServers(0)
		reduced := f.writeSegment(f.Config.ListDimensions()[1], smallLength, group...)
		usual := f.writeSegment(dimension, largeLength, group...)
		endangered := f.writeSegment(dimension, smallLength, append(group, getServer(1, 0), getServer(1, 1), getServer(1, 2))...)
		f.updateMap(func(m *topology.Map) { m.Repair.Paused = true })
		f.startScheduler(0)

		progress := f.waitForProgress(func(progress catalog.RepairProgress) bool { return progress.StallReason != "" })
		require.Equal(t, catalog.RepairProgress{
			Generations: progress.Generations, Surveys: map[topology.PlacementID]catalog.PlacementSurvey{1: {Sequence: f.lastSequence, MaxMissingCount: 5}},
			IsSurveyComplete: true, DegradedSegmentCount: 3, RemainingBytes: 5 * (2*smallLength + largeLength), StallReason: "repair is paused",
			Rebuild: &catalog.Rebuild{StartedAt: progress.Rebuild.StartedAt, TotalBytes: 5 * (2*smallLength + largeLength)},
		}, progress)
		require.Zero(t, f.CountRepairBytes(transport.CrossGroupLink))

		f.updateMap(func(m *topology.Map) { m.Repair.Paused = false })
		f.waitForShares(0, reduced, usual, endangered)
		mutex.Lock()
		defer mutex.Unlock()
		require.Equal(t, []segment.ID{endangered.ID, usual.ID, reduced.ID}, slices.Compact(order))
	})
}

func TestScatteredLossesShareOneJob(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var jobCount atomic.Int64
		f := newFixture(t, 5, repairtest.Options{Tap: func(event transport.TapEvent) {
			if event.Method == repair.RunEndpoint.Method && !event.IsResponse && !event.IsOutgoing && event.Self.Server == getServer(0, 0) {
				jobCount.Add(1)
			}
		}})
		var segments []*repairtest.Segment
		for slot := uint8(1); slot <= 3; slot++ {
			segments = append(segments, f.writeSegment(dimension, smallLength, getServer(0, 0), getServer(0, slot)))
		}
		f.startScheduler(0)
		f.waitForShares(0, segments...)
		require.EqualValues(t, 1, jobCount.Load())
	})
}

func TestUnrecoverableSegmentIsReportedAndRetried(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 5, repairtest.Options{})
		group := f.Config.ListGroupServers(0)
		blocked := f.writeSegment(dimension, smallLength, append(group, f.Config.ListGroupServers(1)[1:]...)...)
		other := f.writeSegment(dimension, smallLength, group...)
		f.startScheduler(0)
		progress := f.waitForProgress(func(progress catalog.RepairProgress) bool { return progress.StallReason != "" })
		require.Contains(t, progress.StallReason, "rank 13")
		require.Equal(t, -1, progress.MinimumMargin)
		require.NoError(t, f.CheckShares(group, other))

		_, err := f.Nodes[getServer(1, 1)].Store.Write(blocked.Descriptor, store.FromClient, 0, blocked.Shares[6], smallLength)
		require.NoError(t, err)
		f.waitForShares(0, blocked)
	})
}

func TestWrongIndexEntryDoesNotBlockOthers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 5, repairtest.Options{})
		var segments []*repairtest.Segment
		for range 5 {
			segments = append(segments, f.writeSegment(dimension, smallLength, getServer(0, 2)))
		}
		f.entries[0].ShareLength += 8
		f.startScheduler(0)
		f.waitForProgress(func(progress catalog.RepairProgress) bool {
			return strings.Contains(progress.StallReason, "and length")
		})
		require.NoError(t, f.CheckShares(f.Config.ListGroupServers(0), segments[1:]...))
	})
}

func TestRepairAvoidsFaultyHelper(t *testing.T) {
	for name, test := range map[string]struct {
		lostCount int
		helper    topology.ServerID
		isLying   bool
	}{
		"corrupt member":       {1, getServer(0, 4), false},
		"lying member":         {1, getServer(0, 4), true},
		"corrupt other helper": {5, getServer(1, 2), false},
		"lying other helper":   {5, getServer(1, 2), true},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t, 5, repairtest.Options{})
				lost := f.Config.ListGroupServers(0)[:test.lostCount]
				written := f.writeSegment(dimension, smallLength, lost...)
				f.CorruptShare(test.helper, written)
				f.Nodes[test.helper].SkipsVerification = test.isLying
				f.startScheduler(0)
				f.waitForProgress(func(catalog.RepairProgress) bool { return f.CheckShares(lost, written) == nil })
			})
		})
	}
}

func TestRepairAvoidsDeadServersThatTheMapCallsUp(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 5, repairtest.Options{})
		written := f.writeSegment(dimension, largeLength, f.Config.ListGroupServers(0)...)
		f.Nodes[getServer(1, 1)].Server.Close()
		f.Nodes[getServer(1, 2)].Server.Close()
		f.startScheduler(0)
		f.waitForShares(0, written)
	})
}

func TestDownMemberIsRebuiltWhenItStarts(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 5, repairtest.Options{})
		written := f.writeSegment(dimension, smallLength, getServer(0, 3))
		f.members[3].Up = false
		f.startScheduler(0)
		// The reason is empty until the first round has ended.
		progress := f.waitForProgress(func(progress catalog.RepairProgress) bool { return progress.StallReason != "" })
		require.EqualValues(t, 1, progress.DegradedSegmentCount)
		require.Contains(t, progress.StallReason, "g00s03")
		f.update(func() { f.members[3].Up = true })
		f.waitForShares(0, written)
	})
}

func TestMove(t *testing.T) {
	for name, test := range map[string]struct {
		lost        []topology.GroupID
		isCompleted bool
	}{
		"old group is lost":  {[]topology.GroupID{0}, true},
		"old group is up":    {nil, true},
		"other zone is lost": {[]topology.GroupID{1}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				f := newFixture(t, 10, repairtest.Options{})
				var lost []topology.ServerID
				for _, group := range test.lost {
					lost = f.Config.ListGroupServers(group)
				}
				written := f.writeSegment(dimension, largeLength, lost...)
				f.clusterMap.Placements[0].Successor = 2
				f.clusterMap.Placements = append(f.clusterMap.Placements, topology.Placement{ID: 2, Groups: []topology.GroupID{5, 1, 2, 3, 4}})
				f.startScheduler(5)
				if !test.isCompleted {
					f.waitForProgress(func(progress catalog.RepairProgress) bool {
						return strings.Contains(progress.StallReason, "write rule")
					})
					require.NoError(t, f.CheckShares(f.Config.ListGroupServers(5), written))
					f.update(func() { require.Empty(t, f.moves) })
					return
				}
				f.waitForShares(5, written)
				var disks []topology.DiskID
				for _, server := range f.clusterMap.Placements[1].ListServers(f.Config) {
					disks = append(disks, f.Nodes[server].Store.GetDiskID())
				}
				f.update(func() {
					require.Equal(t, []catalog.MoveRequest{{From: 1, To: 2, Acknowledgements: disks, Segments: []segment.ID{written.ID}}}, f.moves)
				})
			})
		})
	}
}

// Each attempt loses one more segment between its probe and its start, as under a steady stream of deletions.
func TestDeletionsDoNotRestartBatch(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const deletionCount = 5
		var f *fixture
		var deletedCount atomic.Int32
		helper := getServer(0, 1)
		f = newFixture(t, 5, repairtest.Options{Tap: func(event transport.TapEvent) {
			if event.Method != repair.PrepareEndpoint.Method || event.IsResponse || event.IsOutgoing || event.Self.Server != helper || deletedCount.Add(1) > deletionCount {
				return
			}
			job, _ := repair.PrepareEndpoint.DecodeRequest(event.Header)
			f.update(func() { f.entries = f.entries[1:] })
			assert.NoError(t, f.Nodes[helper].Store.Delete(job.Items[0].ID))
		}})
		f.pageLength = catalog.MaxSegmentBatchSize
		var segments []*repairtest.Segment
		for range deletionCount + 2 {
			segments = append(segments, f.writeSegment(dimension, smallLength, getServer(0, 2)))
		}
		f.startScheduler(0)
		f.waitForProgress(func(progress catalog.RepairProgress) bool { return progress.RebuiltBytes > 0 })
		require.NoError(t, f.CheckShares(f.Config.ListGroupServers(0), segments[deletionCount:]...))
		require.Zero(t, f.CountRepairBytes(transport.CrossGroupLink))
	})
}

func TestSegmentDeletedDuringARoundIsNoLoss(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var f *fixture
		var deleted *repairtest.Segment
		var deletion sync.Once
		var isPrepared atomic.Bool
		f = newFixture(t, 5, repairtest.Options{Tap: func(event transport.TapEvent) {
			if event.Method == repair.PrepareEndpoint.Method {
				isPrepared.Store(true)
			}
			// The probe after the jobs is the last step that a deletion can precede.
			if !isPrepared.Load() || event.Method != shareapi.Probe.Method {
				return
			}
			deletion.Do(func() {
				f.update(func() { f.entries = slices.Delete(f.entries, 1, 2) })
				for _, node := range f.Nodes {
					assert.NoError(t, node.Store.Delete(deleted.ID))
				}
			})
		}})
		first := f.writeSegment(dimension, smallLength, getServer(0, 2))
		deleted = f.writeSegment(dimension, smallLength)
		last := f.writeSegment(dimension, smallLength, getServer(0, 2))
		f.startScheduler(0)
		f.waitForShares(0, first, last)
		// Only a round that counts as progress records its shares.
		require.EqualValues(t, 2, f.waitForProgress(func(progress catalog.RepairProgress) bool { return progress.RebuiltShares > 0 }).RebuiltShares)
	})
}

func TestFailedListingAfterARoundKeepsItsLosses(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var f *fixture
		var damaged *repairtest.Segment
		var damage sync.Once
		f = newFixture(t, 5, repairtest.Options{Tap: func(event transport.TapEvent) {
			if event.Method == repair.PrepareEndpoint.Method {
				// No member reports this loss, so only the round's last probe finds it.
				damage.Do(func() {
					f.update(func() { f.nextListErr = errcode.ErrUnavailable })
					assert.NoError(t, f.Nodes[getServer(0, 3)].Store.Delete(damaged.ID))
				})
			}
		}})
		first := f.writeSegment(dimension, smallLength, getServer(0, 2))
		damaged = f.writeSegment(dimension, smallLength)
		last := f.writeSegment(dimension, smallLength, getServer(0, 2))
		f.startScheduler(0)
		f.waitForShares(0, first, damaged, last)
		f.update(func() { require.NoError(t, f.nextListErr, "no listing failed") })
	})
}

func TestExpectedMoveOpensConnectionsAndStartsNoJob(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 10, repairtest.Options{})
		f.clusterMap.Groups[0].Servers = make([]topology.ServerStatus, f.Config.Shape.GroupSize)
		f.expectedMoves = []catalog.ExpectedMove{{Source: 1, Groups: []topology.GroupID{5, 1, 2, 3, 4}, ShareBytes: largeLength}}
		f.startScheduler(5)
		for _, target := range f.Config.ListGroupServers(5) {
			require.Eventually(t, func() bool { return f.Nodes[target].Server.GetStats().ConnectionCount > dimension }, waitTimeout, time.Millisecond)
			require.Zero(t, f.Nodes[target].Participant.GetStatistics().JobCount)
			require.Zero(t, f.Nodes[target].Store.GetUsage().ShareCount)
		}
	})
}
