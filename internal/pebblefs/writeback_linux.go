package pebblefs

import "golang.org/x/sys/unix"

// startWriteback starts to write the first length bytes of a file, without waiting. The next fsync reports any error.
func startWriteback(descriptor uintptr, length int64) {
	_ = unix.SyncFileRange(int(descriptor), 0, length, unix.SYNC_FILE_RANGE_WRITE)
}
