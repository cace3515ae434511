package bootclock

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxSuspendedDuration is the largest sample so far. A sample is too small by the delay between its two system calls.
var maxSuspendedDuration atomic.Int64

// getSuspendedDuration returns CLOCK_BOOTTIME minus CLOCK_MONOTONIC, in whole milliseconds. It never decreases.
func getSuspendedDuration() time.Duration {
	boot := ReadKernelClock(unix.CLOCK_BOOTTIME)
	monotonic := ReadKernelClock(unix.CLOCK_MONOTONIC)
	sample := int64((boot - monotonic).Truncate(time.Millisecond))
	for {
		if previous := maxSuspendedDuration.Load(); sample <= previous || maxSuspendedDuration.CompareAndSwap(previous, sample) {
			return time.Duration(max(sample, previous))
		}
	}
}

// ReadKernelClock returns the value of the clock with clockID, or 0 if there is none. Unlike unix.ClockGettime, it does not
// wake the runtime's monitor thread, which would then poll for as long as the process is busy.
func ReadKernelClock(clockID uintptr) time.Duration {
	var value unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, clockID, uintptr(unsafe.Pointer(&value)), 0)
	return time.Duration(value.Nano())
}
