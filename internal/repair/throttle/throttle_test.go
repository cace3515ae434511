package throttle

import (
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/bubble"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// newLoneThrottle returns the throttle of a server that has no map, and so arbitrates for itself.
func newLoneThrottle(t *testing.T, options Options) *Throttle {
	options.Credentials = identitytest.NewCluster(t, identitytest.NewConfig(5)).NewServerCredentials(topology.ServerID{})
	options.Server = transport.NewServer(transport.ServerOptions{Credentials: options.Credentials})
	t.Cleanup(options.Server.Close)
	options.GetMap = func() *topology.Map { return nil }
	return New(t.Context(), options)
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
		waiting, _ := throttle.GetStepTimes()
		require.InEpsilon(t, 125*time.Second, waiting["setting"], 0.02)
		require.Zero(t, waiting["link"])
	})
}

func TestReleaseOfALateProbeHasNoValueAbove32Bits(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		throttle := newLoneThrottle(t, Options{})
		lease := &heldLease{throttle: throttle, arbiter: throttle.self.Server, userCount: 1, probeStart: time.Now()}
		time.Sleep(time.Minute)
		lease.removeUser(func() { lease.release.RoundTrip = time.Minute })
		require.Equal(t, probeTimeout, lease.release.RoundTrip)
		require.Greater(t, lease.release.ProbeAge, lease.release.RoundTrip)
		require.Less(t, lease.release.ProbeAge, time.Duration(math.MaxUint32))
	})
}

func TestQueueOrdersByStartAndLevel(t *testing.T) {
	var steps queue[int]
	for index, priority := range []Priority{
		{RiskLevel: 1, StartNanoseconds: int64(2 * levelLead)}, {RiskLevel: 1, StartNanoseconds: int64(2*levelLead + 1)},
		{RiskLevel: 2, StartNanoseconds: int64(2*levelLead + 2)}, {StartNanoseconds: -1},
	} {
		steps.add(GetOrderTime(Work{Priority: priority}), index)
	}
	for _, expected := range []int{3, 2, 0, 1} {
		require.Equal(t, expected, steps.getFirst().byteCount)
		steps.finishFirst(0)
	}
}

func TestSharedHostLimitsTheCPUTime(t *testing.T) {
	const coreCount = 0.2
	for name, test := range map[string]struct {
		urgencyLevel     int
		isWithoutClients bool
		expected         float64
	}{
		"with clients":    {expected: coreCount},
		"urgent":          {urgencyLevel: 1, expected: urgentCoreFactor * coreCount},
		"without clients": {isWithoutClients: true, expected: 1},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				var processTime time.Duration
				throttle := newLoneThrottle(t, Options{ReadProcessTime: func() time.Duration { return processTime }})
				throttle.isHostShared, throttle.cores = true, newCoreAccount(throttle.requesters[machineResource])
				throttle.queues[machineResource].policy = &corePolicy{minCoreCount: coreCount}
				start := time.Now()
				for range 30_000 {
					if !test.isWithoutClients {
						throttle.ObserveClientRequest()
					}
					permit, err := throttle.AdmitWork(t.Context(), Work{Priority: Priority{UrgencyLevel: test.urgencyLevel}})
					require.NoError(t, err)
					time.Sleep(time.Millisecond)
					processTime += time.Millisecond
					permit.Finish(nil)
				}
				require.InEpsilon(t, test.expected, float64(processTime)/float64(time.Since(start)), 0.1)
			})
		})
	}
}

func TestRepairTakesTheIdleCoresOfASharedHost(t *testing.T) {
	// A costFactor above 1 stands for work that no step pays for, such as that of the kernel's network stack.
	for _, costFactor := range []float64{0.5, 1, 3} {
		now, idleTime := time.Unix(0, 0), 8*time.Minute
		cores := &corePolicy{minCoreCount: 0.25, hostCoreCount: 8, readIdleTime: func() time.Duration { return idleTime }, sampledAt: now.Add(-time.Minute)}
		measureRepairCores := func(clientCoreCount float64, duration time.Duration) float64 {
			var repairTime, backlog time.Duration
			for end := now.Add(duration); now.Before(end); now = now.Add(time.Millisecond) {
				for granted, _ := cores.tryGrant(now, "", 1); granted.ByteCount > 0; granted, _ = cores.tryGrant(now, "", 1) {
					cost := convertSeconds(costFactor * cpuQuantum.Seconds())
					repairTime, backlog = repairTime+cost, backlog+cost
				}
				freeTime := convertSeconds((8 - clientCoreCount) / 1000)
				idleTime, backlog = idleTime+max(0, freeTime-backlog), max(0, backlog-freeTime)
			}
			return repairTime.Seconds() / duration.Seconds()
		}
		var startupCoreCounts []float64
		for range 20 {
			startupCoreCounts = append(startupCoreCounts, measureRepairCores(0, idleSampleInterval))
		}
		require.Greater(t, startupCoreCounts[0], 1.9*costFactor, "at the start, cost factor %v", costFactor)
		require.Less(t, slices.Max(startupCoreCounts), 6.5, "cost factor %v", costFactor)
		require.Greater(t, startupCoreCounts[19], 5.5, "after 2 s, cost factor %v", costFactor)
		for clientCoreCount, expected := range map[float64]float64{0: 6, 4: 2, 8: 0.25 * costFactor} {
			measureRepairCores(clientCoreCount, 5*time.Second)
			require.InEpsilon(t, expected, measureRepairCores(clientCoreCount, time.Second), 0.1, "cost factor %v, clients on %v cores", costFactor, clientCoreCount)
		}
	}
}

func TestCoreCounts(t *testing.T) {
	config, hostCoreCount := identitytest.NewConfig(5), float64(runtime.NumCPU())/8
	require.Equal(t, max(2, hostCoreCount), newCorePolicy(config, 75, 0).minCoreCount, "one host has the cluster's 2 cores")
	require.Equal(t, max(0.4, hostCoreCount), newCorePolicy(config, 15, 0).minCoreCount)
	require.Equal(t, 37.5, newCorePolicy(config, 75, 0.5).minCoreCount)
}

// The group can be removed while the step waits for the machine's window.
func TestLinkToARemovedGroupIsRefused(t *testing.T) {
	_, err := newLoneThrottle(t, Options{}).admitLink(t.Context(), Work{Kind: Send, Peer: topology.ServerID{Group: 9}}, 1, new(Permit))
	require.ErrorContains(t, err, "has been removed")
}
