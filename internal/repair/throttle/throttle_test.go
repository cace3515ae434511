package throttle

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/bubble"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// fakeMachine has the CPU time and the wait that a test sets.
type fakeMachine struct{ processTime, coreWait atomic.Int64 }

func (m *fakeMachine) ReadProcessTime() time.Duration { return time.Duration(m.processTime.Load()) }
func (m *fakeMachine) ReadCoreWait() time.Duration    { return time.Duration(m.coreWait.Load()) }

// newLoneThrottle returns the throttle of a server that has no map, and so arbitrates for itself.
func newLoneThrottle(t *testing.T, options Options) *Throttle {
	options.Credentials = identitytest.NewCluster(t, identitytest.NewConfig(5)).NewServerCredentials(topology.ServerID{})
	options.Server = transport.NewServer(transport.ServerOptions{Credentials: options.Credentials})
	t.Cleanup(options.Server.Close)
	options.GetMap = func() *topology.Map { return nil }
	return New(t.Context(), options)
}

const stepDuration = 10 * time.Millisecond

// measureBusyShare runs steps of stepDuration on 4 goroutines for 20 seconds, and returns the mean number that run in the last 10.
// Each step takes as much CPU time. A client reads with readLatency before each, unless that is 0.
func measureBusyShare(throttle *Throttle, work Work, readLatency time.Duration) float64 {
	start := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	var stepCount atomic.Int64
	var workers sync.WaitGroup
	for range 4 {
		workers.Go(func() {
			for {
				if readLatency > 0 {
					throttle.ObserveClientRequest(true, readLatency)
				}
				permit, err := throttle.AdmitWork(ctx, work)
				if err != nil {
					return
				}
				time.Sleep(stepDuration)
				if machine, isFake := throttle.options.Machine.(*fakeMachine); isFake {
					machine.processTime.Add(int64(stepDuration))
				}
				if permit.Finish(nil); time.Since(start) > 10*time.Second {
					stepCount.Add(1)
				}
			}
		})
	}
	workers.Wait()
	return float64(stepCount.Load()) * stepDuration.Seconds() / 10
}

func TestCoresFollowTheWaitForACore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const floor, latency = 0.4, time.Millisecond
		machine := &fakeMachine{}
		throttle := newLoneThrottle(t, Options{Machine: machine})
		throttle.arbiter.cores.policy = newCorePolicy(coreLimits{floor: floor, saturatedFloor: floor / 2, total: 2})
		require.InEpsilon(t, 2, measureBusyShare(throttle, Work{}, latency), 0.2, "on an idle machine")
		machine.coreWait.Store(int64(10 * minTargetWait))
		require.InEpsilon(t, floor, measureBusyShare(throttle, Work{}, latency), 0.1, "on a busy machine")
		require.InEpsilon(t, 4*floor, measureBusyShare(throttle, Work{Priority: Priority{RiskLevel: GetRiskLevel(0)}}, latency), 0.2, "at margin 0")
		require.InEpsilon(t, 2*floor, measureBusyShare(throttle, Work{Priority: Priority{RiskLevel: 1, RetryLevel: 2}}, latency), 0.1, "in a retry")
		machine.coreWait.Store(int64(2 * saturationWait))
		require.InEpsilon(t, floor/2, measureBusyShare(throttle, Work{}, latency), 0.1, "on a saturated machine")
		require.InEpsilon(t, 4, measureBusyShare(throttle, Work{}, 0), 0.01, "without clients")
		throttle.arbiter.measureRoundTrip = func() time.Duration { return 4 * waitDivisor * saturationWait }
		require.InEpsilon(t, 2, measureBusyShare(throttle, Work{}, latency), 0.2, "with distant zones")
	})
}

func TestCoreFloors(t *testing.T) {
	config, self := identitytest.NewConfig(5), topology.ServerID{}
	for _, group := range config.Groups {
		for slot := range group.Addresses {
			group.Addresses[slot] = "host:1"
		}
	}
	require.Equal(t, coreLimits{floor: 4, saturatedFloor: 2, total: 40}, getCoreLimits(config, self, 0, 40))
	require.Equal(t, coreLimits{floor: 1, saturatedFloor: 1, total: 2}, getCoreLimits(config, self, 0, 2))
	require.Equal(t, coreLimits{floor: 37.5, saturatedFloor: 18.75, total: 2}, getCoreLimits(config, self, 0.5, 2))
}

func TestDiskYieldsToSlowReads(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const usualLatency = 5 * time.Millisecond
		throttle, work := newLoneThrottle(t, Options{}), Work{Kind: Disk, ByteCount: 1}
		require.InEpsilon(t, 1, measureBusyShare(throttle, work, usualLatency), 0.05, "while reads take their usual time")
		require.InEpsilon(t, diskFloor, measureBusyShare(throttle, work, 3*usualLatency), 0.05, "while reads are slow")
		work.Priority.RiskLevel = GetRiskLevel(1)
		require.InEpsilon(t, 2*diskFloor, measureBusyShare(throttle, work, 3*usualLatency), 0.05, "at margin 1")
		require.InEpsilon(t, 4, measureBusyShare(throttle, work, 0), 0.01, "without clients")
	})
}

func TestOperatorLimitsApplyWithoutClients(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		throttle := newLoneThrottle(t, Options{NetworkRate: 4 * MinByteRate, DiskRate: 1})
		for kind, expectedRate := range map[Kind]float64{Send: 4 * MinByteRate, Disk: MinByteRate} {
			start, byteCount := time.Now(), 0
			for byteCount < 100*MinByteRate {
				permit, err := throttle.AdmitWork(t.Context(), Work{Kind: kind, ByteCount: MinByteRate})
				require.NoError(t, err)
				permit.Finish(nil)
				byteCount += permit.ByteCount
			}
			require.InEpsilon(t, expectedRate, float64(byteCount)/time.Since(start).Seconds(), 0.02)
		}
	})
}

func TestQueueOrdersByStartAndLevel(t *testing.T) {
	var steps queue[int]
	for index, priority := range []Priority{
		{RiskLevel: 1, StartNanoseconds: int64(2 * levelLead)}, {RiskLevel: 1, StartNanoseconds: int64(2*levelLead + 1)},
		{RiskLevel: 2, StartNanoseconds: int64(2*levelLead + 2)}, {StartNanoseconds: -1},
	} {
		steps.add(getPrecedence(Work{Priority: priority}), index)
	}
	for _, expected := range []int{3, 2, 0, 1} {
		require.Equal(t, expected, steps.getFirst().amount)
		steps.finishFirst(0)
	}
}
