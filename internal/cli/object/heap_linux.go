package object

import (
	"os"
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tinmoor/coset"
)

const (
	// A transfer of fewer than minPrefaultedTransferSize bytes gains less than the collection below costs.
	minPrefaultedTransferSize = 32 << 20
	maxPrefaultedHeapSize     = 256 << 20

	hugePageSize = 2 << 20
	// prefaultExtentSize is the part of the heap that one goroutine touches.
	prefaultExtentSize = 8 << 20
)

// prefaultHeap leaves the heap with free huge pages for the buffers of a transfer of size bytes. A new process
// otherwise takes a page fault for each 4 KiB of them, and its exit frees as many pages, together a tenth of the
// time for 1 GB. Call it before the transfer starts: threads that fault on one huge page each clear their own.
func prefaultHeap(client *coset.Client, size int64) {
	if size < minPrefaultedTransferSize {
		return
	}
	// The buffers hold the shares and the plaintext, and the sockets' buffers are outside the client's limit.
	heap := alignToHugePage(make([]byte, min(2*size, client.GetMemoryLimit()/8*9, maxPrefaultedHeapSize)+hugePageSize))
	if unix.Madvise(heap, unix.MADV_HUGEPAGE) != nil {
		return
	}
	var running sync.WaitGroup
	for extent := range slices.Chunk(heap, prefaultExtentSize) {
		running.Go(func() {
			for page := range slices.Chunk(extent, os.Getpagesize()) {
				page[0] = 0
			}
		})
	}
	running.Wait()
	runtime.GC()
}

// alignToHugePage returns the part of memory that starts at a huge page and is hugePageSize bytes shorter.
func alignToHugePage(memory []byte) []byte {
	return memory[-uintptr(unsafe.Pointer(&memory[0]))%hugePageSize:][:len(memory)-hugePageSize]
}
