package throttle

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/bubble"
	"github.com/tinmoor/coset/internal/topology"
)

// shareHost puts throttle on one host with all other servers, on which repair has coreCount cores.
func shareHost(throttle *Throttle, coreCount float64, readProcessTime func() time.Duration) {
	throttle.options.ReadProcessTime = readProcessTime
	throttle.isHostShared = true
	throttle.cores = newCoreAccount(throttle.requesters[machineResource])
	throttle.cores.selector.isSharing = throttle.isInSameZone
	throttle.queues[machineResource].policy = &corePolicy{minCoreCount: coreCount}
}

// On a host without free cores, each message to or from the arbiter waits for a core.
func TestSlowRequestsToTheArbiterDoNotLimitTheCPUTime(t *testing.T) {
	const coreCount, workerCount, duration = 0.5, 64, 10 * time.Second
	bubble.Test(t, func(t *testing.T) {
		var processNanoseconds atomic.Int64
		throttles := startThrottles(t, 50*time.Millisecond)
		for _, throttle := range throttles {
			shareHost(throttle, coreCount, func() time.Duration { return time.Duration(processNanoseconds.Load()) })
		}
		sender := throttles[topology.ServerID{}]
		require.NotEqual(t, sender.self.Server, sender.cores.selector.selectArbiter())
		ctx, cancel := context.WithCancel(t.Context())
		core := make(chan struct{}, 1)
		start := time.Now()
		var workers sync.WaitGroup
		for range workerCount {
			workers.Go(func() {
				for ctx.Err() == nil {
					sender.ObserveClientRequest()
					permit, err := sender.AdmitWork(ctx, Work{Kind: Compute, JobStart: start})
					if err != nil {
						return
					}
					core <- struct{}{}
					time.Sleep(time.Millisecond)
					processNanoseconds.Add(int64(time.Millisecond))
					<-core
					permit.Finish(nil)
				}
			})
		}
		// The first period has the handshake, and the first grant, which precedes any measured round trip.
		time.Sleep(duration)
		initialNanoseconds := processNanoseconds.Load()
		time.Sleep(duration)
		usedNanoseconds := processNanoseconds.Load() - initialNanoseconds
		cancel()
		workers.Wait()
		// One cpuQuantum per round trip is 0.04 cores.
		assert.InEpsilon(t, coreCount, float64(usedNanoseconds)/float64(duration), 0.15)
	})
}

func TestCallsPayForTheirReceiversInAdvance(t *testing.T) {
	const coreCount, cpuTime, stepCount = 2, 100 * time.Millisecond, 50
	bubble.Test(t, func(t *testing.T) {
		throttle := newLoneThrottle(t, Options{})
		shareHost(throttle, coreCount, func() time.Duration { return 0 })
		work := Work{Kind: Calls, CPUTime: cpuTime}
		permit, err := throttle.AdmitWork(t.Context(), work)
		require.NoError(t, err)
		require.Zero(t, permit.Duration, "without clients")
		permit.Finish(nil)

		start := time.Now()
		for range stepCount {
			throttle.ObserveClientRequest()
			permit, err := throttle.AdmitWork(t.Context(), work)
			require.NoError(t, err)
			require.Positive(t, permit.Duration)
			require.LessOrEqual(t, permit.Duration, cpuTime)
			permit.Finish(nil)
		}
		require.InEpsilon(t, stepCount*cpuTime/coreCount, time.Since(start), 0.05)
	})
}

func TestCoreArbiterServesRelease050(t *testing.T) {
	// That release asks for the number of its waiting steps, and grants 1.
	granted, _ := (&corePolicy{minCoreCount: 1}).tryGrant(time.Unix(0, 0), "", 1000)
	require.Equal(t, int(cpuQuantum), granted.ByteCount)
	require.Equal(t, cpuQuantum, convertGrantSize(1))
}
