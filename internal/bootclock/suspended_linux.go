package bootclock

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxSuspendedDuration is the largest sample so far. A sample is too small by the delay between its two system calls.
var maxSuspendedDuration atomic.Int64

// getSuspendedDuration returns CLOCK_BOOTTIME minus CLOCK_MONOTONIC, in whole milliseconds. It never decreases.
func getSuspendedDuration() time.Duration {
	var boot, monotonic unix.Timespec
	// Both clocks exist in every kernel that Go supports.
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &boot)
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic)
	sample := int64(time.Duration(boot.Nano() - monotonic.Nano()).Truncate(time.Millisecond))
	for {
		if previous := maxSuspendedDuration.Load(); sample <= previous || maxSuspendedDuration.CompareAndSwap(previous, sample) {
			return time.Duration(max(sample, previous))
		}
	}
}
