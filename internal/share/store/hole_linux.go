package store

import (
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// punchHole frees a range of file, which then reads as zeros, and reports whether the file system did so.
func punchHole(file vfs.File, offset, length int64) bool {
	return file.Fd() != vfs.InvalidFd &&
		unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length) == nil
}

// getAllocatedSize returns the space that a file takes, which excludes its holes.
func getAllocatedSize(info fs.FileInfo) int64 {
	status, isOnDisk := info.Sys().(*syscall.Stat_t)
	if !isOnDisk {
		return info.Size()
	}
	return status.Blocks * unix.S_BLKSIZE
}
