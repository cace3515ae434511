package window

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/congestion"
)

// The initial window fills a link of 50 Mbit/s. The servers answer in any order, so a zone's first sample may be the last of the burst.
func TestStartupDoesNotTakeTheQueueForDistance(t *testing.T) {
	const (
		callCount    = 16
		callSize     = initialLimit / callCount
		roundTrip    = 22 * time.Millisecond
		transferTime = 2600 * time.Microsecond
	)
	for seed := range uint64(500) {
		l, random, startTime := newLink(), rand.New(rand.NewPCG(seed, 0)), time.Date(2027, 1, 1, 0, 0, 1, 0, time.UTC)
		for index := range 4 * callCount {
			// After the first burst, each answer releases one call.
			delay, deliveredCount := callCount*transferTime, callCount
			if index < callCount {
				delay, deliveredCount = roundTrip+time.Duration(index)*transferTime, index+1
			}
			now := startTime.Add(roundTrip + time.Duration(index)*transferTime)
			l.controller.MarkLimited()
			l.recordCall(now, measurement{
				Sample:     congestion.Sample{StartTime: now.Add(-delay), Delay: delay, Load: initialLimit},
				firstIndex: 15 * random.IntN(5), deliveredBytes: int64(deliveredCount * callSize), wasQueued: true,
			})
			require.Less(t, l.controller.GetLimit(), 2.0*initialLimit, "seed %d, call %d", seed, index)
		}
	}
}
