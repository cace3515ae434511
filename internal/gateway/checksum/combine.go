package checksum

import (
	"encoding/base64"
	"encoding/binary"

	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/metadata"
)

// Part is the checksum of one part of a multipart object.
type Part struct {
	Text string // base64
	Size int64  // of the part, in bytes
}

// CombineParts returns the checksum of an object from those of its parts. For Composite, it is the
// checksum of the concatenated digests. For FullObject, which needs a CRC, it is that of the concatenated data.
func (a *Algorithm) CombineParts(checksumType string, parts []Part) (Value, error) {
	digestHash := a.newHash()
	digestSize := digestHash.Size()
	var crc uint64
	var digests [][]byte
	for _, part := range parts {
		digest, err := base64.StdEncoding.DecodeString(part.Text)
		if err != nil || len(digest) != digestSize {
			return Value{}, s3error.InvalidPart.Errorf("A part has no %s checksum.", a.Name)
		}
		if checksumType == Composite {
			digests = append(digests, digest)
			continue
		}
		var padded [8]byte
		copy(padded[8-digestSize:], digest)
		crc = a.shiftCRC(crc, digestSize*8, part.Size) ^ binary.BigEndian.Uint64(padded[:])
	}
	if checksumType == Composite {
		return Value{a, metadata.FormatCompositeChecksum(digestHash, digests)}, nil
	}
	return Value{a, encodeDigest(binary.BigEndian.AppendUint64(nil, crc)[8-digestSize:])}, nil
}

// shiftCRC returns crc * x^(8*byteCount) modulo the generator. The initial value and the final XOR of
// these CRCs are equal, so crc(A+B) = shiftCRC(crc(A), len(B)) XOR crc(B).
//
// Polynomials are bit-reversed: bit width-1 is the constant term.
func (a *Algorithm) shiftCRC(crc uint64, width int, byteCount int64) uint64 {
	multiply := func(left, right uint64) (product uint64) {
		for mask := uint64(1) << (width - 1); mask != 0; mask >>= 1 {
			if left&mask != 0 {
				product ^= right
			}
			right = right>>1 ^ (right&1)*a.polynomial
		}
		return product
	}
	for power := uint64(1) << (width - 1 - 8); byteCount > 0; byteCount >>= 1 {
		if byteCount&1 != 0 {
			crc = multiply(crc, power)
		}
		power = multiply(power, power)
	}
	return crc
}
