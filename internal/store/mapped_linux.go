package store

import (
	"os"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

// minMappedReadSize is the size from which a mapping costs less than the page activations that it avoids.
const minMappedReadSize = 64 << 10

// readMapped is readCached for a file on tmpfs. There, the first read(2) of each 4 KiB page moves it to the
// kernel's active list, under a lock that all readers share. A sequential mapping leaves the pages in place;
// see journal/large-files.md.
func readMapped(descriptor uintptr, destination []byte, offset int64) (isRead bool) {
	pageOffset := uintptr(offset) % uintptr(os.Getpagesize())
	size := pageOffset + uintptr(len(destination))
	address, _, errno := unix.RawSyscall6(unix.SYS_MMAP, 0, size, unix.PROT_READ, unix.MAP_SHARED, descriptor, uintptr(offset)-pageOffset)
	if errno != 0 {
		return false
	}
	defer unix.RawSyscall(unix.SYS_MUNMAP, address, size, 0) //nolint:errcheck // The range was just mapped.
	_, _, _ = unix.RawSyscall(unix.SYS_MADVISE, address, size, unix.MADV_SEQUENTIAL)
	// The pages beyond the end of a truncated file fault.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { isRead = recover() == nil }()
	copy(destination, unsafe.Slice((*byte)(unsafe.Add(nil, address+pageOffset)), len(destination)))
	return true
}
