//go:build unix && clockjump

package main

import "time"

// setClockOffset uses a variable that the campaign's build overlay adds to package time.
func setClockOffset(offset time.Duration) { time.WallOffsetSeconds.Store(int64(offset / time.Second)) }
