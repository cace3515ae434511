package diskqueue

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

const serviceTime = 10 * time.Millisecond

// testDisk serves its operations in the order of their arrival.
type testDisk struct {
	*Queue
	head wait.Mutex
}

func newTestDisk() *testDisk {
	return &testDisk{Queue: New(func() time.Duration { return serviceTime })}
}

func (d *testDisk) runOperation() {
	d.head.Lock()
	defer d.head.Unlock()
	time.Sleep(serviceTime)
}

type readCounts struct {
	mutex                      sync.Mutex
	servedCount, refusedCount  int
	maxLatency, maxRefusalTime time.Duration
}

// sendReads sends a read of lab at each interval, for duration.
func (d *testDisk) sendReads(t *testing.T, lab string, interval, duration time.Duration) *readCounts {
	var reads sync.WaitGroup
	counts := new(readCounts)
	for range duration / interval {
		reads.Go(func() {
			start := time.Now()
			release, err := d.Admit(t.Context(), lab, InteractiveRead, nil)
			if err == nil {
				d.runOperation()
				release()
			}
			counts.mutex.Lock()
			defer counts.mutex.Unlock()
			if err == nil {
				counts.servedCount, counts.maxLatency = counts.servedCount+1, max(counts.maxLatency, time.Since(start))
				return
			}
			assert.ErrorIs(t, err, errcode.ErrOverloaded)
			counts.refusedCount, counts.maxRefusalTime = counts.refusedCount+1, max(counts.maxRefusalTime, time.Since(start))
		})
		time.Sleep(interval)
	}
	reads.Wait()
	return counts
}

func TestOverloadSparesOtherLabsTheVotersLogAndRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newTestDisk()
		var tasks sync.WaitGroup
		tasks.Go(func() { disk.sendReads(t, "busy", serviceTime/2, 20*time.Second) })
		time.Sleep(4 * time.Second)

		busy := disk.sendReads(t, "busy", serviceTime+time.Millisecond, 2*time.Second)
		require.Positive(t, busy.servedCount)
		require.Positive(t, busy.refusedCount)
		require.LessOrEqual(t, busy.maxLatency, maxSelectedWait+(minSlotCount+1)*serviceTime)
		require.LessOrEqual(t, busy.maxRefusalTime, maxSelectedWait)
		require.Zero(t, disk.sendReads(t, "quiet", 5*serviceTime, 2*time.Second).refusedCount)

		start := time.Now()
		disk.runOperation()
		require.LessOrEqual(t, time.Since(start), (minSlotCount+1)*serviceTime, "the wait of an operation outside the queue")

		start = time.Now()
		disk.Yield()
		disk.Yield()
		require.Equal(t, 2*maxYieldDuration, time.Since(start))

		tasks.Wait()
		require.False(t, disk.IsCongested())
		require.Equal(t, serviceTime, disk.sendReads(t, "busy", 2*serviceTime, time.Second).maxLatency)
	})
}

// Each read needs 8 of 16 disks and has its own lab, so neither the turns nor a client's limit help.
func TestOverloadedDisksRefuseTheSameReads(t *testing.T) {
	require.Greater(t, measureOverloadGoodput(t), 0.85, "without ranks a fifth of the capacity, and without the threshold three quarters")
}

// measureOverloadGoodput offers twice the capacity of some disks, and returns the fraction of it that completes reads.
func measureOverloadGoodput(t *testing.T) (goodput float64) {
	synctest.Test(t, func(t *testing.T) {
		const diskCount, readDiskCount, duration = 16, 8, 8 * time.Second
		var disks []*testDisk
		for range diskCount {
			disks = append(disks, newTestDisk())
		}
		var reads sync.WaitGroup
		var completeCount atomic.Int64
		random, capacity := rand.New(rand.NewPCG(1, 1)), int(duration/serviceTime)*diskCount/readDiskCount
		for index := range 2 * capacity {
			lab, servedCount := fmt.Sprint("lab", index), new(atomic.Int64)
			for _, diskIndex := range random.Perm(diskCount)[:readDiskCount] {
				reads.Go(func() {
					if release, err := disks[diskIndex].Admit(t.Context(), lab, InteractiveRead, nil); err == nil {
						disks[diskIndex].runOperation()
						if release(); servedCount.Add(1) == readDiskCount {
							completeCount.Add(1)
						}
					}
				})
			}
			time.Sleep(duration / time.Duration(2*capacity))
		}
		reads.Wait()
		t.Logf("%d reads of a capacity of %d", completeCount.Load(), capacity)
		goodput = float64(completeCount.Load()) / float64(capacity)
	})
	return goodput
}

func TestLabCannotStarveOthersByChoosingItsRanks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ranks ranker
		ranks.getRank("busy", nil)
		for range usageRankBase * freeReadCount {
			ranks.recordResult("busy", true)
		}
		for index := range byte(255) {
			require.GreaterOrEqual(t, ranks.getRank("busy", []byte{index}), 1.0)
			require.Less(t, ranks.getRank("quiet", []byte{index}), 1.0)
		}
		time.Sleep(2 * rankPeriod)
		require.Less(t, ranks.getRank("busy", nil), 1.0)
	})
}

func TestBurstIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, 80, newTestDisk().sendReads(t, "lab", time.Millisecond, 80*time.Millisecond).servedCount)
	})
}

func TestReadWhoseCallerHasGoneIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newTestDisk()
		for range minSlotCount {
			release, err := disk.Admit(t.Context(), "lab", Sync, nil)
			require.NoError(t, err)
			defer release()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		start := time.Now()
		_, err := disk.Admit(ctx, "lab", BulkRead, nil)
		require.Error(t, err)
		require.Equal(t, time.Millisecond, time.Since(start))
		require.False(t, disk.IsCongested())
	})
}

func TestFastDiskGetsMoreSlots(t *testing.T) {
	queue := New(func() time.Duration { return targetBacklog / 100 })
	for range 100 {
		_, err := queue.Admit(t.Context(), "lab", InteractiveRead, nil)
		require.NoError(t, err)
	}
	require.False(t, queue.IsCongested())
}

func TestBackgroundWorkWaitsForClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, start := newTestDisk(), time.Now()
		require.False(t, disk.HasClients())
		time.AfterFunc(serviceTime, disk.Bypass())
		disk.Yield()
		require.Equal(t, serviceTime, time.Since(start))
		require.True(t, disk.HasClients())
		time.Sleep(clientMemory)
		require.False(t, disk.HasClients())
	})
}

func TestTurnsFollowTheirOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newTestDisk()
		release, err := disk.AcquireTurn(t.Context(), 9)
		require.NoError(t, err)
		canceled, cancel := context.WithCancel(t.Context())
		var history atomic.Int64
		var tasks sync.WaitGroup
		for _, order := range []int64{3, 1, 4, 2} {
			tasks.Go(func() {
				ctx := t.Context()
				if order == 2 {
					ctx = canceled
				}
				if release, err := disk.AcquireTurn(ctx, order); err == nil {
					history.Store(10*history.Load() + order)
					release()
					release()
				}
			})
		}
		synctest.Wait()
		cancel()
		synctest.Wait()
		release()
		tasks.Wait()
		require.EqualValues(t, 134, history.Load())
	})
}
