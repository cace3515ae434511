package base

import (
	"context"
	"errors"
	"io/fs"

	"github.com/tinmoor/coset/internal/errcode"
)

// The exit codes of every command.
const (
	ExitSuccess    = 0
	ExitFailure    = 1
	ExitUsage      = 2
	ExitNotFound   = 3
	ExitRefused    = 4
	ExitPermission = 5
)

// GetExitCode maps the error of a command to its exit code. The error's
// errcode.Code decides; only an error without one is classified by its cause.
func GetExitCode(err error) int {
	switch errcode.GetCode(err) {
	case errcode.Invalid, errcode.Config:
		return ExitUsage
	case errcode.NotFound, errcode.BucketNotFound, errcode.UploadNotFound:
		return ExitNotFound
	case errcode.Permission, errcode.WriteOnce, errcode.Locked:
		return ExitPermission
	case errcode.NoSpace, errcode.VersionExpired:
		return ExitRefused
	}
	switch {
	case errcode.IsRetryable(err), errors.Is(err, context.DeadlineExceeded):
		return ExitRefused
	case errors.Is(err, fs.ErrNotExist):
		return ExitNotFound
	case errors.Is(err, fs.ErrPermission):
		return ExitPermission
	}
	return ExitFailure
}
