package transfer

import (
	"encoding/binary"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
)

const (
	trailerVersion = 1
	// trailerAlignment hides the exact length of the metadata.
	trailerAlignment  = 128
	trailerSuffixSize = 4
	// maxTrailerLength bounds the length that a reader accepts from the catalog.
	maxTrailerLength = 128 << 10
)

// Trailer is the sealed record that follows the file bytes of every segment:
//
//	CBOR record | zero padding to a multiple of 128 bytes | record length (4 bytes, little-endian)
//
// The length comes last because the end of the payload is authenticated. That fixes the start of the
// trailer, and so the number of file bytes, whatever the catalog claims.
type Trailer struct {
	Version  int               `cbor:"1,keyasint"`
	Metadata map[string]string `cbor:"2,keyasint,omitempty"`
	// PartsHash is HashParts of the version's parts, in the head of a multipart version.
	PartsHash []byte `cbor:"3,keyasint,omitempty"`
	// IsTruncated marks a segment that its writer ended early. It is never part of a version.
	IsTruncated bool `cbor:"4,keyasint,omitempty"`
	// PartTreeHash is the catalog.PartTree.Hash of a version with more than one page of parts.
	PartTreeHash []byte `cbor:"5,keyasint,omitempty"`
}

func getTrailerLength(recordLength int) int {
	return (recordLength + trailerSuffixSize + trailerAlignment - 1) / trailerAlignment * trailerAlignment
}

func encodeTrailer(trailer Trailer) ([]byte, error) {
	trailer.Version = trailerVersion
	record := codec.Marshal(&trailer)
	length := getTrailerLength(len(record))
	if length > maxTrailerLength {
		return nil, errcode.New(errcode.Invalid, "encoded metadata of %d bytes exceeds the limit of %d", length, maxTrailerLength)
	}
	encoded := make([]byte, length)
	copy(encoded, record)
	binary.LittleEndian.PutUint32(encoded[length-trailerSuffixSize:], uint32(len(record)))
	return encoded, nil
}

// decodeTrailer parses the authenticated end of a payload, of the length that the catalog states.
func decodeTrailer(encoded []byte) (Trailer, error) {
	var trailer Trailer
	if len(encoded) < trailerAlignment {
		return trailer, errcode.New(errcode.Corrupt, "trailer of %d bytes is shorter than %d", len(encoded), trailerAlignment)
	}
	recordLength := binary.LittleEndian.Uint32(encoded[len(encoded)-trailerSuffixSize:])
	if recordLength > maxTrailerLength || getTrailerLength(int(recordLength)) != len(encoded) {
		return trailer, errcode.New(errcode.Corrupt, "the catalog's trailer length %d differs from the sealed one", len(encoded))
	}
	// The decoder's message could quote metadata, so it is not wrapped.
	if codec.Unmarshal(encoded[:recordLength], &trailer) != nil {
		return Trailer{}, errcode.New(errcode.Corrupt, "the sealed trailer is malformed")
	}
	if trailer.Version != trailerVersion {
		return Trailer{}, errcode.New(errcode.Invalid, "trailer format version %d is not supported: upgrade this client", trailer.Version)
	}
	return trailer, nil
}
