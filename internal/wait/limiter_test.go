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
		requireAdmissionAt := func(expected time.Duration, cost float64) {
			t.Helper()
			require.NoError(t, limiter.Admit(t.Context(), cost, getRate))
			require.Equal(t, expected, time.Since(start))
		}
		requireAdmissionAt(0, 16)
		requireAdmissionAt(2*time.Second, 8)
		time.Sleep(8 * time.Second)
		requireAdmissionAt(10*time.Second, 8)
		requireAdmissionAt(11*time.Second, 1e6)

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, limiter.Admit(ctx, 0, getRate), context.DeadlineExceeded)
		requireAdmissionAt(time.Minute, 0)
	})
}
