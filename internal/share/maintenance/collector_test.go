package maintenance

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/share/store/quarantine"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	firstOpenEpoch = 5
	// successorPlacement has group 5 in place of group 0, which is the Collector's.
	successorPlacement = 7
)

var (
	descriptor = segment.Descriptor{Writer: "lab", Bucket: "genomes", Dimension: 54}
	shareID    = descriptor.ComputeID()
	movedAway  = catalog.Statement{ID: shareID, State: catalog.ShareMovedAway, Placement: successorPlacement}
)

// openStoreWithShare returns a new store that holds a share of descriptor.
func openStoreWithShare(t *testing.T, fs vfs.FS, directory string) *store.Store {
	shares, err := store.Open(store.Options{FS: fs, Directory: directory, Logger: slog.New(slog.DiscardHandler),
		VerifyBlocks: func(segment.ID, int, int64, []byte) error { return nil }})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, shares.Close()) })
	_, err = shares.Write(descriptor, store.FromClient, 0, make([]byte, segment.KeyBlockSize), segment.KeyBlockSize)
	require.NoError(t, err)
	return shares
}

// script is what the catalog and the successor group answer.
type script struct {
	// state is that of shareID. Every other share is live, or moved away with areOthersMoved.
	state          catalog.ShareState
	areOthersMoved bool
	// isSuccessorSilent makes each probe time out.
	isSuccessorSilent bool
	err               error
	deadLog           []catalog.Statement
	wasTrimmed        bool
	// verified and unverified hold the slots of the successor group that have the share.
	verified, unverified []uint8
	isFull               bool
	// hasOtherShare makes the comparison with the successor fail.
	hasOtherShare bool
	// committedLength is that of shareID, as if it were an extent. isRestored protects its upload epoch.
	committedLength int64
	isRestored      bool
	// placement, unless 0, replaces successorPlacement.
	placement topology.PlacementID
	// whileInTransit, if set, is called after a classification has read state.
	whileInTransit func()
	// whileComparing, if set, is called after a comparison has read hasOtherShare.
	whileComparing func()
}

func (s *script) getPlacement() topology.PlacementID { return cmp.Or(s.placement, successorPlacement) }

// fixture is a Collector of g00s00 in virtual time.
type fixture struct {
	*testing.T
	*Collector
	device *memdisk.Disk
	stop   func()

	script atomic.Pointer[script]
	asked  sync.Map // of segment.ID
}

// runFixture starts a Collector whose first sweep has found the share live.
func runFixture(t *testing.T, test func(f *fixture)) {
	credentials := identitytest.NewCluster(t, identitytest.NewConfig(6)).NewServerCredentials(topology.ServerID{})
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, device: memdisk.New()}
		f.script.Store(&script{state: catalog.ShareLive})
		f.Collector = NewCollector(Options{
			Credentials: credentials, Store: openStoreWithShare(t, f.device.GetFS(), "/data/shares"), Catalog: f, Logger: slog.New(slog.DiscardHandler),
			ProbeServer: f.probeServer, IsFull: func() bool { return f.script.Load().isFull },
			CompareShares: f.compareShares,
		})
		f.restartCollector()
		defer func() { f.stop() }()
		time.Sleep(time.Minute)
		test(f)
	})
}

func (f *fixture) restartCollector() {
	if f.stop != nil {
		f.stop()
	}
	ctx, cancel := context.WithCancel(f.Context())
	var running sync.WaitGroup
	collector := NewCollector(f.Options)
	collector.queue.capacity = f.queue.capacity
	f.Collector, f.stop = collector, func() { cancel(); running.Wait() }
	collector.SetDeadLogEnd(uint64(len(f.script.Load().deadLog)))
	running.Go(func() { collector.Run(ctx) })
}

// applyScript publishes next and waits for duration.
func (f *fixture) applyScript(next script, duration time.Duration) {
	f.script.Store(&next)
	f.SetDeadLogEnd(uint64(len(next.deadLog)))
	time.Sleep(duration)
}

func (f *fixture) getSweepInterval() time.Duration {
	return f.Credentials.GetConfig().Timing.SweepInterval
}

func (f *fixture) GetCachedMap() *topology.Map {
	current := f.script.Load()
	return &topology.Map{
		FirstOpenEpoch: firstOpenEpoch, RestoreEpoch: firstOpenEpoch, HasProtectedShares: current.isRestored,
		Placements: []topology.Placement{{ID: current.getPlacement(), Groups: []topology.GroupID{5, 1, 2, 3, 4}}},
	}
}

func (f *fixture) ListDeadSegments(_ context.Context, _ topology.GroupID, cursor uint64) (*catalog.DeadLogPage, error) {
	current := f.script.Load()
	statements := current.deadLog[min(int(cursor), len(current.deadLog)):]
	return &catalog.DeadLogPage{Statements: statements, NextCursor: uint64(len(current.deadLog)), WasTrimmed: current.wasTrimmed && len(statements) > 0}, nil
}

func (f *fixture) ClassifyShares(_ context.Context, _ topology.GroupID, shares []catalog.ShareReference) (statements []catalog.Statement, _ error) {
	current := f.script.Load()
	for _, share := range shares {
		f.asked.Store(share.ID, true)
		statement := catalog.Statement{ID: share.ID, State: catalog.ShareLive}
		if share.ID == shareID {
			statement.State, statement.Placement, statement.ShareLength = current.state, current.getPlacement(), current.committedLength
		} else if current.areOthersMoved {
			statement.State, statement.Placement = catalog.ShareMovedAway, current.getPlacement()
		}
		statements = append(statements, statement)
	}
	if current.whileInTransit != nil {
		current.whileInTransit()
	}
	return statements, current.err
}

func (f *fixture) AbandonSegments(context.Context, catalog.AbandonRequest) error {
	return errors.ErrUnsupported
}

func (f *fixture) probeServer(ctx context.Context, server topology.ServerID, request *shareapi.ProbeRequest) (*shareapi.ProbeResponse, error) {
	current, response := f.script.Load(), new(shareapi.ProbeResponse)
	if current.isSuccessorSilent {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if isUnverified := slices.Contains(current.unverified, server.Slot); server.Group == 5 && (isUnverified || slices.Contains(current.verified, server.Slot)) {
		for position := range request.Segments {
			response.AddShare(position, isUnverified)
		}
	}
	return response, nil
}

func (f *fixture) compareShares(_ context.Context, _ topology.PlacementID, successor topology.ServerID, lengths map[segment.ID]int64) []segment.ID {
	current := f.script.Load()
	if current.whileComparing != nil {
		current.whileComparing()
	}
	if length, exists := lengths[shareID]; exists && length != cmp.Or(current.committedLength, segment.KeyBlockSize) {
		f.Errorf("the comparison covers %d bytes", length)
	}
	if current.hasOtherShare || successor != (topology.ServerID{Group: 5}) {
		return nil
	}
	return slices.Collect(maps.Keys(lengths))
}

// The states of shareID in the store.
const (
	stored      = "stored"
	quarantined = "quarantined"
	erased      = "erased"
)

func (f *fixture) requireState(expected string) {
	f.Helper()
	actual := "neither stored nor erased"
	switch {
	case f.isStored(shareID):
		actual = stored
	case f.Store.IsQuarantined(shareID):
		actual = quarantined
	case f.Store.CheckErased([]segment.ID{shareID}) == nil:
		actual = erased
	}
	require.Equal(f, expected, actual)
}

func TestCollectorErasesOnlyOnARecord(t *testing.T) {
	named, others := []catalog.Statement{movedAway}, []uint8{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14}
	for name, example := range map[string]struct {
		script   script
		expected string
	}{
		"live":                     {script{state: catalog.ShareLive, deadLog: named, verified: []uint8{0}}, stored},
		"unknown":                  {script{state: catalog.ShareUnknown, deadLog: named}, stored},
		"no answer":                {script{state: catalog.ShareDead, deadLog: named, err: errors.New("no quorum")}, stored},
		"dead":                     {script{state: catalog.ShareDead}, erased},
		"dead in the log":          {script{state: catalog.ShareUnknown, deadLog: []catalog.Statement{{ID: shareID, State: catalog.ShareDead}}}, erased},
		"absent":                   {script{state: catalog.ShareAbsent}, quarantined},
		"absent after a move":      {script{state: catalog.ShareAbsent, deadLog: named}, erased},
		"moved away":               {script{state: catalog.ShareMovedAway, deadLog: named, verified: []uint8{0}}, erased},
		"successor differs":        {script{state: catalog.ShareMovedAway, deadLog: named, verified: []uint8{0}, hasOtherShare: true}, stored},
		"successor missing":        {script{state: catalog.ShareMovedAway, deadLog: named, verified: others[1:]}, stored},
		"successor unverified":     {script{state: catalog.ShareMovedAway, deadLog: named, verified: others[1:], unverified: []uint8{0, 1}}, stored},
		"only the successor lacks": {script{state: catalog.ShareMovedAway, deadLog: named, verified: others}, stored},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runFixture(t, func(f *fixture) {
				f.script.Store(&example.script)
				f.restartCollector()
				time.Sleep(time.Minute)
				f.requireState(example.expected)
			})
		})
	}
}

// The segment starts to move back, and a probe arrives, while one of the three statements is in transit. The first leads to the comparison.
func TestShareThatAProbeHasFoundIsNotErased(t *testing.T) {
	for probedStatement, expected := range []string{stored, stored, erased} {
		runFixture(t, func(f *fixture) {
			var statementCount atomic.Int64
			var wasFound atomic.Bool
			f.applyScript(script{state: catalog.ShareMovedAway, deadLog: []catalog.Statement{movedAway}, verified: []uint8{0}, whileInTransit: func() {
				if statementCount.Add(1) == int64(probedStatement+1) {
					f.script.Store(&script{state: catalog.ShareLive, deadLog: []catalog.Statement{movedAway}})
					wasFound.Store(!f.ObserveProbe([]segment.ID{shareID})[shareID])
				}
			}}, time.Minute)
			f.requireState(expected)
			require.Equal(t, expected == stored, wasFound.Load())
		})
	}
}

// The segment moves back, and then to the same group again, which now has another share.
func TestComparisonHoldsForOnePlacement(t *testing.T) {
	runFixture(t, func(f *fixture) {
		moved := script{state: catalog.ShareMovedAway, deadLog: []catalog.Statement{movedAway}, verified: []uint8{0}}
		movedAgain := moved
		movedAgain.placement, movedAgain.hasOtherShare = successorPlacement+2, true
		moved.whileComparing = func() { f.script.Store(&movedAgain) }
		f.applyScript(moved, 3*time.Minute)
		f.requireState(stored)
		require.EqualValues(t, 1, f.CountRegisteredShares())
	})
}

func TestShareThatExceedsItsRestoredLengthIsKeptUntilTheRelease(t *testing.T) {
	for state, expected := range map[catalog.ShareState]string{catalog.ShareLive: stored, catalog.ShareMovedAway: erased} {
		runFixture(t, func(f *fixture) {
			restored := script{state: state, verified: []uint8{0}, committedLength: segment.KeyBlockSize - 8, isRestored: true}
			f.script.Store(&restored)
			f.restartCollector()
			time.Sleep(3 * f.getSweepInterval())
			f.requireState(stored)
			buckets, _ := f.ListProtectedBuckets(BarrierID{})
			require.Equal(t, []string{descriptor.Bucket}, buckets)

			released := restored
			released.isRestored = false
			f.applyScript(released, time.Minute)
			f.requireState(expected)
			buckets, _ = f.ListProtectedBuckets(BarrierID{})
			require.Empty(t, buckets)
		})
	}
}

func TestShareOfAnUnfinishedWriteIsNotRegistered(t *testing.T) {
	runFixture(t, func(f *fixture) {
		unfinished := segment.Descriptor{Bucket: "genomes", Dimension: 54, UploadEpoch: firstOpenEpoch}
		_, err := f.Store.Write(unfinished, store.FromClient, 0, make([]byte, segment.KeyBlockSize), segment.KeyBlockSize)
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		require.EqualValues(t, 1, f.CountRegisteredShares())
		f.ObserveProbe([]segment.ID{unfinished.ComputeID()})
		require.EqualValues(t, 2, f.CountRegisteredShares())
	})
}

func TestProbesCannotDelayTheErasureOfAMovedShare(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.applyScript(script{
			state: catalog.ShareMovedAway, deadLog: []catalog.Statement{movedAway}, verified: []uint8{0},
			whileInTransit: func() { f.ObserveProbe([]segment.ID{shareID}) },
		}, time.Second)
		f.requireState(erased)
	})
}

func TestProbeDoesNotWaitForAnErasure(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.device.SetFault(memdisk.Fault{Operations: memdisk.Syncs, Delay: 5 * time.Second})
		f.applyScript(script{deadLog: []catalog.Statement{{ID: shareID, State: catalog.ShareDead}}}, time.Second)
		startTime := time.Now()
		f.ObserveProbe([]segment.ID{shareID})
		require.Zero(t, time.Since(startTime))
		time.Sleep(time.Minute)
		f.requireState(erased)
	})
}

func TestRestartKeepsTheRecordOfARetainedShare(t *testing.T) {
	runFixture(t, func(f *fixture) {
		named := []catalog.Statement{movedAway}
		f.applyScript(script{state: catalog.ShareMovedAway, deadLog: named}, time.Minute)
		f.requireState(stored)
		f.script.Store(&script{state: catalog.ShareAbsent, deadLog: named})
		f.restartCollector()
		time.Sleep(time.Second)
		f.requireState(erased)
	})
}

func TestDeadLogIsReadWithoutTheCoordinator(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.script.Store(&script{deadLog: []catalog.Statement{{ID: shareID, State: catalog.ShareDead}}})
		time.Sleep(deadLogPollInterval)
		f.requireState(erased)
	})
}

func (f *fixture) quarantineShare() {
	f.script.Store(&script{state: catalog.ShareAbsent})
	f.restartCollector()
	time.Sleep(time.Second)
	f.requireState(quarantined)
}

func TestQuarantinedShareReturnsIfItsSegmentIsLive(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.quarantineShare()
		f.applyScript(script{state: catalog.ShareLive}, f.getSweepInterval()+time.Minute)
		f.requireState(stored)

		require.NoError(t, f.Store.Quarantine(quarantine.Unknown, shareID))
		f.ObserveProbe([]segment.ID{shareID})
		time.Sleep(2 * time.Second)
		f.requireState(stored)
	})
}

func TestQuarantineEndsAfterAWeekAndANewStatement(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a week of the Collector's steps")
	}
	runFixture(t, func(f *fixture) {
		f.quarantineShare()
		time.Sleep(shareapi.QuarantineDuration - time.Hour)
		f.requireState(quarantined)
		f.applyScript(script{state: catalog.ShareUnknown}, 2*time.Hour)
		f.requireState(quarantined)
		f.applyScript(script{state: catalog.ShareAbsent}, 2*quarantineReviewInterval)
		f.requireState(erased)
	})
}

func TestFullDiskEndsTheQuarantineAfterANewStatement(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.quarantineShare()
		f.applyScript(script{state: catalog.ShareAbsent, isFull: true, err: errors.New("no quorum")}, 2*quarantineReviewInterval)
		f.requireState(quarantined)
		f.applyScript(script{state: catalog.ShareAbsent, isFull: true}, 2*quarantineReviewInterval)
		f.requireState(erased)
	})
}

func TestReportedShareLeavesRepairAnHourAndOutlastsAnUnverifiedReplacement(t *testing.T) {
	runFixture(t, func(f *fixture) {
		probeShare := func(delay time.Duration) {
			time.Sleep(delay)
			f.ObserveProbe([]segment.ID{shareID})
			time.Sleep(2 * time.Second)
		}
		f.Store.DropCorrupt(shareID, errors.New("reported"))
		probeShare(repairPrecedence / 2)
		f.requireState(quarantined)
		probeShare(repairPrecedence)
		f.requireState(stored)

		for _, mode := range []store.RepairMode{store.UnverifiedReplacement, store.Replacement} {
			_, err := f.Store.WriteRepaired(descriptor, 0, make([]byte, segment.KeyBlockSize), segment.KeyBlockSize, mode)
			require.NoError(t, err)
			f.applyScript(script{state: catalog.ShareLive, isFull: true}, 2*quarantineReviewInterval)
			f.requireState(stored)
			require.Equal(t, mode == store.UnverifiedReplacement, f.Store.IsQuarantined(shareID))
		}
	})
}

// Neither the coordinator nor a due time tells the Collector of these deaths.
func TestBarrierPassesOnlyAfterEveryEarlierDeletion(t *testing.T) {
	named := []catalog.Statement{movedAway}
	for name, example := range map[string]struct {
		before, after script
		expected      string
	}{
		"unread statement": {script{state: catalog.ShareLive}, script{deadLog: []catalog.Statement{{ID: shareID, State: catalog.ShareDead}}}, erased},
		"retained share":   {script{state: catalog.ShareMovedAway, deadLog: named}, script{state: catalog.ShareAbsent, deadLog: named}, erased},
		"gap":              {script{state: catalog.ShareLive}, script{state: catalog.ShareAbsent, deadLog: []catalog.Statement{{}}, wasTrimmed: true}, quarantined},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.applyScript(example.before, 3*time.Minute)
				require.Error(t, f.CheckBarrier(BarrierID{1}))
				time.Sleep(time.Second)
				require.NoError(t, f.CheckBarrier(BarrierID{1}))
				f.requireState(stored)

				f.script.Store(&example.after)
				for startTime := time.Now(); f.CheckBarrier(BarrierID{2}) != nil; time.Sleep(time.Millisecond) {
					require.Less(t, time.Since(startTime), 2*time.Second)
				}
				f.requireState(example.expected)
			})
		})
	}
}

func TestBarrierWaitsForTheCatalog(t *testing.T) {
	runFixture(t, func(f *fixture) {
		named := []catalog.Statement{movedAway}
		f.applyScript(script{deadLog: named, err: errors.New("no quorum")}, time.Second)
		for range 60 {
			require.Error(t, f.CheckBarrier(BarrierID{}))
			time.Sleep(time.Second)
		}
		f.applyScript(script{state: catalog.ShareAbsent, deadLog: named}, 2*retryInterval)
		require.NoError(t, f.CheckBarrier(BarrierID{}))
		f.requireState(erased)
	})
}
