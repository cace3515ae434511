package store

import (
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// punchHole frees a range of file, which then reads as zeros, and reports whether the file system did so.
func punchHole(file vfs.File, offset, length int64) bool {
	return file.Fd() != vfs.InvalidFd && unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length) == nil
}

// countHoleBytes returns the part of a file's length that takes no space.
func countHoleBytes(info fs.FileInfo) int64 {
	status, isOnDisk := info.Sys().(*syscall.Stat_t)
	if !isOnDisk {
		return 0
	}
	return max(0, status.Size-status.Blocks*unix.S_BLKSIZE)
}
