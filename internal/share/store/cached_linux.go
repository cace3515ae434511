package store

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readCached fills destination, which is not empty, if that needs no disk access. Since it never waits, it
// uses a raw system call, which does not wake the runtime's monitor thread.
func readCached(descriptor uintptr, destination []byte, offset int64) bool {
	if descriptor == vfs.InvalidFd {
		return false
	}
	vector := unix.Iovec{Base: &destination[0]}
	vector.SetLen(len(destination))
	read := func(flags uintptr) (uintptr, unix.Errno) {
		// A 64-bit kernel ignores the high half of the offset.
		size, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, descriptor, uintptr(unsafe.Pointer(&vector)), 1,
			uintptr(offset), uintptr(offset>>32), flags)
		return size, errno
	}
	size, errno := read(unix.RWF_NOWAIT)
	if errno == unix.EOPNOTSUPP && isInMemory(descriptor) {
		size, errno = read(0)
	}
	return errno == 0 && int(size) == len(destination)
}

// isInMemory reports whether a file is on tmpfs. Only such files have seals.
func isInMemory(descriptor uintptr) bool {
	_, _, errno := unix.RawSyscall(unix.SYS_FCNTL, descriptor, unix.F_GET_SEALS, 0)
	return errno == 0
}
