//go:build !linux

package throttle

import "time"

// ReadProcessTime returns 0, so that only links and disks limit repair.
func ReadProcessTime() time.Duration { return 0 }

func readIdleTime() time.Duration { return 0 }
