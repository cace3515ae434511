//go:build !linux

package throttle

// NewMachine returns nil, so that only links and disks limit repair.
func NewMachine() Machine { return nil }
