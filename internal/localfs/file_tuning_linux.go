package localfs

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// pipeSize is the largest pipe that Linux grants an unprivileged process by default.
	pipeSize = 1 << 20

	accessListAttribute = "system.posix_acl_access"
	maxAttributeSize    = 64 << 10
)

// EnlargePipe lets stream, if it is a pipe, move data with a sixteenth of the context switches.
func EnlargePipe(stream any) {
	if file, isFile := stream.(*os.File); isFile {
		if connection, err := file.SyscallConn(); err == nil {
			_ = connection.Control(func(descriptor uintptr) { _, _ = unix.FcntlInt(descriptor, unix.F_SETPIPE_SZ, pipeSize) })
		}
	}
}

// preallocateFile halves the cost of writing size bytes on ext4. A failure is left for the writes to report.
func preallocateFile(file *os.File, size int64) {
	_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, size)
}

// startWriteback starts to write the file's dirty pages, and does not wait. A failure is left for Sync to report.
func startWriteback(file *os.File) {
	_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
}

// copyAccessList gives file the POSIX access control list of the file at previousPath.
func copyAccessList(file *os.File, previousPath string) error {
	accessList := make([]byte, maxAttributeSize)
	size, err := unix.Getxattr(previousPath, accessListAttribute, accessList)
	if errors.Is(err, unix.ENODATA) || errors.Is(err, errors.ErrUnsupported) {
		// The directory's default list may have given file one.
		_ = unix.Fremovexattr(int(file.Fd()), accessListAttribute)
		return nil
	} else if err != nil {
		return &os.PathError{Op: "getxattr", Path: previousPath, Err: err}
	}
	return unix.Fsetxattr(int(file.Fd()), accessListAttribute, accessList[:size], 0)
}

func setExtendedAttribute(file *os.File, name, value string) error {
	return unix.Fsetxattr(int(file.Fd()), name, []byte(value), 0)
}

// getExtendedAttribute reads a short value.
func getExtendedAttribute(file *os.File, name string) (string, error) {
	value := make([]byte, 256)
	size, err := unix.Fgetxattr(int(file.Fd()), name, value)
	return string(value[:max(0, size)]), err
}
