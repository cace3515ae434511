//go:build unix && !clockjump

package main

import "time"

func setClockOffset(offset time.Duration) {
	if offset != 0 {
		panic("this binary was built without the clockjump tag")
	}
}
