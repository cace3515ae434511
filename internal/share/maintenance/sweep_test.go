package maintenance

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store"
)

func writeShares(t *testing.T, shares *store.Store, count int, uploadEpoch uint64) {
	writes := make([]store.RangeWrite, count)
	for index := range writes {
		written := descriptor
		written.UploadEpoch = uploadEpoch
		binary.LittleEndian.PutUint64(written.Nonce[:], uint64(index))
		writes[index] = store.RangeWrite{Descriptor: &written, ShareLength: segment.KeyBlockSize, Data: make([]byte, segment.KeyBlockSize)}
	}
	shares.WriteRanges(writes, store.WaitForOneCommit)
	require.True(t, writes[0].IsStored)
	shares.TakeNewIDs()
}

func TestSweepYieldsToASlowCatalog(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.stop()
		writeShares(t, f.Store, classifyBatchSize, firstOpenEpoch)
		startTimes := make(chan time.Time, 2)
		f.script.Store(&script{state: catalog.ShareLive, whileInTransit: func() {
			startTimes <- time.Now()
			time.Sleep(500 * time.Millisecond)
		}})
		f.restartCollector()
		first, second := <-startTimes, <-startTimes
		require.Equal(f, 5500*time.Millisecond+sweepPause, second.Sub(first))
	})
}

func TestSweepClassifiesNewSharesAndAQuotaOfOldOnes(t *testing.T) {
	const oldCount, newCount, quota = 1 << 16, 100, 30_000
	runFixture(t, func(f *fixture) {
		f.stop()
		writeShares(t, f.Store, oldCount-1, 1)
		writeShares(t, f.Store, newCount, firstOpenEpoch)
		require.NoError(f, f.Store.Checkpoint())
		f.Collector = NewCollector(f.Options)
		f.sweep.quota = quota
		runSweep := func() (askedCount int) {
			f.asked.Clear()
			f.sweep.dueAt = time.Time{}
			for f.runStep(f.Context()); f.sweep.nextBatch != nil; f.runStep(f.Context()) {
				time.Sleep(sweepPause)
			}
			for range f.asked.Range {
				askedCount++
			}
			return askedCount
		}
		require.Equal(f, oldCount+newCount, runSweep(), "first sweep")
		for _, expectedCount := range []int{quota, quota, oldCount - 2*quota, quota} {
			require.Equal(f, expectedCount+newCount, runSweep())
		}

		// Only memory holds a share that a sweep has found moved away, so a restart must find it by another.
		f.script.Store(&script{state: catalog.ShareMovedAway})
		f.deadLog.trimCount++
		require.Equal(f, oldCount+newCount, runSweep(), "after a gap in the dead log")
		for range 2 {
			require.Equal(f, oldCount+newCount, runSweep(), "with a retained share")
		}
	})
}

// Twice as many shares as the queue holds wait for a successor, and one of them is deleted meanwhile.
func TestRetainedSharesBeyondQueueCapacityBlockNoPurge(t *testing.T) {
	if testing.Short() {
		t.Skip("takes a minute under the race detector")
	}
	const capacity = 48 * classifyBatchSize
	for name, isSuccessorSilent := range map[string]bool{"empty successor": false, "silent successor": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runFixture(t, func(f *fixture) {
				waitForBarrier := func(id BarrierID) {
					for startTime := time.Now(); f.CheckBarrier(id) != nil; time.Sleep(10 * time.Millisecond) {
						require.Less(f, time.Since(startTime), 20*time.Minute, "the purge is blocked")
					}
				}
				f.stop()
				writeShares(f.T, f.Store, 2*capacity, 1)
				moved := script{state: catalog.ShareMovedAway, areOthersMoved: true, isSuccessorSilent: isSuccessorSilent}
				require.NoError(f, f.Store.VisitShares(func(share store.Listing) bool {
					if share.ID != shareID {
						moved.deadLog = append(moved.deadLog, catalog.Statement{ID: share.ID, State: catalog.ShareMovedAway})
					}
					return true
				}))
				moved.deadLog = append(moved.deadLog, movedAway)
				f.script.Store(&moved)
				f.queue.capacity = capacity
				f.restartCollector()
				waitForBarrier(BarrierID{1})
				require.EqualValues(f, 2*capacity+1, f.Store.GetUsage().ShareCount)

				deleted := moved
				deleted.state = catalog.ShareAbsent
				f.script.Store(&deleted)
				waitForBarrier(BarrierID{2})
				f.requireState(quarantined)

				f.applyScript(script{state: catalog.ShareAbsent, areOthersMoved: true, deadLog: moved.deadLog, verified: []uint8{0}}, 5*time.Minute)
				require.Zero(f, f.Store.GetUsage().ShareCount)
			})
		})
	}
}
