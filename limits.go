package coset

import (
	"cmp"
	"maps"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

// Limits on input. An argument that exceeds one gives ErrInvalid.
const (
	// MaxKeyLength is the longest key, in bytes of UTF-8.
	MaxKeyLength = catalog.MaxKeyLength
	// MaxMetadataSize bounds the summed lengths of all names and values, in bytes.
	MaxMetadataSize = 32 << 10
	// MaxPageSize is the most entries in one page of a listing.
	MaxPageSize = catalog.MaxListLimit
	// MaxPartNumber is the highest part number. Part numbers start at 1.
	MaxPartNumber = catalog.MaxPartCount
)

// ValidateBucketName returns ErrInvalid unless name is 3 to 63 lower-case letters, digits, dots and
// hyphens, and starts and ends with a letter or digit.
func ValidateBucketName(name string) error { return catalog.ValidateBucketName(name) }

func validateName(bucket, key string) error {
	return cmp.Or(catalog.ValidateBucketName(bucket), catalog.ValidateKey(key))
}

// maxMarkerLength lets the catalog apply its exact limits, and refuses here only what might not fit in a request.
const maxMarkerLength = 2 * MaxKeyLength

// validatePage checks the limit of a listing, and the lengths of its prefix, delimiter and marker.
func validatePage(bucket string, limit int, keyParts ...string) error {
	for _, text := range keyParts {
		if len(text) > maxMarkerLength {
			return errcode.New(errcode.Invalid, "a prefix, delimiter or marker has %d bytes; a key has at most %d", len(text), MaxKeyLength)
		}
	}
	if limit < 0 || limit > MaxPageSize {
		return errcode.New(errcode.Invalid, "page limit is %d; expected 0 to %d", limit, MaxPageSize)
	}
	return catalog.ValidateBucketName(bucket)
}

func getMetadataSize(metadata Metadata) (size int) {
	for name, value := range metadata {
		size += len(name) + len(value)
	}
	return size
}

// mergeMetadata returns base with the entries of additions, and checks its size. It modifies neither.
func mergeMetadata(base, additions Metadata) (Metadata, error) {
	merged := base
	if len(additions) > 0 {
		merged = make(Metadata, len(base)+len(additions))
		maps.Copy(merged, base)
		maps.Copy(merged, additions)
	}
	if size := getMetadataSize(merged); size > MaxMetadataSize {
		return nil, errcode.New(errcode.Invalid, "metadata of %d bytes exceeds the limit of %d", size, MaxMetadataSize)
	}
	return merged, nil
}
