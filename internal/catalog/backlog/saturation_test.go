package backlog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBurstIsNoSaturation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := NewMeter()
		sendLateRequests := func(duration time.Duration) {
			for range duration / time.Millisecond {
				time.Sleep(time.Millisecond)
				meter.recordRequest(busyLimit.duration, refusalLimit)
			}
		}
		sendLateRequests(minSaturatedDuration / 2)
		require.True(t, meter.IsBusy())
		require.False(t, meter.IsSaturated())
		sendLateRequests(2 * minSaturatedDuration)
		require.True(t, meter.IsSaturated())
		time.Sleep(busyDuration)
		require.False(t, meter.IsSaturated())
	})
}
