//go:build modelbuild

package instrument

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tinmoor/coset/test/benchmark/harddisk"
)

// openFile is a descriptor of a file or directory under the data directory.
type openFile struct {
	*harddisk.File
	path          string
	isSynchronous bool
}

// openFiles maps a descriptor, as an int32, to its *openFile.
var openFiles sync.Map

// unmodelledCalls would reach the disk without the model. The values are the positions of their descriptors.
var unmodelledCalls = map[uintptr][]int{
	unix.SYS_MMAP: {4}, unix.SYS_SENDFILE: {0, 1}, unix.SYS_SPLICE: {0, 2}, unix.SYS_COPY_FILE_RANGE: {0, 2},
	unix.SYS_DUP: {0}, unix.SYS_DUP3: {0}, unix.SYS_OPENAT2: nil, unix.SYS_IO_SETUP: nil, unix.SYS_IO_URING_SETUP: nil,
}

func init() {
	if err := StartModels(os.Args); err != nil {
		panic(err)
	}
	if disk == nil {
		return
	}
	syscall.BeforeClose = func(descriptor uintptr) { openFiles.Delete(int32(descriptor)) }
	for _, trap := range []uintptr{
		unix.SYS_READ, unix.SYS_READV, unix.SYS_PREAD64, unix.SYS_PREADV, unix.SYS_PREADV2, unix.SYS_GETDENTS64,
		unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_PWRITE64, unix.SYS_PWRITEV, unix.SYS_PWRITEV2,
		unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_SYNCFS, unix.SYS_SYNC_FILE_RANGE,
		unix.SYS_READAHEAD, unix.SYS_FADVISE64, unix.SYS_FALLOCATE, unix.SYS_FTRUNCATE, unix.SYS_FCNTL,
	} {
		syscall.Hooks[trap].After = observeFileCall
	}
	syscall.Hooks[unix.SYS_PREADV2].IgnoredFlags = unix.RWF_NOWAIT
	for _, trap := range []uintptr{
		unix.SYS_OPENAT, unix.SYS_NEWFSTATAT, unix.SYS_STATX,
		unix.SYS_MKDIRAT, unix.SYS_UNLINKAT, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_LINKAT,
	} {
		syscall.Hooks[trap] = syscall.Hook{After: observePathCall, HasPath: true}
	}
	for trap := range unmodelledCalls {
		syscall.Hooks[trap].After = rejectCall
	}
}

func findFile(descriptor uintptr) *openFile {
	value, _ := openFiles.Load(int32(descriptor))
	file, _ := value.(*openFile)
	return file
}

func rejectCall(call syscall.Call) syscall.Errno {
	positions := unmodelledCalls[call.Trap]
	isOnDisk := positions == nil
	for _, position := range positions {
		isOnDisk = isOnDisk || findFile(call.Arguments[position]) != nil
	}
	if isOnDisk {
		panic(fmt.Sprintf("the disk model lacks system call %d; add it to test/benchmark/instrument", call.Trap))
	}
	return 0
}

func observePathCall(call syscall.Call) syscall.Errno {
	path := unix.BytePtrToString(call.Path)
	if directory := findFile(call.Arguments[0]); directory != nil && !filepath.IsAbs(path) {
		path = filepath.Join(directory.path, path)
	}
	if path, _ = filepath.Abs(path); !strings.HasPrefix(path+"/", settings.DataDirectory+"/") {
		return 0
	}
	switch call.Trap {
	case unix.SYS_OPENAT:
		observeOpen(int(call.Result), path, call.Arguments[2])
	case unix.SYS_NEWFSTATAT, unix.SYS_STATX:
		disk.LookUpPath(path, false)
	default:
		disk.LookUpPath(path, call.Trap == unix.SYS_MKDIRAT)
		disk.ChangeMetadata()
	}
	return 0
}

func observeOpen(descriptor int, path string, flags uintptr) {
	var status unix.Stat_t
	if err := unix.Fstat(descriptor, &status); err != nil {
		panic(err)
	}
	isNew := flags&(unix.O_CREAT|unix.O_TRUNC) != 0 && status.Size == 0
	disk.LookUpPath(path, isNew)
	file := disk.OpenFile(status.Ino, status.Size, flags&unix.O_DIRECT != 0)
	if isNew {
		file.Truncate(0)
	}
	openFiles.Store(int32(descriptor), &openFile{file, path, flags&unix.O_DSYNC != 0})
}

func observeFileCall(call syscall.Call) syscall.Errno {
	file := findFile(call.Arguments[0])
	if file == nil {
		return 0
	}
	getArgument := func(position int) int64 { return int64(call.Arguments[position]) }
	switch call.Trap {
	case unix.SYS_READ, unix.SYS_READV, unix.SYS_PREAD64, unix.SYS_PREADV, unix.SYS_PREADV2:
		switch offset, length, flags := getTransfer(call); {
		case length == 0:
		case flags&unix.RWF_NOWAIT == 0:
			file.Read(offset, length)
		case !file.TryRead(offset, length):
			return unix.EAGAIN
		}
	case unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_PWRITE64, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		if offset, length, flags := getTransfer(call); length > 0 {
			if file.Write(offset, length); file.isSynchronous || flags&(unix.RWF_DSYNC|unix.RWF_SYNC) != 0 {
				file.Sync()
			}
		}
	case unix.SYS_GETDENTS64:
		if call.Result > 0 {
			file.Read(0, int64(call.Result))
		}
	case unix.SYS_FSYNC, unix.SYS_FDATASYNC:
		file.Sync()
	case unix.SYS_SYNCFS:
		disk.Sync()
	case unix.SYS_SYNC_FILE_RANGE:
		file.syncRange(getArgument(1), getArgument(2), getArgument(3))
	case unix.SYS_READAHEAD:
		file.Prefetch(getArgument(1), getArgument(2))
	case unix.SYS_FADVISE64:
		file.applyAdvice(getArgument(1), getArgument(2), getArgument(3))
	case unix.SYS_FALLOCATE:
		if getArgument(1)&(unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_ZERO_RANGE) != 0 {
			file.PunchHole(getArgument(2), getArgument(3))
		}
		disk.ChangeMetadata()
	case unix.SYS_FTRUNCATE:
		file.Truncate(getArgument(1))
	case unix.SYS_FCNTL:
		if command := getArgument(1); command == unix.F_DUPFD || command == unix.F_DUPFD_CLOEXEC {
			openFiles.Store(int32(call.Result), file)
		}
	}
	return 0
}

// getTransfer returns the range that a read or write has transferred, and its RWF flags.
func getTransfer(call syscall.Call) (offset, length int64, flags uintptr) {
	offset, length = int64(call.Arguments[3]), int64(call.Result)
	switch call.Trap {
	case unix.SYS_READ, unix.SYS_READV, unix.SYS_WRITE, unix.SYS_WRITEV:
		offset = -1
	case unix.SYS_PREADV2, unix.SYS_PWRITEV2:
		flags = call.Arguments[5]
	}
	if offset == -1 {
		end, _ := unix.Seek(int(call.Arguments[0]), 0, io.SeekCurrent) // The descriptor is that of a regular file.
		offset = end - length
	}
	return offset, length, flags
}

func (f *openFile) syncRange(offset, length, flags int64) {
	if flags&unix.SYNC_FILE_RANGE_WAIT_BEFORE != 0 {
		f.WaitForWriteback()
	}
	if flags&unix.SYNC_FILE_RANGE_WRITE != 0 {
		f.StartWriteback(offset, length)
	}
	if flags&unix.SYNC_FILE_RANGE_WAIT_AFTER != 0 {
		f.WaitForWriteback()
	}
}

func (f *openFile) applyAdvice(offset, length, advice int64) {
	switch advice {
	case unix.FADV_NORMAL:
		f.SetReadahead(harddisk.DefaultReadaheadBytes)
	case unix.FADV_SEQUENTIAL:
		f.SetReadahead(2 * harddisk.DefaultReadaheadBytes)
	case unix.FADV_RANDOM:
		f.SetReadahead(0)
	case unix.FADV_WILLNEED:
		f.Prefetch(offset, length)
	case unix.FADV_DONTNEED:
		f.Evict(offset, length)
	}
}
