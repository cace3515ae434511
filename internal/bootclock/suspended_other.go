//go:build !linux

package bootclock

import "time"

// getSuspendedDuration returns 0, because only Linux runs production servers.
func getSuspendedDuration() time.Duration { return 0 }
