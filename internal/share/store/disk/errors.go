package disk

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"
)

// IsSpaceError reports whether the file system returned err for lack of space or quota.
func IsSpaceError(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// isDeviceError reports whether err is a fault of the disk or its file system. File systems differ in their error
// numbers, so it lists the errors that are not: those of a name, of the process's limits and of space.
func isDeviceError(err error) bool {
	others := []error{fs.ErrNotExist, fs.ErrExist, fs.ErrClosed, io.EOF, io.ErrUnexpectedEOF, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}
	return err != nil && !IsSpaceError(err) && !slices.ContainsFunc(others, func(other error) bool { return errors.Is(err, other) })
}
