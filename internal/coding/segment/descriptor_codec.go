package segment

import (
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
)

// A descriptor of format 1 is a CBOR array of its five fields. Later formats append their number.
const (
	unsignedArrayHeader = 0x80 + 5
	signedArrayHeader   = 0x80 + 6
	signedFormat        = 2
	extentFormat        = 3
)

type descriptorFields struct {
	_              struct{} `cbor:",toarray"`
	Writer, Bucket string
	Dimension      int
	UploadEpoch    uint64
	Nonce          [16]byte
}

// MarshalCBOR implements cbor.Marshaler.
func (d Descriptor) MarshalCBOR() ([]byte, error) {
	encoded := codec.Marshal(&descriptorFields{
		Writer: d.Writer, Bucket: d.Bucket, Dimension: d.Dimension, UploadEpoch: d.UploadEpoch, Nonce: d.Nonce,
	})
	switch {
	case d.IsExtent:
		encoded[0] = signedArrayHeader
		encoded = append(encoded, extentFormat)
	case d.IsSigned:
		encoded[0] = signedArrayHeader
		encoded = append(encoded, signedFormat)
	}
	return encoded, nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (d *Descriptor) UnmarshalCBOR(encoded []byte) error {
	isSigned := len(encoded) > 1 && encoded[0] == signedArrayHeader
	isExtent := isSigned && encoded[len(encoded)-1] == extentFormat
	if isSigned {
		if !isExtent && encoded[len(encoded)-1] != signedFormat {
			return errcode.New(errcode.Invalid, "the descriptor's share format is not 1 to %d; upgrade this program", extentFormat)
		}
		encoded = append([]byte{unsignedArrayHeader}, encoded[1:len(encoded)-1]...)
	}
	var fields descriptorFields
	if err := codec.Unmarshal(encoded, &fields); err != nil {
		return err
	}
	*d = Descriptor{fields.Writer, fields.Bucket, fields.Dimension, fields.UploadEpoch, fields.Nonce, isSigned, isExtent}
	return nil
}
