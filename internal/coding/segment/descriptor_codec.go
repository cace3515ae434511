package segment

import (
	"math"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
)

// A descriptor of format 1 is a CBOR array of its five fields. Later formats append their number, and then any Scope.
const (
	descriptorFieldCount = 5
	unsignedArrayHeader  = 0x80 + descriptorFieldCount
	signedArrayHeader    = 0x80 + 6
	scopedArrayHeader    = 0x80 + 7
	signedFormat         = 2
	extentFormat         = 3
	copyFormat           = 4
)

// scopeHeader starts a byte string of the size of a Scope.
const scopeHeader = "\x58\x20"

// typicalDescriptorSize holds the encoding of a descriptor with a Scope and short names.
const typicalDescriptorSize = 96

type descriptorFields struct {
	_              struct{} `cbor:",toarray"`
	Writer, Bucket string
	Dimension      int
	UploadEpoch    uint64
	Nonce          [16]byte
}

// decodeDescriptorFields needs no reflection for a valid array. Every lookup, survey and scrub decodes descriptors.
func decodeDescriptorFields(encoded []byte) (descriptorFields, error) {
	var fields descriptorFields
	scanner := codec.NewScanner(encoded)
	scanner.ExpectArray(descriptorFieldCount)
	fields.Writer = scanner.ScanText()
	fields.Bucket = scanner.ScanText()
	fields.Dimension = int(scanner.ScanUnsigned(math.MaxInt32))
	fields.UploadEpoch = scanner.ScanUnsigned(math.MaxUint64)
	scanner.ScanBytes(fields.Nonce[:])
	if scanner.IsComplete() {
		return fields, nil
	}
	reflected := new(descriptorFields)
	err := codec.Unmarshal(encoded, reflected)
	return *reflected, err
}

// UnmarshalCBOR implements cbor.Unmarshaler. The library would set each byte by reflection.
func (id *ID) UnmarshalCBOR(encoded []byte) error {
	scanner := codec.NewScanner(encoded)
	scanner.ScanBytes(id[:])
	if scanner.IsComplete() {
		return nil
	}
	return codec.Unmarshal(encoded, (*[len(id)]byte)(id))
}

// MarshalCBOR implements cbor.Marshaler.
func (d Descriptor) MarshalCBOR() ([]byte, error) {
	encoded := append(make([]byte, 0, typicalDescriptorSize), unsignedArrayHeader)
	encoded = codec.AppendText(encoded, d.Writer)
	encoded = codec.AppendText(encoded, d.Bucket)
	encoded = codec.AppendInteger(encoded, int64(d.Dimension))
	encoded = codec.AppendUnsigned(encoded, d.UploadEpoch)
	encoded = codec.AppendBytes(encoded, d.Nonce[:])
	switch {
	case d.IsExtent:
		encoded[0] = signedArrayHeader
		encoded = append(encoded, extentFormat)
	case d.IsCopy:
		encoded[0] = signedArrayHeader
		encoded = append(encoded, copyFormat)
	case d.IsSigned:
		encoded[0] = signedArrayHeader
		encoded = append(encoded, signedFormat)
	}
	if d.HasScope() {
		encoded[0] = scopedArrayHeader
		encoded = append(append(encoded, scopeHeader...), d.Scope[:]...)
	}
	return encoded, nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (d *Descriptor) UnmarshalCBOR(encoded []byte) error {
	var scope Scope
	if start := len(encoded) - len(scopeHeader) - len(scope); start > 1 && encoded[0] == scopedArrayHeader {
		if scope = Scope(encoded[start+len(scopeHeader):]); scope == (Scope{}) || string(encoded[start:][:len(scopeHeader)]) != scopeHeader {
			return errcode.New(errcode.Invalid, "the descriptor's scope is not %d bytes, or is zero", len(scope))
		}
		encoded = append([]byte{signedArrayHeader}, encoded[1:start]...)
	}
	isSigned := len(encoded) > 1 && encoded[0] == signedArrayHeader
	var format byte
	if isSigned {
		if format = encoded[len(encoded)-1]; format < signedFormat || format > copyFormat {
			return errcode.New(errcode.Invalid, "the descriptor's share format is not 1 to %d; upgrade this program", copyFormat)
		}
		encoded = append([]byte{unsignedArrayHeader}, encoded[1:len(encoded)-1]...)
	}
	fields, err := decodeDescriptorFields(encoded)
	if err != nil {
		return err
	}
	*d = Descriptor{fields.Writer, fields.Bucket, fields.Dimension, fields.UploadEpoch, fields.Nonce, isSigned, format == extentFormat, format == copyFormat, scope}
	return nil
}
