package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLimiterFollowsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter Limiter
		start := time.Now()
		getRate := func() float64 {
			if time.Since(start) >= time.Minute {
				return 0
			}
			return 8
		}
		requireAdmissionAt := func(expected time.Duration, leadingCost, trailingCost float64, minPause time.Duration) {
			t.Helper()
			require.NoError(t, limiter.Admit(t.Context(), leadingCost, trailingCost, minPause, getRate))
			require.Equal(t, expected, time.Since(start))
		}
		requireAdmissionAt(0, 0, 16, 0)
		requireAdmissionAt(0, 0, 0, 2*time.Second)
		requireAdmissionAt(3*time.Second, 8, 0, 0)
		time.Sleep(7 * time.Second)
		requireAdmissionAt(11*time.Second, 8, 1e6, 0)

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, limiter.Admit(ctx, 0, 0, 0, getRate), context.DeadlineExceeded)
		requireAdmissionAt(time.Minute, 0, 0, 0)
	})
}
