//go:build unix

package localfs

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// copyOwner gives file the group of previous, and its owner if the caller may.
func copyOwner(file *os.File, previous os.FileInfo) error {
	owner := previous.Sys().(*syscall.Stat_t)
	if file.Chown(int(owner.Uid), int(owner.Gid)) == nil {
		return nil
	}
	return file.Chown(-1, int(owner.Gid))
}

// tryLockFile locks file until it is closed. It returns false only if another open file holds the lock.
// NFS grants only a shared lock if accessMode is os.O_RDONLY.
func tryLockFile(file *os.File, accessMode int) bool {
	operation := unix.LOCK_EX
	if accessMode == os.O_RDONLY {
		operation = unix.LOCK_SH
	}
	return !errors.Is(unix.Flock(int(file.Fd()), operation|unix.LOCK_NB), unix.EWOULDBLOCK)
}

// getChangeState returns the change time of file, which no program can set, and a stamp of that time and the inode number.
func getChangeState(file *os.File) (stamp string, changedAt time.Time) {
	var status unix.Stat_t
	if unix.Fstat(int(file.Fd()), &status) != nil {
		return "", time.Time{}
	}
	return fmt.Sprintf("%d:%d", status.Ino, status.Ctim.Nano()), time.Unix(status.Ctim.Unix())
}

func getInode(info os.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

func duplicateDescriptor(descriptor int, path string) (*os.File, error) {
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "dup", Path: path, Err: err}
	}
	return os.NewFile(uintptr(duplicate), path), nil
}
