// Package attributes defines the optional fields that store format 4 adds to a share's record, index entry and file header.
package attributes

import (
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// Attributes is a CBOR map that follows the descriptor. The zero value has no encoding, which gives the record of format 3.
type Attributes struct {
	// VerifiedLength is the verified prefix of an extent's share that has a mark.
	VerifiedLength int64 `cbor:"1,keyasint,omitzero"`
	// IsAppended is set in the header of a file that holds only its writer's rows.
	IsAppended bool `cbor:"2,keyasint,omitzero"`
	// RowHash is that of the segment.Generation of the share's rows. The key table has the generations of key blocks.
	RowHash segment.RunHash `cbor:"8,keyasint,omitzero"`
	// RetainedUntil, in Unix seconds, and HasLegalHold are the lock of the share's version.
	RetainedUntil int64 `cbor:"6,keyasint,omitzero"`
	HasLegalHold  bool  `cbor:"7,keyasint,omitzero"`
}

// Append appends the encoding of a to the CBOR item in encoded.
func (a Attributes) Append(encoded []byte) []byte {
	if a == (Attributes{}) {
		return encoded
	}
	return append(encoded, codec.Marshal(a)...)
}

// Decode decodes the first item of a result of Append into first, and returns the attributes.
func Decode(encoded []byte, first any) (Attributes, error) {
	rest, err := codec.UnmarshalFirst(encoded, first)
	if err != nil || len(rest) == 0 {
		return Attributes{}, err
	}
	var decoded Attributes
	err = codec.Unmarshal(rest, &decoded)
	return decoded, err
}
