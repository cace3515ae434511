package disk

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// startWriteback is file.SyncTo on every file system. Pebble's own makes a full fdatasync on all but ext4.
func startWriteback(file vfs.File, length int64) (isFullSync bool, err error) {
	if file.Fd() == vfs.InvalidFd {
		return file.SyncTo(length)
	}
	err = unix.SyncFileRange(int(file.Fd()), 0, length, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) {
		return false, nil // A sandbox may refuse the call, which only shortens the final sync.
	}
	return false, err
}
