package catalog

import (
	"strings"

	"github.com/tinmoor/coset/internal/errcode"
)

// UnblockStep is part of each refusal by a blocked bucket. That has no code of its own, which earlier clients would not know.
const UnblockStep = "an administrator runs 'coset admin accept-lost-commits --confirm'"

// LostCommitsCause is part of such a refusal if only UnblockStep can end the block.
const LostCommitsCause = "a restore or recovery of the catalog may have lost commits"

// IsPermanentBlockError reports whether err is a refusal by a blocked bucket that only UnblockStep can end.
func IsPermanentBlockError(err error) bool {
	return IsBlockedBucketError(err) && strings.Contains(err.Error(), LostCommitsCause)
}

// IsBlockedBucketError reports whether err is a refusal by a blocked bucket.
func IsBlockedBucketError(err error) bool {
	return errcode.GetCode(err) == errcode.Unavailable && strings.Contains(err.Error(), UnblockStep)
}

// SourceState says whether the registered segments of a version can be acknowledged.
type SourceState uint8

// The source states.
const (
	// SourcesDurable means that each segment satisfies the write rule.
	SourcesDurable SourceState = iota
	// SourcesUnknown means that the leader has not probed them, or that servers that are up have not answered.
	SourcesUnknown
	// SourcesDegraded means that a segment violates the write rule until repair has rebuilt its shares, or their servers return.
	SourcesDegraded
	// SourcesWithdrawn and SourcesAbsent are only in the result of a ConfirmVersionsRequest, for a withdrawn version and one that no longer exists.
	SourcesWithdrawn
	SourcesAbsent
)

// degradedSourcesCause is part of each refusal for SourcesDegraded. That has no code of its own, which earlier clients would not know.
const degradedSourcesCause = "would not survive the loss of a group plus 2 servers, because shares were lost since they were written"

// GetError returns the reason why a version of key cannot be acknowledged, or nil for SourcesDurable.
func (s SourceState) GetError(key string) error {
	switch s {
	case SourcesDurable:
		return nil
	case SourcesDegraded:
		return errcode.New(errcode.Unavailable, "the contents of key %q %s; wait for their repair, or upload them again", key, degradedSourcesCause)
	case SourcesWithdrawn:
		return errcode.New(errcode.Locked, "key %q was purged, and only its lock keeps the version with these contents; the end of the lock erases it", key)
	case SourcesAbsent:
		return errcode.New(errcode.NotFound, "the version of key %q no longer exists", key)
	default:
		return errcode.New(errcode.Unavailable, "too few servers have confirmed their shares of key %q", key)
	}
}

// IsDegradedSourcesError reports whether err results from SourcesDegraded, whatever its code is.
func IsDegradedSourcesError(err error) bool {
	return err != nil && strings.Contains(err.Error(), degradedSourcesCause)
}

// NewLookupError returns the error for a missing key (errcode.NotFound) or, for any other code, a
// missing bucket.
func NewLookupError(code errcode.Code, bucket, key string) error {
	if code == errcode.NotFound {
		return errcode.New(code, "key %q does not exist in bucket %q", key, bucket)
	}
	return errcode.New(errcode.BucketNotFound, "bucket %q does not exist", bucket)
}
