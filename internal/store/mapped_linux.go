package store

import (
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// minMappedReadSize is the size from which a mapping costs less than the page activations that it avoids.
const minMappedReadSize = 64 << 10

// readMapped is readCached for a file on tmpfs. There, the first read(2) of each 4 KiB page moves it to the
// kernel's active list, under a lock that all readers share. A sequential mapping leaves the pages in place;
// see journal/large-files.md.
func readMapped(descriptor uintptr, destination []byte, offset int64) (isRead bool) {
	pageOffset := int(offset % int64(os.Getpagesize()))
	mapping, err := unix.Mmap(int(descriptor), offset-int64(pageOffset), pageOffset+len(destination), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return false
	}
	defer unix.Munmap(mapping) //nolint:errcheck // The range was just mapped.
	_ = unix.Madvise(mapping, unix.MADV_SEQUENTIAL)
	// The pages beyond the end of a truncated file fault.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { isRead = recover() == nil }()
	copy(destination, mapping[pageOffset:])
	return true
}
