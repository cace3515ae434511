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
	return err != nil && !IsSpaceError(err) && !isLimitError(err) &&
		!matchesAnyError(err, fs.ErrNotExist, fs.ErrExist, fs.ErrClosed, io.EOF, io.ErrUnexpectedEOF)
}

// isMediaError reports whether err says that stored bytes are lost. No other error of the device permits an erasure.
func isMediaError(err error) bool {
	return matchesAnyError(err, syscall.EIO, syscall.EBADMSG, syscall.EILSEQ) || matchesAnyError(err, platformMediaErrors...)
}

// IsAccessError reports whether err comes from the permissions or the limits of the process, and so says nothing about a file's contents.
func IsAccessError(err error) bool { return errors.Is(err, fs.ErrPermission) || isLimitError(err) }

func isLimitError(err error) bool {
	return matchesAnyError(err, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM)
}

func matchesAnyError(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}
