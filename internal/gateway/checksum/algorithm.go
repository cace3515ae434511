// Package checksum verifies the checksums that S3 clients send, and derives those of multipart objects.
package checksum

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"hash"
	"hash/crc32"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/crc64nvme"
	"github.com/zeebo/xxh3"

	"github.com/tinmoor/coset/internal/gateway/s3error"
)

// HeaderPrefix starts the name of every checksum header.
const HeaderPrefix = "x-amz-checksum-"

// Algorithm is a checksum algorithm. Algorithms are compared by pointer.
type Algorithm struct {
	// Name is the value of x-amz-checksum-algorithm.
	Name    string
	newHash func() hash.Hash
	// polynomial is the bit-reversed generator of a CRC, and 0 for other algorithms.
	polynomial uint64
}

// The algorithms that other packages name.
var (
	MD5       = &Algorithm{Name: "MD5", newHash: md5.New}
	SHA256    = &Algorithm{Name: "SHA256", newHash: sha256.New}
	CRC64NVME = &Algorithm{"CRC64NVME", func() hash.Hash { return crc64nvme.New() }, crc64nvme.NVME}
)

var algorithms = []*Algorithm{
	MD5, SHA256, CRC64NVME,
	{"CRC32", func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
	{"CRC32C", func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }, crc32.Castagnoli},
	{Name: "SHA1", newHash: sha1.New},
	{Name: "SHA512", newHash: sha512.New},
	{Name: "XXHASH64", newHash: func() hash.Hash { return xxhash.New() }},
	{Name: "XXHASH3", newHash: func() hash.Hash { return xxh3.New() }},
	{Name: "XXHASH128", newHash: func() hash.Hash { return xxh3.New128() }},
}

// ParseAlgorithm returns the algorithm with the given name, in any letter case.
func ParseAlgorithm(name string) (*Algorithm, error) {
	for _, algorithm := range algorithms {
		if strings.EqualFold(algorithm.Name, name) {
			return algorithm, nil
		}
	}
	return nil, s3error.InvalidRequest.Errorf("The checksum algorithm %.32q is not supported.", name)
}

// GetHeaderName returns the name of the header that carries a checksum of this algorithm.
func (a *Algorithm) GetHeaderName() string { return HeaderPrefix + strings.ToLower(a.Name) }

// IsCRC reports whether checksums of parts combine into the checksum of their concatenation.
func (a *Algorithm) IsCRC() bool { return a.polynomial != 0 }

// Value is a checksum in the text form of S3: base64, followed by "-" and the part count if it is composite.
// The zero Value is no checksum.
type Value struct {
	Algorithm *Algorithm
	Text      string
}

// The values of x-amz-checksum-type.
const (
	FullObject = "FULL_OBJECT"
	Composite  = "COMPOSITE"
)

// GetType returns FullObject or Composite.
func (v Value) GetType() string {
	if strings.Contains(v.Text, "-") {
		return Composite
	}
	return FullObject
}

// Matches reports whether text equals the checksum. It may omit the part count of a composite checksum.
func (v Value) Matches(text string) bool {
	digestText, _, _ := strings.Cut(v.Text, "-")
	return text == v.Text || text == digestText
}

func encodeDigest(digest []byte) string { return base64.StdEncoding.EncodeToString(digest) }
