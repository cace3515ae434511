package segment

import (
	"bytes"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/codec"
)

func FuzzParseID(f *testing.F) {
	f.Add(Descriptor{}.ComputeID().String())
	f.Add("abc")
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := ParseID(text); err == nil {
			require.Equal(t, strings.ToLower(text), id.String())
		}
	})
}

func FuzzVerifyBlocks(f *testing.F) {
	s := encodeSegment(f, 54, 50_000, 1)
	id := s.descriptor.ComputeID()
	f.Add(3, int64(0), s.shares[3])
	f.Add(3, GetRowOffset(1), s.shares[3][GetRowOffset(1):])
	f.Add(-1, int64(1<<63-1), []byte{1})
	f.Fuzz(func(t *testing.T, shareIndex int, shareOffset int64, data []byte) {
		err := VerifyBlocks(s.code, id, shareIndex, shareOffset, data)
		rewritten := bytes.Clone(data)
		isWellFormed := WriteFingerprints(s.code, id, shareIndex, shareOffset, rewritten) == nil
		require.Equal(t, isWellFormed && bytes.Equal(data, rewritten), err == nil)
	})
}

// FuzzDecodeRows checks that no claimed length, row or share contents yield bytes that were not written.
func FuzzDecodeRows(f *testing.F) {
	const writtenLength = 50_000
	s := encodeSegment(f, 54, writtenLength, 1)
	f.Add(int64(writtenLength), int64(0), uint16(writtenLength), uint8(74), []byte{})
	f.Add(int64(writtenLength), int64(1), uint16(7584), uint8(20), s.shares[21])
	f.Add(int64(-1), int64(1<<62), uint16(0), uint8(0), s.shares[1])
	f.Fuzz(func(t *testing.T, payloadLength, firstRow int64, plaintextLength uint16, shareIndex uint8, share []byte) {
		keyBlocks := s.selectShares(defaultShape.GetAllShares())
		rows := sliceFrom(keyBlocks, GetRowOffset(firstRow&1))
		keyBlocks[shareIndex%75], rows[shareIndex%75] = share, share
		decoder, err := NewDecoder(s.code, s.descriptor, testBinding, payloadLength, keyBlocks)
		if err != nil {
			return
		}
		plaintext := make([]byte, plaintextLength)
		if err = decoder.DecodeRows(plaintext, rows, firstRow); err != nil && payloadLength == writtenLength {
			_, err = decoder.RecoverRows(plaintext, rows, keyBlocks, firstRow)
		}
		if err == nil {
			require.Equal(t, s.payload[firstRow*decoder.GetLayout().GetRowPayloadSize():][:plaintextLength], plaintext)
		}
	})
}

// FuzzDescriptorEncoding compares the encoding of a Descriptor's fields with that by reflection.
func FuzzDescriptorEncoding(f *testing.F) {
	for _, number := range []int64{math.MinInt64, -25, -1, 0, 23, 24, 255, 256, math.MaxUint16 + 1, math.MaxUint32 + 1, math.MaxInt64} {
		f.Add(codec.Marshal([]any{"lab", "\xff", number, 1, [16]byte{1}}))
		f.Add(codec.Marshal([]any{"", strings.Repeat("b", 300), 54, number, [16]byte{1}}))
	}
	f.Add(codec.Marshal([]any{"lab", nil, 54, uint64(math.MaxUint64), []byte{1}}))
	f.Add(codec.Marshal([]any{"lab", "bucket"}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var expected descriptorFields
		expectedErr := codec.Unmarshal(encoded, &expected)
		fields, err := decodeDescriptorFields(encoded)
		require.Equal(t, expectedErr == nil, err == nil)
		if err == nil {
			require.Equal(t, expected, fields)
			descriptor := Descriptor{Writer: fields.Writer, Bucket: fields.Bucket, Dimension: fields.Dimension, UploadEpoch: fields.UploadEpoch, Nonce: fields.Nonce}
			require.Equal(t, codec.Marshal(expected), codec.Marshal(descriptor))
		}
	})
}
