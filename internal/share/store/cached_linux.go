package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readCached fills destination, which is not empty, if it is in the page cache. RWF_NOWAIT can still block on the file
// system's locks and metadata, so this must not be a raw system call, which would stall the garbage collector.
func readCached(descriptor uintptr, destination []byte, offset int64) bool {
	if descriptor == vfs.InvalidFd {
		return false
	}
	size, err := unix.Preadv2(int(descriptor), [][]byte{destination}, offset, unix.RWF_NOWAIT)
	if errors.Is(err, unix.EOPNOTSUPP) && isInMemory(descriptor) {
		size, err = unix.Pread(int(descriptor), destination, offset)
	}
	return err == nil && size == len(destination)
}

// isInMemory reports whether a file is on tmpfs. Only such files have seals.
func isInMemory(descriptor uintptr) bool {
	_, err := unix.FcntlInt(descriptor, unix.F_GET_SEALS, 0)
	return err == nil
}
