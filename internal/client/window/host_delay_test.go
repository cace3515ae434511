package window

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/congestion"
)

// runOnBusyHost returns the window after 20 s on an unlimited link, if 99% of the calls wait 20 to 100 ms for cores.
func runOnBusyHost(timerLateness time.Duration) int64 {
	const roundTrip = 20 * time.Millisecond
	l, random, now := newLink(), rand.New(rand.NewPCG(1, 1)), time.Unix(1001, 0)
	for range 2000 {
		now = now.Add(hostProbeInterval)
		delay, load := roundTrip, l.controller.GetLimitAt(now)
		if random.IntN(100) > 0 {
			delay += time.Duration(20+random.IntN(80)) * time.Millisecond
		}
		l.recordLateness(timerLateness)
		l.controller.MarkLimited()
		l.recordCall(now, measurement{Sample: congestion.Sample{StartTime: now.Add(-delay), Delay: delay, Load: load}, deliveredBytes: int64(load), wasQueued: true})
	}
	return int64(l.controller.GetLimit())
}

func TestWaitForCoresDoesNotCloseTheWindow(t *testing.T) {
	require.Greater(t, runOnBusyHost(15*time.Millisecond), int64(64<<20))
	require.Less(t, runOnBusyHost(timerResolution), int64(1<<20), "on an idle host the same delay is a queue")
}
