package disk

import (
	"errors"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// ReadCached fills destination, which is not empty, if it is in the page cache. RWF_NOWAIT can still block on the file
// system's locks and metadata, so this must not be a raw system call, which would stall the garbage collector.
func ReadCached(descriptor uintptr, destination []byte, offset int64) bool {
	if descriptor == vfs.InvalidFd {
		return false
	}
	size, err := unix.Preadv2(int(descriptor), [][]byte{destination}, offset, unix.RWF_NOWAIT)
	if errors.Is(err, unix.EOPNOTSUPP) && isInMemory(descriptor) {
		size, err = unix.Pread(int(descriptor), destination, offset)
	}
	return err == nil && size == len(destination)
}

// IsUncached reports whether the byte at offset is certain to be absent from the page cache, and then starts to read its page.
func IsUncached(descriptor uintptr, offset int64) bool {
	if descriptor == vfs.InvalidFd {
		return false
	}
	_, err := unix.Preadv2(int(descriptor), [][]byte{make([]byte, 1)}, offset, unix.RWF_NOWAIT)
	return errors.Is(err, unix.EAGAIN)
}

// isInMemory reports whether a file is on tmpfs. Only such files have seals.
func isInMemory(descriptor uintptr) bool {
	_, err := unix.FcntlInt(descriptor, unix.F_GET_SEALS, 0)
	return err == nil
}

// PunchHole frees a range of a file, which then reads as zeros, and reports whether the file system did so.
func PunchHole(descriptor uintptr, offset, length int64) bool {
	return descriptor != vfs.InvalidFd && unix.Fallocate(int(descriptor), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length) == nil
}

// GetAllocatedSize returns the space that a file takes, which excludes its holes.
func GetAllocatedSize(info fs.FileInfo) int64 {
	status, isOnDisk := info.Sys().(*syscall.Stat_t)
	if !isOnDisk {
		return info.Size()
	}
	return status.Blocks * unix.S_BLKSIZE
}

// EvictCached drops the clean pages of a file from the page cache, so that the next reads come from the disk.
func EvictCached(descriptor uintptr) {
	if descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED) // It fails only for a descriptor that is no regular file.
	}
}

// DisableReadahead makes the kernel read only the requested pages of an open file.
func DisableReadahead(descriptor uintptr) {
	if descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_RANDOM) // As in EvictCached.
	}
}
