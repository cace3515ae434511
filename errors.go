package coset

import "github.com/tinmoor/coset/internal/errcode"

// The categories of error, for errors.Is. An error matches one category, except where a pair is stated below.
// A cancelled or expired context gives the context's error, which ErrOutcomeUnknown may accompany.
var (
	// ErrNotFound means that the key does not exist.
	ErrNotFound = errcode.ErrNotFound
	// ErrBucketNotFound means that the bucket does not exist.
	ErrBucketNotFound = errcode.ErrBucketNotFound
	// ErrUploadNotFound means that the multipart upload does not exist, or has been aborted.
	ErrUploadNotFound = errcode.ErrUploadNotFound
	// ErrUnavailable means that too few servers answered within the timeout, and a retry may succeed. Nothing was changed,
	// except by a Purge that returns its record too.
	ErrUnavailable = errcode.ErrUnavailable
	// ErrVersionExpired means that the retention of a superseded version or part has ended. Open the key again.
	// Such an error also matches ErrUnavailable.
	ErrVersionExpired = errcode.ErrVersionExpired
	// ErrOverloaded means that the cluster refused the request for now. Nothing was changed, and a retry may succeed.
	ErrOverloaded = errcode.ErrOverloaded
	// ErrOutcomeUnknown means that a change may or may not take effect. Read the key, or repeat the change.
	ErrOutcomeUnknown = errcode.ErrOutcomeUnknown
	// ErrPermission means that the client's certificate lacks the grant, has expired or is revoked.
	ErrPermission = errcode.ErrPermission
	// ErrInvalid means that an argument is malformed or exceeds a limit.
	ErrInvalid = errcode.ErrInvalid
	// ErrConfig means that the configuration file or the credentials are invalid.
	ErrConfig = errcode.ErrConfig
	// ErrPrecondition means that the current version does not meet the Conditions.
	ErrPrecondition = errcode.ErrPrecondition
	// ErrLate means that a change under WithChangeLimits was refused. Nothing was changed.
	ErrLate = errcode.ErrLate
	// ErrExists means that the bucket already exists.
	ErrExists = errcode.ErrExists
	// ErrNotEmpty means that the bucket still has objects.
	ErrNotEmpty = errcode.ErrNotEmpty
	// ErrWriteOnce means that a write-once bucket refuses to overwrite or delete the key.
	ErrWriteOnce = errcode.ErrWriteOnce
	// ErrLocked means that the Lock of a version forbids the change.
	ErrLocked = errcode.ErrLocked
	// ErrQuota means that the write would exceed the lab's quota.
	ErrQuota = errcode.ErrQuota
	// ErrNoSpace means that too many servers are full.
	ErrNoSpace = errcode.ErrNoSpace
	// ErrCorrupt means that no authentic data could be decoded: too many shares, or the catalog's record, are wrong.
	ErrCorrupt = errcode.ErrCorrupt
	// ErrInvalidPart means that CompleteUpload names a part that the upload does not have.
	ErrInvalidPart = errcode.ErrInvalidPart
	// ErrPartTooSmall means that a part is below CompleteOptions.MinPartSize. Such an error also matches ErrInvalid.
	ErrPartTooSmall error = partTooSmallError{}
)

type partTooSmallError struct{}

func (partTooSmallError) Error() string { return "part is too small" }
