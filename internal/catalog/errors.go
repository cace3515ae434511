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

// NewLookupError returns the error for a missing key (errcode.NotFound) or, for any other code, a
// missing bucket.
func NewLookupError(code errcode.Code, bucket, key string) error {
	if code == errcode.NotFound {
		return errcode.New(code, "key %q does not exist in bucket %q", key, bucket)
	}
	return errcode.New(errcode.BucketNotFound, "bucket %q does not exist", bucket)
}
