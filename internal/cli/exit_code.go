package cli

import (
	"context"
	"errors"
	"io/fs"

	"github.com/tinmoor/coset/internal/errcode"
)

// The exit codes of every command.
const (
	exitSuccess    = 0
	exitFailure    = 1
	exitUsage      = 2
	exitNotFound   = 3
	exitRefused    = 4
	exitPermission = 5
)

// getExitCode maps the error of a command to its exit code. The error's
// errcode.Code decides; only an error without one is classified by its cause.
func getExitCode(err error) int {
	switch errcode.GetCode(err) {
	case errcode.Invalid, errcode.Config:
		return exitUsage
	case errcode.NotFound, errcode.BucketNotFound, errcode.UploadNotFound:
		return exitNotFound
	case errcode.Permission, errcode.WriteOnce:
		return exitPermission
	case errcode.NoSpace, errcode.VersionExpired:
		return exitRefused
	}
	switch {
	case errcode.IsRetryable(err), errors.Is(err, context.DeadlineExceeded):
		return exitRefused
	case errors.Is(err, fs.ErrNotExist):
		return exitNotFound
	case errors.Is(err, fs.ErrPermission):
		return exitPermission
	}
	return exitFailure
}
