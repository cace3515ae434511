package cli

import (
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageSize = 2 << 20
	// hugePageExtentSize is the unit of allocation. Each costs one interrupt of every core.
	hugePageExtentSize = 8 << 20
	// hugePageExtentCount is the number of extents that are allocated at once, ahead of the writes.
	// They count toward the resident size of the process meanwhile.
	hugePageExtentCount = 8
)

// hugePageWriter writes a file on tmpfs sequentially, into huge pages that it allocates in parallel.
// A plain write allocates 4 KiB at a time under the file's lock, which takes five times as long as the copy.
type hugePageWriter struct {
	file         *os.File
	size, offset int64
	// The extents before nextOffset are allocated, or have a channel in allocations that is closed once they are.
	nextOffset  int64
	allocations []chan struct{}
	running     sync.WaitGroup
}

// startHugePageWriter takes an empty file that was extended to size bytes.
func startHugePageWriter(file *os.File, size int64) *hugePageWriter {
	w := &hugePageWriter{file: file, size: size}
	w.startAllocations()
	return w
}

func (w *hugePageWriter) startAllocations() {
	for len(w.allocations) < hugePageExtentCount && w.size-w.nextOffset >= hugePageExtentSize {
		offset, done := w.nextOffset, make(chan struct{})
		w.nextOffset, w.allocations = offset+hugePageExtentSize, append(w.allocations, done)
		w.running.Go(func() {
			defer close(done)
			allocateHugePages(int(w.file.Fd()), offset)
		})
	}
}

// Write waits for the extents that data covers, because small pages in them would have to be copied.
func (w *hugePageWriter) Write(data []byte) (int, error) {
	w.offset += int64(len(data))
	for len(w.allocations) > 0 && w.nextOffset-int64(len(w.allocations))*hugePageExtentSize < w.offset {
		<-w.allocations[0]
		w.allocations = w.allocations[1:]
		w.startAllocations()
	}
	return w.file.Write(data)
}

// stop returns once the file is no longer in use.
func (w *hugePageWriter) stop() { w.running.Wait() }

// allocateHugePages backs the extent at offset with huge pages, if the kernel can (since Linux 6.1).
// It changes no byte of the file, so its failures cost only time.
func allocateHugePages(descriptor int, offset int64) {
	// The address must be aligned as the offset is.
	reserved, err := unix.Mmap(-1, 0, hugePageExtentSize+hugePageSize, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return
	}
	defer unix.Munmap(reserved) //nolint:errcheck // The range was just mapped.
	extent := alignToHugePage(reserved)
	if _, err := unix.MmapPtr(descriptor, offset, unsafe.Pointer(&extent[0]), hugePageExtentSize, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_FIXED); err != nil {
		return
	}
	// The kernel collapses only a range that has a page.
	for pageOffset := 0; pageOffset < len(extent); pageOffset += hugePageSize {
		_ = unix.Madvise(extent[pageOffset:][:1], unix.MADV_POPULATE_READ)
	}
	_ = unix.Madvise(extent, unix.MADV_COLLAPSE)
}

// alignToHugePage returns the part of memory that starts at a huge page and is hugePageSize bytes shorter.
func alignToHugePage(memory []byte) []byte {
	return memory[-uintptr(unsafe.Pointer(&memory[0]))%hugePageSize:][:len(memory)-hugePageSize]
}
