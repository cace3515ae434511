package mount

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tinmoor/coset"
)

var errorNumbers = map[error]syscall.Errno{
	coset.ErrNotFound:     syscall.ENOENT,
	coset.ErrPermission:   syscall.EACCES,
	coset.ErrWriteOnce:    syscall.EPERM,
	coset.ErrLocked:       syscall.EPERM,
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
	errReplaced  = refusal{syscall.ESTALE, "the file was replaced or deleted while it was open for writing"}
	errKilled    = refusal{syscall.EIO, "a signal killed the writing program, so its writes since the last fsync are not stored"}
	errNotStored = refusal{syscall.EIO, "the last write of this file was not stored, so its contents are outdated; overwrite or delete it"}
	errWriteOnce = refusal{syscall.EPERM, "the key exists and the bucket is write-once; use another name"}
	errLongName  = refusal{syscall.ENAMETOOLONG, fmt.Sprintf("a name has at most %d bytes, and a key %d", unix.NAME_MAX, coset.MaxKeyLength)}
	errRemoved   = refusal{syscall.ESTALE, "another client has removed the directory"}
	errReopened  = refusal{syscall.ESTALE, "the descriptor's file has changed, or is open in another mode; open it by its name"}
	errExists    = refusal{syscall.EEXIST, "the key exists"}
	errNotEmpty  = refusal{syscall.ENOTEMPTY, "the directory has a key, a file that is being written, or contents under its own key"}
)

// reportError logs err, unless it is nil, and returns its error number.
func (s *fileSystem) reportError(operation, key string, err error) fuse.Status {
	if err == nil {
		return fuse.OK
	}
	s.Logger.Warn(operation+" failed", "key", key, "error", err)
	return fuse.Status(getErrorNumber(err))
}

func getErrorNumber(err error) syscall.Errno {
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

// recordLoss takes the failure of a write that no program may have seen, as when a shell closes last. stored, which may be nil, is
// the version that the write should have replaced. It cannot be opened from now on.
func (s *fileSystem) recordLoss(key string, stored *coset.ObjectInfo) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lossCount++
	s.lastLostKey = key
	if stored != nil {
		s.outdatedVersions[key] = *stored
	}
}

// checkUpToDate refuses a version that a lost write should have replaced.
func (s *fileSystem) checkUpToDate(info coset.ObjectInfo) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if outdated, exists := s.outdatedVersions[info.Key]; exists && outdated.IsSameWrite(info) {
		return errNotStored
	}
	return nil
}
