package backlog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// recordRequests passes requestCount requests to meter, one each interval, and returns the decision on a permit that has waited as long.
func recordRequests(meter *Meter, requestCount int, interval, waitTime time.Duration) Permit {
	for range requestCount {
		meter.recordRequest(waitTime, refusalLimit)
		time.Sleep(interval)
	}
	return meter.newPermit(meter.recordRequest(waitTime, busyLimit))
}

func TestMeterDeniesPermitsOnlyBehindABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := NewMeter()
		require.Equal(t, Permit{IsGranted: true}, recordRequests(meter, 1000, 10*time.Microsecond, busyLimit.duration/2), "many requests with a short wait")
		time.Sleep(time.Minute)
		require.Equal(t, Permit{IsGranted: true}, recordRequests(meter, 100, 100*time.Millisecond, time.Second), "few requests with a long wait")
		require.Equal(t, Permit{IsBusy: true, IsBurst: true}, recordRequests(meter, 100, time.Millisecond, busyLimit.duration))
		require.Equal(t, Permit{IsBusy: true}, recordRequests(meter, 1000, time.Millisecond, busyLimit.duration))
		require.Equal(t, Permit{IsGranted: true, IsBusy: true}, recordRequests(meter, 0, 0, 0))
		time.Sleep(busyDuration)
		require.False(t, meter.IsBusy())
	})
}
