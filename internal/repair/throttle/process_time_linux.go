package throttle

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadProcessTime returns the CPU time that this process has used.
func ReadProcessTime() time.Duration {
	var cpuTime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpuTime) // It fails only for an invalid clock.
	return time.Duration(cpuTime.Nano())
}
