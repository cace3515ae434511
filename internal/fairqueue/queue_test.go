package fairqueue

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
)

const (
	holdTime = 10 * time.Millisecond
	maxWait  = time.Second
)

// runRequest returns the time until the admission or the refusal.
func runRequest(ctx context.Context, q *Queue, caller string) (time.Duration, error) {
	startTime := time.Now()
	release, err := q.Acquire(ctx, caller, maxWait)
	waitTime := time.Since(startTime)
	if err == nil {
		time.Sleep(holdTime)
		release()
	}
	return waitTime, err
}

func TestOverloadByOneCallerKeepsTheGoodputAndDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 6000 // 3 times what 2 slots serve in 10 s
		q := New("the test", "requests", 2)
		var requests sync.WaitGroup
		var admittedCount, lateRefusalCount atomic.Int64
		for index := range requestCount {
			time.Sleep(10 * time.Second / requestCount)
			requests.Go(func() {
				if index%100 == 0 {
					waitTime, err := runRequest(t.Context(), q, "light")
					assert.NoError(t, err)
					assert.LessOrEqual(t, waitTime, 2*holdTime)
				} else if waitTime, err := runRequest(t.Context(), q, "heavy"); err == nil {
					admittedCount.Add(1)
				} else if assert.ErrorIs(t, err, errcode.ErrOverloaded); waitTime > 0 {
					lateRefusalCount.Add(1)
				}
			})
		}
		requests.Wait()
		assert.Greater(t, admittedCount.Load(), int64(requestCount/3))
		assert.Less(t, lateRefusalCount.Load(), int64(requestCount/20))
		assert.Zero(t, q.heldCount)
		assert.Empty(t, q.callers)
	})
}

func TestFullQueueEvictsFromTheCallerWithTheMostWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewBounded("the test", "requests", 1, 4)
		release, err := q.Acquire(t.Context(), "first", maxWait)
		require.NoError(t, err)
		callers := []string{"light", "heavy", "heavy", "heavy", "heavy", "second", "light", "third", "fourth"}
		isAdmitted := make([]bool, len(callers))
		var requests sync.WaitGroup
		for index, caller := range callers {
			requests.Go(func() {
				waitTime, err := runRequest(t.Context(), q, caller)
				if isAdmitted[index] = err == nil; err != nil {
					assert.ErrorIs(t, err, errcode.ErrOverloaded)
					assert.Zero(t, waitTime)
				}
			})
			synctest.Wait()
		}
		release()
		requests.Wait()
		require.Equal(t, []bool{true, true, false, false, false, true, false, true, false}, isAdmitted)
		require.Empty(t, q.callers)
	})
}

func TestCancelledWaiterTakesNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New("the test", "requests", 1)
		release, err := q.Acquire(t.Context(), "first", maxWait)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), holdTime)
		defer cancel()
		waitTime, err := runRequest(ctx, q, "second")
		require.ErrorIs(t, err, errcode.ErrOverloaded)
		require.Equal(t, holdTime, waitTime)
		release()
		_, err = runRequest(ctx, q, "second")
		require.NoError(t, err, "a free slot needs no wait")
	})
}
