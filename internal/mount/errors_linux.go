package mount

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/tinmoor/coset"
)

var errorNumbers = map[error]syscall.Errno{
	coset.ErrNotFound:     syscall.ENOENT,
	coset.ErrPermission:   syscall.EACCES,
	coset.ErrWriteOnce:    syscall.EPERM,
	coset.ErrInvalid:      syscall.EINVAL,
	coset.ErrPrecondition: syscall.ESTALE,
	coset.ErrQuota:        syscall.EDQUOT,
	coset.ErrNoSpace:      syscall.ENOSPC,
}

// refusal is an operation that the file system does not support.
type refusal struct {
	number syscall.Errno
	reason string
}

func (r refusal) Error() string { return fmt.Sprintf("%s (%v)", r.reason, r.number) }

var (
	errUploading = refusal{syscall.EBUSY, "the file is being written; close it first"}
	errKilled    = refusal{syscall.EIO, "a signal killed the writing program, so its writes since the last fsync or close are not stored"}
)

// reportError logs err, unless it is nil, and returns its error number.
func (s *fileSystem) reportError(operation, key string, err error) syscall.Errno {
	if err == nil {
		return 0
	}
	s.Logger.Warn(operation+" failed", "key", key, "error", err)
	if refused, isRefusal := errors.AsType[refusal](err); isRefusal {
		return refused.number
	}
	for category, number := range errorNumbers {
		if errors.Is(err, category) {
			return number
		}
	}
	return syscall.EIO
}
