// Package codec encodes every message header and stored record as deterministic CBOR.
package codec

import (
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/tinmoor/coset/internal/errcode"
)

// MaxElementCount is the largest array or map that Unmarshal accepts.
const MaxElementCount = 1 << 17

var encodingMode, decodingMode = newModes()

func newModes() (cbor.EncMode, cbor.DecMode) {
	encoder, err := cbor.EncOptions{Sort: cbor.SortCoreDeterministic, Time: cbor.TimeRFC3339Nano}.EncMode()
	if err != nil {
		panic(err)
	}
	decoder, err := cbor.DecOptions{
		MaxArrayElements: MaxElementCount,
		MaxMapPairs:      MaxElementCount,
		MaxNestedLevels:  16,
		IndefLength:      cbor.IndefLengthForbidden,
		// Strings are validated where they have a meaning. An error text or a listing cursor may hold any bytes.
		UTF8: cbor.UTF8DecodeInvalid,
	}.DecMode()
	if err != nil {
		panic(err)
	}
	return encoder, decoder
}

// Marshal encodes value. Equal values have equal encodings. It panics if the type of value has no encoding.
func Marshal(value any) []byte {
	data, err := encodingMode.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("codec: encode %T: %v", value, err))
	}
	return data
}

// Unmarshal decodes data into value, which keeps no reference to data. Malformed data gives errcode.ErrInvalid.
func Unmarshal(data []byte, value any) error {
	if err := decodingMode.Unmarshal(data, value); err != nil {
		return errcode.New(errcode.Invalid, "decode %T: %w", value, err)
	}
	return nil
}
