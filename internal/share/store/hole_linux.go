package store

import (
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// punchHole frees a range of the log's file, which then reads as zeros, and reports whether the file system did so.
func (l *logFile) punchHole(file vfs.File, hole extent) bool {
	if file.Fd() == vfs.InvalidFd {
		return false
	}
	l.holeMutex.Lock()
	defer l.holeMutex.Unlock()
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, hole.start, hole.end-hole.start) == nil
}

// getAllocatedSize returns the space that a file takes, which excludes its holes.
func getAllocatedSize(info fs.FileInfo) int64 {
	status, isOnDisk := info.Sys().(*syscall.Stat_t)
	if !isOnDisk {
		return info.Size()
	}
	return status.Blocks * unix.S_BLKSIZE
}
