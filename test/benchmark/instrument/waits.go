package instrument

import (
	"runtime"
	"strings"
)

const productPrefix = "github.com/tinmoor/coset/"

// waitingPackages block on behalf of their callers, so a goroutine is attributed to the first function outside them.
var waitingPackages = []string{
	"test/benchmark/", "internal/wait.", "internal/transport", "internal/devcluster/", "internal/buffer.", "internal/pebblefs.",
	// The callers of these name the limit: admitLink, admitMachine, or admitStep for the cores of a shared host.
	"internal/repair/throttle.(*queue", "internal/repair/throttle.(*requester).acquire",
}

// CountGoroutines serves the function CountGoroutines.
func (Control) CountGoroutines(_ struct{}, counts *map[string]int) error {
	records := make([]runtime.StackRecord, 2*runtime.NumGoroutine())
	recordCount, isComplete := runtime.GoroutineProfile(records)
	if !isComplete {
		return nil
	}
	stackCounts := map[runtime.StackRecord]int{}
	for _, record := range records[:recordCount] {
		stackCounts[record]++
	}
	for record, count := range stackCounts {
		if site := findSite(record.Stack()); site != "" {
			(*counts)[site] += count
		}
	}
	return nil
}

// CountGoroutines returns the number of goroutines in each of the product's functions, for the process that runs with configPath.
// The suffix " (disk)" marks those that wait for the modelled disk.
func CountGoroutines(configPath string) (counts map[string]int, err error) {
	err = callServer(configPath, "Control.CountGoroutines", struct{}{}, &counts)
	return counts, err
}

func findSite(stack []uintptr) string {
	suffix := ""
	for frames, hasMore := runtime.CallersFrames(stack), true; hasMore; {
		var frame runtime.Frame
		frame, hasMore = frames.Next()
		name, isProduct := strings.CutPrefix(frame.Function, productPrefix)
		if strings.HasPrefix(name, "test/benchmark/harddisk.") {
			suffix = " (disk)"
		}
		for _, prefix := range waitingPackages {
			isProduct = isProduct && !strings.HasPrefix(name, prefix)
		}
		if isProduct {
			return strings.TrimPrefix(name, "internal/") + suffix
		}
	}
	return ""
}
