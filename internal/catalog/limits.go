package catalog

import (
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tinmoor/coset/internal/errcode"
)

// Limits of the catalog. A request that exceeds one fails with errcode.ErrInvalid.
const (
	// MaxKeyLength is the maximum length of a key, in bytes.
	MaxKeyLength = 1024
	// MaxBucketCount is the maximum number of buckets in a cluster.
	MaxBucketCount = 100_000
	// MaxPartCount is the highest part number of an upload. Part numbers start at 1.
	MaxPartCount = 10_000
	// MaxUploadCount is the maximum number of unfinished uploads in a bucket.
	MaxUploadCount = 100_000
	// MaxRetention is the longest time for which readers can keep a superseded version.
	MaxRetention = 24 * time.Hour
	// MaxListLimit is the maximum, and default, page size of a listing of keys, parts or uploads.
	MaxListLimit = 1000
	// MaxDeleteCount is the maximum number of keys in one DeleteRequest.
	MaxDeleteCount = 1000
	// MaxSegmentBatchSize is the maximum number of segments in one request or page.
	MaxSegmentBatchSize = 4096
	// ClassifyBatchSize is the most shares that a server puts into one ClassifyRequest.
	ClassifyBatchSize = 1024
	// MaxDataLength is the maximum number of file bytes in one segment. At the lowest dimension, 39,
	// its shares are within the share store's limit.
	MaxDataLength = 6 << 40
	// MaxTrailerLength is the maximum length of a segment's trailer, in bytes.
	MaxTrailerLength = 1 << 20
)

// ValidateBucketName returns errcode.ErrInvalid unless name is a valid bucket name.
func ValidateBucketName(name string) error {
	isInvalid := func(r rune) bool { return (r < 'a' || r > 'z') && (r < '0' || r > '9') && r != '.' && r != '-' }
	if len(name) < 3 || len(name) > 63 || strings.ContainsFunc(name, isInvalid) || strings.Trim(name, ".-") != name {
		return errcode.New(errcode.Invalid,
			"invalid bucket name %.80q: use 3 to 63 lower-case letters, digits, dots and hyphens, starting and ending with a letter or digit", name)
	}
	return nil
}

// ValidateKey returns errcode.ErrInvalid unless key is 1 to MaxKeyLength bytes of UTF-8.
// Keys are compared byte by byte and never normalized.
func ValidateKey(key string) error {
	if len(key) == 0 || len(key) > MaxKeyLength {
		return errcode.New(errcode.Invalid, "key length is %d bytes; it must be between 1 and %d", len(key), MaxKeyLength)
	}
	if !utf8.ValidString(key) {
		return errcode.New(errcode.Invalid, "key %q is not valid UTF-8", key)
	}
	return nil
}
