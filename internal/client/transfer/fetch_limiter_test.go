package transfer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

func TestFetchLimiterNeedsRefusalAndDelayedMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewFetchLimiter()
		var releases []func()
		for range 100 {
			release, err := limiter.Acquire(t.Context(), 0)
			require.NoError(t, err)
			releases = append(releases, release)
		}
		for range 100 {
			limiter.RecordRefusal(wait.GetMonotonicTime())
			for _, queueDelay := range []time.Duration{time.Second, 0, 0, 0} {
				limiter.RecordCompletion(wait.GetMonotonicTime(), queueDelay)
			}
		}
		require.False(t, limiter.IsLimited(), "a quarter of the fetches are delayed")
		for range 100 {
			limiter.RecordCompletion(wait.GetMonotonicTime(), time.Second)
		}
		require.NoError(t, limiter.CheckCapacity(), "no refusal since most fetches are delayed")

		startTime := wait.GetMonotonicTime()
		time.Sleep(time.Millisecond)
		limiter.RecordRefusal(startTime)
		limiter.RecordRefusal(startTime)
		require.InDelta(t, 50, limiter.limit, 0, "fetches from before a decrease cause no further one")
		require.ErrorIs(t, limiter.CheckCapacity(), errcode.ErrOverloaded)
		_, err := limiter.Acquire(t.Context(), time.Millisecond)
		require.ErrorIs(t, err, errcode.ErrOverloaded)

		for _, release := range releases {
			release()
		}
		require.NoError(t, limiter.CheckCapacity())
		time.Sleep(overloadExpiry + time.Millisecond)
		require.False(t, limiter.IsLimited())
		require.Zero(t, limiter.fetchCount)
	})
}
