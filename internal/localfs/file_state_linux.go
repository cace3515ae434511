package localfs

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// DefaultQuietPeriod is how long a file whose writers cannot be detected must stay unmodified before it counts as finished.
const DefaultQuietPeriod = 15 * time.Minute

// The types of file systems that package unix does not name.
const (
	lustreMagic = 0x0bd00bd0
	gpfsMagic   = 0x47504653
	beegfsMagic = 0x19830326
)

var (
	// delegatingFileSystems also refuse a lease that their server has not delegated.
	delegatingFileSystems = []uint32{unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC}
	// networkFileSystems can have writers on other machines.
	networkFileSystems = append([]uint32{unix.CEPH_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC, lustreMagic, gpfsMagic, beegfsMagic}, delegatingFileSystems...)
	// unreliableTimeFileSystems derive the change time from the modification time, or keep it after a write to a shared mapping.
	unreliableTimeFileSystems = []uint32{unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.RAMFS_MAGIC}
)

// mayBeOnFileSystem also returns true if the type of the file system is unknown.
func mayBeOnFileSystem(file *os.File, types []uint32) bool {
	var fileSystem unix.Statfs_t
	return unix.Fstatfs(int(file.Fd()), &fileSystem) != nil || slices.Contains(types, uint32(fileSystem.Type))
}

// detectWriter takes a read lease, which Linux refuses for a file that is open for writing, and also for another user's file.
func detectWriter(file *os.File) writerState {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	}
	switch {
	case err == nil && !mayBeOnFileSystem(file, networkFileSystems):
		return writerAbsent
	case errors.Is(err, unix.EAGAIN) && !mayBeOnFileSystem(file, delegatingFileSystems):
		return writerPresent
	}
	return writerUnknown
}

// hasReliableChangeTime reports whether every change of the contents of file by a later writer gives it a new change time.
func hasReliableChangeTime(file *os.File) bool {
	return !mayBeOnFileSystem(file, unreliableTimeFileSystems)
}

// hasNewChangeTime ignores a file with several hard links, since the download of each replaced link changes the time of the others.
func hasNewChangeTime(previous, current os.FileInfo) bool {
	status := previous.Sys().(*syscall.Stat_t)
	return status.Nlink == 1 && status.Ctim != current.Sys().(*syscall.Stat_t).Ctim
}
