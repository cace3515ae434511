package repair

import (
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// NewUtilizationReader returns a function for Budget.ReadUtilization, which is not safe for concurrent use.
func NewUtilizationReader() func() float64 {
	var lastBusyTicks, lastTotalTicks int64
	return func() float64 {
		// A failure of either call leaves no CPU to count.
		var cpus unix.CPUSet
		_ = unix.SchedGetaffinity(0, &cpus)
		text, _ := os.ReadFile("/proc/stat")
		busyTicks, totalTicks := sumCPUTicks(string(text), &cpus)
		utilization := float64(busyTicks-lastBusyTicks) / float64(max(1, totalTicks-lastTotalTicks))
		lastBusyTicks, lastTotalTicks = busyTicks, totalTicks
		return utilization
	}
}

// sumCPUTicks sums the lines of cpus in the text of /proc/stat. Time in which a CPU waits for a disk counts as busy.
func sumCPUTicks(text string, cpus *unix.CPUSet) (busyTicks, totalTicks int64) {
	// The later columns repeat a part of the user time.
	const idleColumn, columnCount = 3, 8
	for line := range strings.Lines(text) {
		line, isCPU := strings.CutPrefix(line, "cpu")
		if !isCPU {
			break
		}
		number, counters, _ := strings.Cut(line, " ")
		if cpu, err := strconv.Atoi(number); err != nil || !cpus.IsSet(cpu) {
			continue
		}
		fields := strings.Fields(counters)
		for column, field := range fields[:min(len(fields), columnCount)] {
			ticks, _ := strconv.ParseInt(field, 10, 64)
			totalTicks += ticks
			if column != idleColumn {
				busyTicks += ticks
			}
		}
	}
	return busyTicks, totalTicks
}
