package throttle

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ReadProcessTime returns the CPU time that this process has used.
func ReadProcessTime() time.Duration {
	var cpuTime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpuTime) // It fails only for an invalid clock.
	return time.Duration(cpuTime.Nano())
}

// readIdleTime returns the total idle time of the cores on which this process may run, or 0 if /proc/stat is unreadable.
func readIdleTime() time.Duration {
	var allowed unix.CPUSet
	procDirectory, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0
	}
	statistics, _ := procDirectory.Stat() // A failure leaves it without cores.
	var idleSeconds float64
	for index, core := range statistics.CPU {
		if allowed.IsSet(int(index)) {
			idleSeconds += core.Idle + core.Iowait
		}
	}
	return convertSeconds(idleSeconds)
}
