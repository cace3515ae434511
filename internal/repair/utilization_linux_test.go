package repair

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCPUTicksCoverTheSelectedCPUs(t *testing.T) {
	const text = "cpu  1 2 3 1004 5 6 7 8 9 10\ncpu0 0 0 0 1000 0 0 0 0 0 0\ncpu1 1 2 3 4 5 6 7 8 9 10\nintr 1 2 3\n"
	var cpus unix.CPUSet
	cpus.Set(1)
	busyTicks, totalTicks := sumCPUTicks(text, &cpus)
	require.Equal(t, []int64{32, 36}, []int64{busyTicks, totalTicks})
}

func TestUtilizationFollowsTheCPUAffinity(t *testing.T) {
	// The thread ends with the test, because it stays locked.
	runtime.LockOSThread()
	var allowed, selected unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for cpu := 0; selected.Count() == 0; cpu++ {
		if allowed.IsSet(cpu) {
			selected.Set(cpu)
		}
	}
	require.NoError(t, unix.SchedSetaffinity(0, &selected))
	readUtilization := NewUtilizationReader()
	readUtilization()
	for start := time.Now(); time.Since(start) < 300*time.Millisecond; {
		unix.Getpid()
	}
	require.Greater(t, readUtilization(), saturationUtilization)
}
