package repair

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// measureCPUShare offers unlimited work for 30 seconds, beside client reads of the given latency, and returns the cores
// that the budget admits in the last 10 seconds. A latency of 0 means no client.
func measureCPUShare(t *testing.T, budget *Budget, latency time.Duration) float64 {
	const stepCost = 2e-3
	admittedCost := 0.0
	for start := time.Now(); time.Since(start) < 30*time.Second; time.Sleep(stepCost * 1000 * time.Millisecond / 2) {
		if latency > 0 {
			budget.ObserveClientRequest(true, latency)
		}
		require.NoError(t, budget.admitWork(t.Context(), helperWork, work{cpuSeconds: stepCost}))
		if time.Since(start) > 20*time.Second {
			admittedCost += stepCost
		}
	}
	return admittedCost / 10
}

func TestCPUShareFollowsClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const minShare, usualLatency = 0.02, 100 * time.Microsecond
		utilization := 0.5
		budget := &Budget{MinCPUShare: minShare, ReadUtilization: func() float64 { return utilization }}
		require.InEpsilon(t, minShare, measureCPUShare(t, budget, usualLatency), 0.1, "on a busy machine")
		utilization = 0.9
		require.InEpsilon(t, minShare/2, measureCPUShare(t, budget, usualLatency), 0.1, "on a saturated machine")
		require.InEpsilon(t, minShare, measureCPUShare(t, budget, usualLatency), 0.1, "under lasting saturation")
		time.Sleep(shareResetTimeout + time.Second)
		require.InEpsilon(t, minShare/2, measureCPUShare(t, budget, usualLatency), 0.1, "in a later repair")
		require.Greater(t, measureCPUShare(t, budget, 0), 1.9, "without clients")
		utilization = 0.05
		require.Greater(t, measureCPUShare(t, budget, usualLatency), 0.9, "on an idle machine")
		require.InEpsilon(t, minShare, measureCPUShare(t, budget, 5*time.Millisecond), 0.1, "while reads are slow")
	})
}

func TestSmallClusterGetsOneCoreByDefault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serverCount, latency = 75, 100 * time.Microsecond
		measureClusterCores := func(minShare float64) float64 {
			// Each server has a hundredth of a core, and the machine is saturated.
			return serverCount * measureCPUShare(t, &Budget{
				MinCPUShare: minShare, MachineServerCount: 100 * runtime.NumCPU(), ClusterServerCount: serverCount,
				ReadUtilization: func() float64 { return 1 },
			}, latency)
		}
		require.InEpsilon(t, 1, measureClusterCores(0), 0.1)
		require.InEpsilon(t, serverCount*0.01/2, measureClusterCores(0.01), 0.1, "an explicit share is not raised")
	})
}

func TestByteBudgetsApplyWithoutClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := &Budget{NetworkRate: 4 * MinByteRate, DiskRate: 1}
		for step, expected := range map[work]time.Duration{{networkBytes: MinByteRate}: 2 * time.Second, {diskBytes: MinByteRate}: 8 * time.Second} {
			start := time.Now()
			for range 9 {
				require.NoError(t, budget.admitWork(t.Context(), localWork, step))
			}
			require.Equal(t, expected, time.Since(start))
		}
	})
}
