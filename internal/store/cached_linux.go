package store

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readCachedFile is readCached for a file in directory, if the kernel has cached its name too.
func readCachedFile(directory vfs.File, name string, destination []byte, offset int64) bool {
	const resolveCached = 0x20 // RESOLVE_CACHED, since Linux 5.12
	path, err := unix.BytePtrFromString(name)
	if err != nil || directory.Fd() == vfs.InvalidFd {
		return false
	}
	how := unix.OpenHow{Flags: unix.O_RDONLY | unix.O_CLOEXEC, Resolve: resolveCached}
	descriptor, _, errno := unix.RawSyscall6(unix.SYS_OPENAT2, directory.Fd(), uintptr(unsafe.Pointer(path)), uintptr(unsafe.Pointer(&how)), unix.SizeofOpenHow, 0, 0)
	if errno != 0 {
		return false
	}
	defer unix.RawSyscall(unix.SYS_CLOSE, descriptor, 0, 0) //nolint:errcheck // The file was only read.
	return readCached(descriptor, destination, offset)
}

// readCached fills destination, which is not empty, if that needs no disk access. Since it never waits, it
// uses a raw system call, which does not wake the runtime's monitor thread.
func readCached(descriptor uintptr, destination []byte, offset int64) bool {
	if descriptor == vfs.InvalidFd {
		return false
	}
	if len(destination) >= minMappedReadSize && isInMemory(descriptor) {
		return readMapped(descriptor, destination, offset)
	}
	vector := unix.Iovec{Base: &destination[0]}
	vector.SetLen(len(destination))
	read := func(flags uintptr) (uintptr, unix.Errno) {
		// A 64-bit kernel ignores the high half of the offset.
		size, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, descriptor, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), uintptr(offset>>32), flags)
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
