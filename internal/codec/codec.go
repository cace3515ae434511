// Package codec encodes every message header and stored record as deterministic CBOR.
package codec

import (
	"fmt"
	"reflect"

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

// MarshalArray encodes fields as an array, without the trailing zero values after the first requiredCount. So a record that is
// an array can gain a field.
func MarshalArray(requiredCount int, fields ...any) []byte {
	for len(fields) > requiredCount && reflect.ValueOf(fields[len(fields)-1]).IsZero() {
		fields = fields[:len(fields)-1]
	}
	return Marshal(fields)
}

// UnmarshalArray is the inverse of MarshalArray. It takes pointers, and leaves the omitted fields unchanged.
func UnmarshalArray(data []byte, requiredCount int, fields ...any) error {
	var elements []cbor.RawMessage
	err := Unmarshal(data, &elements)
	if err == nil && (len(elements) < requiredCount || len(elements) > len(fields)) {
		return errcode.New(errcode.Invalid, "an array has %d elements; expected %d to %d", len(elements), requiredCount, len(fields))
	}
	for index := 0; err == nil && index < len(elements); index++ {
		err = Unmarshal(elements[index], fields[index])
	}
	return err
}

// UnmarshalFirst is Unmarshal for the first item of a sequence, and returns the bytes after it.
func UnmarshalFirst(data []byte, value any) (rest []byte, err error) {
	if rest, err = decodingMode.UnmarshalFirst(data, value); err != nil {
		return nil, errcode.New(errcode.Invalid, "decode %T: %w", value, err)
	}
	return rest, nil
}
