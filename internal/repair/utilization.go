package repair

import (
	"fmt"
	"os"
	"runtime"
)

// NewUtilizationReader returns a function for Budget.ReadUtilization. Time in which a CPU waits for a disk counts as busy.
// Without Linux's /proc/uptime the function returns 0. It is not safe for concurrent use.
func NewUtilizationReader() func() float64 {
	var lastUptime, lastIdleSeconds float64
	return func() float64 {
		var uptime, idleSeconds float64
		text, _ := os.ReadFile("/proc/uptime") // Sscan fails on an empty text.
		if _, err := fmt.Sscan(string(text), &uptime, &idleSeconds); err != nil || uptime <= lastUptime {
			return 0
		}
		utilization := 1 - (idleSeconds-lastIdleSeconds)/(uptime-lastUptime)/float64(runtime.NumCPU())
		lastUptime, lastIdleSeconds = uptime, idleSeconds
		return utilization
	}
}
