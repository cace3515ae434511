package memory

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/client/window"
	"github.com/tinmoor/coset/internal/clustertest/bubble"
)

const testBytesPerRow, testRowCount = 1000, 10

// newContendedBudget has room for 7 full batches of testRowCount rows, and reserves them.
func newContendedBudget(t *testing.T) *Budget {
	b := &Budget{window: window.New(nil), limitBytes: 8 * testRowCount * testBytesPerRow}
	b.transferCount.Store(1)
	require.Zero(t, b.WaitForFullBatch(t.Context(), testRowCount, testBytesPerRow), "the equal part is enough")
	b.transferCount.Store(100)
	for range maxFullBatchEighths {
		require.Equal(t, testRowCount, b.WaitForFullBatch(t.Context(), testRowCount, testBytesPerRow))
	}
	return b
}

func TestFullBatchesAreGrantedInOrder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b, granted := newContendedBudget(t), make(chan int, 3)
		for waiter := range cap(granted) {
			go func() {
				if b.WaitForFullBatch(t.Context(), testRowCount, testBytesPerRow) == testRowCount {
					granted <- waiter
				}
			}()
			synctest.Wait()
		}
		for waiter := range cap(granted) {
			require.Empty(t, granted)
			b.Release(testRowCount * testBytesPerRow)
			synctest.Wait()
			require.Equal(t, waiter, <-granted)
		}
		require.EqualValues(t, maxFullBatchEighths*testRowCount*testBytesPerRow, b.peakBytes.Load())
	})
}

// One caller that serves many transfers in turn holds all full batches while it waits for the next.
func TestStalledCallersCostOneTimeoutPerBackoff(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b, startTime := newContendedBudget(t), time.Now()
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		require.Zero(t, b.WaitForFullBatch(cancelled, testRowCount, testBytesPerRow))
		for range 100 {
			require.Zero(t, b.WaitForFullBatch(t.Context(), testRowCount, testBytesPerRow))
		}
		require.Equal(t, fullBatchTimeout, time.Since(startTime))
		b.Release(maxFullBatchEighths * testRowCount * testBytesPerRow)
		require.Zero(t, b.usedBytes.Load())
		time.Sleep(fullBatchBackoff)
		require.Equal(t, testRowCount, b.WaitForFullBatch(t.Context(), testRowCount, testBytesPerRow))
	})
}

func TestWaitContinuesOnlyWhileTheServersSetThePace(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b, startTime := newContendedBudget(t), time.Now()
		b.CountReadBytes(b.limitBytes/2, 0)
		require.Zero(t, b.WaitForFullBatch(t.Context(), testRowCount, testBytesPerRow))
		require.Equal(t, maxFullBatchWait, time.Since(startTime))
		b.CountReadBytes(0, b.limitBytes/3)
		for range 2 {
			require.Zero(t, b.WaitForFullBatch(t.Context(), testRowCount, testBytesPerRow))
		}
		require.Equal(t, maxFullBatchWait+fullBatchTimeout, time.Since(startTime))
	})
}
