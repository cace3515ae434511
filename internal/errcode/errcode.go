// Package errcode defines the error categories that cross RPCs and decide retries and exit codes.
package errcode

import (
	"errors"
	"fmt"
	"strconv"
)

// Code is an error category. The numeric values are part of the wire format.
type Code uint8

// The error categories. The sentinels below describe them.
const (
	OK Code = iota
	Internal
	NotFound
	BucketNotFound
	UploadNotFound
	Unavailable
	Overloaded
	Permission
	Invalid
	Precondition
	Exists
	NotEmpty
	Quota
	NoSpace
	Corrupt
	Stale
	OutcomeUnknown
	Config
	InvalidPart
	WriteOnce
	NotLeader
	VersionExpired
	Late
	Locked
)

// Sentinels for errors.Is. Each matches every error of its code.
var (
	ErrInternal       = New(Internal, "internal error")
	ErrNotFound       = New(NotFound, "not found")
	ErrBucketNotFound = New(BucketNotFound, "bucket not found")
	ErrUploadNotFound = New(UploadNotFound, "upload not found")
	ErrUnavailable    = New(Unavailable, "temporarily unavailable")
	ErrOverloaded     = New(Overloaded, "overloaded")
	ErrPermission     = New(Permission, "permission denied")
	ErrInvalid        = New(Invalid, "invalid argument")
	ErrPrecondition   = New(Precondition, "precondition failed")
	ErrExists         = New(Exists, "already exists")
	ErrNotEmpty       = New(NotEmpty, "not empty")
	ErrQuota          = New(Quota, "quota exceeded")
	ErrNoSpace        = New(NoSpace, "no space left")
	ErrCorrupt        = New(Corrupt, "corrupt data")
	ErrStale          = New(Stale, "stale cluster state")
	ErrOutcomeUnknown = New(OutcomeUnknown, "outcome unknown")
	ErrConfig         = New(Config, "invalid configuration")
	ErrInvalidPart    = New(InvalidPart, "invalid part")
	ErrWriteOnce      = New(WriteOnce, "bucket is write-once")
	ErrNotLeader      = New(NotLeader, "not the catalog leader")
	ErrLate           = New(Late, "the request is older than a change that it would undo")
	ErrLocked         = New(Locked, "the version is locked")
	// ErrVersionExpired describes errors that also match ErrUnavailable, because opening the key again may succeed.
	ErrVersionExpired = New(VersionExpired, "the version was overwritten or deleted, and its retention has ended")
)

var codeNames = [...]string{
	OK: "ok", Internal: "internal", NotFound: "not_found", BucketNotFound: "bucket_not_found", UploadNotFound: "upload_not_found",
	Unavailable: "unavailable", Overloaded: "overloaded", Permission: "permission", Invalid: "invalid", Precondition: "precondition",
	Exists: "exists", NotEmpty: "not_empty", Quota: "quota", NoSpace: "no_space", Corrupt: "corrupt", Stale: "stale",
	OutcomeUnknown: "outcome_unknown", Config: "config", InvalidPart: "invalid_part", WriteOnce: "write_once", NotLeader: "not_leader",
	VersionExpired: "version_expired", Late: "late", Locked: "locked",
}

// String returns the name of the category in logs, or its number if this release does not know it.
func (c Code) String() string {
	if int(c) < len(codeNames) {
		return codeNames[c]
	}
	return strconv.Itoa(int(c))
}

type codedError struct {
	code Code
	error
}

// New returns an error of the given code. The format may wrap a cause with %w. errors.Is and errors.As then find
// that cause, but not its code: an error belongs to the category of its outermost code only.
func New(code Code, format string, arguments ...any) error {
	return &codedError{code, fmt.Errorf(format, arguments...)}
}

// Is and As replace Unwrap, which would expose the codes of the causes.
func (e *codedError) Is(target error) bool {
	if coded, isCoded := target.(*codedError); isCoded {
		return coded.code == e.code || e.code == VersionExpired && coded.code == Unavailable
	}
	return errors.Is(e.error, target)
}

func (e *codedError) As(target any) bool { return errors.As(e.error, target) }

// GetCode returns the outermost code in the chain of err: OK for nil, Internal for an error without a code.
func GetCode(err error) Code {
	if err == nil {
		return OK
	}
	if coded, ok := errors.AsType[*codedError](err); ok {
		return coded.code
	}
	return Internal
}

// IsRetryable reports whether a request that failed with err may succeed later, unchanged.
func IsRetryable(err error) bool {
	switch GetCode(err) {
	case Unavailable, Overloaded, Stale, NotLeader, OutcomeUnknown:
		return true
	default:
		return false
	}
}
