package transfer

import (
	"encoding/binary"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/manifest"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
)

const (
	// A trailer has manifestTrailerVersion only if it has a manifest.
	plainTrailerVersion    = 1
	manifestTrailerVersion = 2
	// TrailerAlignment hides the exact length of the metadata.
	TrailerAlignment  = 128
	trailerSuffixSize = 4
	// MaxTrailerLength bounds the length that a reader accepts from the catalog.
	MaxTrailerLength = 128 << 10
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
	// PartsHash is catalog.HashParts of the version's parts, in the head of a multipart version.
	PartsHash []byte `cbor:"3,keyasint,omitempty"`
	// IsTruncated marks a segment that a writer of release 0.4.0 ended early. It is never part of a version.
	IsTruncated bool `cbor:"4,keyasint,omitempty"`
	// PartTreeHash is the catalog.PartTree.Hash of a version with more than one page of parts.
	PartTreeHash []byte `cbor:"5,keyasint,omitempty"`
	// Manifest is set in the head of a version whose file bytes are in other segments. It replaces PartsHash and PartTreeHash.
	Manifest *manifest.Root `cbor:"6,keyasint,omitempty"`
}

func (t *Trailer) selectVersion() int {
	if t.Manifest != nil {
		return manifestTrailerVersion
	}
	return plainTrailerVersion
}

func getTrailerLength(recordLength int) int {
	return (recordLength + trailerSuffixSize + TrailerAlignment - 1) / TrailerAlignment * TrailerAlignment
}

// EncodeTrailer returns the padded record, or errcode.ErrInvalid if it exceeds MaxTrailerLength.
func EncodeTrailer(trailer Trailer) ([]byte, error) {
	trailer.Version = trailer.selectVersion()
	record := codec.Marshal(&trailer)
	length := getTrailerLength(len(record))
	if length > MaxTrailerLength {
		return nil, errcode.New(errcode.Invalid, "encoded metadata of %d bytes exceeds the limit of %d", length, MaxTrailerLength)
	}
	encoded := make([]byte, length)
	copy(encoded, record)
	binary.LittleEndian.PutUint32(encoded[length-trailerSuffixSize:], uint32(len(record)))
	return encoded, nil
}

// DecodeTrailer parses the authenticated end of a payload, of the length that the catalog states.
func DecodeTrailer(encoded []byte) (Trailer, error) {
	var trailer Trailer
	if len(encoded) < TrailerAlignment {
		return trailer, errcode.New(errcode.Corrupt, "trailer of %d bytes is shorter than %d", len(encoded), TrailerAlignment)
	}
	recordLength := binary.LittleEndian.Uint32(encoded[len(encoded)-trailerSuffixSize:])
	if recordLength > MaxTrailerLength || getTrailerLength(int(recordLength)) != len(encoded) {
		return trailer, errcode.New(errcode.Corrupt, "the catalog's trailer length %d differs from the sealed one", len(encoded))
	}
	// The decoder's message could quote metadata, so it is not wrapped.
	if codec.Unmarshal(encoded[:recordLength], &trailer) != nil {
		return Trailer{}, errcode.New(errcode.Corrupt, "the sealed trailer is malformed")
	}
	if trailer.Version != trailer.selectVersion() {
		return Trailer{}, errcode.New(errcode.Invalid, "trailer format version %d is not supported: upgrade this client", trailer.Version)
	}
	return trailer, nil
}

// NewHeadTrailer returns the trailer that seals metadata and parts in the head of a multipart version.
func NewHeadTrailer(metadata map[string]string, parts []catalog.SegmentRecord) Trailer {
	trailer := Trailer{Metadata: metadata, PartsHash: catalog.HashParts(parts...)}
	if len(parts) > catalog.PartsPerPage {
		trailer.PartTreeHash = catalog.NewPartTree(catalog.SummarizeParts(parts)).Hash[:]
	}
	return trailer
}
