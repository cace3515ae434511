// Package bootclock measures time across a suspension of the machine, during which Go's monotonic clock stands still.
package bootclock

import "time"

// Now returns time.Now plus the duration of all suspensions since the boot. Compare the result only with other results of Now.
func Now() time.Time {
	suspendedDuration := getSuspendedDuration()
	return time.Now().Add(suspendedDuration)
}
