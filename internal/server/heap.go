package server

import (
	"cmp"
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/repair"
)

// Live data can exceed memory_limit, because the catalog's cache and the connections are not charged to it. The heap then still gets
// minGarbageBytes, and garbagePerScannedByte times what a collection scans, so that collections keep a bounded part of the CPU time.
const minGarbageBytes, garbagePerScannedByte = 64 << 20, 4

// LimitHeap makes the garbage collector keep the whole process within the memory_limit of settings. By default the heap grows to twice
// its live size, although that consists of pooled buffers. LimitHeap does nothing if GOMEMLIMIT is set.
func LimitHeap(settings config.Server) {
	if debug.SetMemoryLimit(-1) == math.MaxInt64 {
		updateHeapLimit(cmp.Or(int64(settings.MemoryLimit), repair.DefaultMemoryLimit))
	}
}

// updateHeapLimit runs again after each collection.
func updateHeapLimit(memoryLimit int64) {
	debug.SetMemoryLimit(max(memoryLimit, readRequiredBytes()))
	// The object is unreachable at once, so the next collection runs its cleanup.
	runtime.AddCleanup(new(*int), updateHeapLimit, memoryLimit)
}

// readRequiredBytes returns the lowest memory limit of the runtime that does not make it collect continuously.
func readRequiredBytes() int64 {
	samples := []metrics.Sample{
		{Name: "/gc/scan/total:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
		{Name: "/memory/classes/metadata/other:bytes"}, {Name: "/memory/classes/other:bytes"},
	}
	metrics.Read(samples)
	byteCount := max(minGarbageBytes, garbagePerScannedByte*samples[0].Value.Uint64())
	for _, sample := range samples[1:] {
		byteCount += sample.Value.Uint64()
	}
	return int64(byteCount)
}
