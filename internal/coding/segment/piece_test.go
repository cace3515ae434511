package segment

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
)

var extentBinding = Binding{Key: "sample.bam", Upload: [16]byte{1}, Role: RoleExtent}

type encodedExtent struct {
	code     *mrlrc.Code
	encoder  *ExtentEncoder
	shares   [][]byte
	pieces   []Piece
	payloads [][]byte
}

// encodeExtent encodes one part for each of dataLengths, with a trailer of 5 bytes unless the part is empty.
func encodeExtent(t *testing.T, dataLengths ...int) *encodedExtent {
	e, stream := &encodedExtent{code: getCode(t, 54), shares: allocateShares(KeyBlockSize)}, rand.NewChaCha8([32]byte{1})
	var err error
	e.encoder, err = NewExtentEncoder(e.code, Descriptor{Writer: "lab", Bucket: "genomes", Dimension: 54}, testServers, extentBinding, entropy.New(nil))
	require.NoError(t, err)
	require.NoError(t, e.encoder.EncodeKey(e.shares))
	for index, length := range dataLengths {
		encoder, err := e.encoder.AddPiece(Piece{
			PartNumber: index + 1, Salt: NewSalt(), DataLength: int64(length), TrailerLength: int64(min(length, 1) * 5), IsLast: true,
		})
		require.NoError(t, err)
		layout := encoder.GetLayout()
		payload := make([]byte, layout.GetPayloadLength())
		_, _ = stream.Read(payload)
		for row := int64(0); row < layout.GetRowCount(); row += MaxRunRows {
			offset, length := layout.GetPayloadRange(row, MaxRunRows)
			shareOffset, shareLength := layout.GetShareRange(row, MaxRunRows)
			require.Len(t, e.shares[0], int(shareOffset))
			blocks := allocateShares(int(shareLength))
			require.NoError(t, encoder.EncodeRun(blocks, payload[offset:offset+length], int(row/MaxRunRows)))
			require.ErrorContains(t, encoder.EncodeRun(blocks, payload[offset:offset+length], int(row/MaxRunRows)), "already encoded")
			for shareIndex := range blocks {
				e.shares[shareIndex] = append(e.shares[shareIndex], blocks[shareIndex]...)
			}
		}
		e.pieces, e.payloads = append(e.pieces, encoder.GetPiece()), append(e.payloads, payload)
	}
	return e
}

func (e *encodedExtent) newDecoder(t *testing.T, binding Binding, piece Piece) *Decoder {
	descriptor := e.encoder.GetDescriptor()
	decoder, err := NewPieceDecoder(e.code, descriptor, binding.ComputeDigest(descriptor.ComputeID()), piece, e.shares)
	require.NoError(t, err)
	return decoder
}

func (e *encodedExtent) decodeRows(decoder *Decoder, firstRow, rowCount int64) ([]byte, error) {
	_, length := decoder.GetLayout().GetPayloadRange(firstRow, rowCount)
	shareOffset, _ := decoder.GetLayout().GetShareRange(firstRow, rowCount)
	plaintext := make([]byte, length)
	return plaintext, decoder.DecodeRows(plaintext, sliceFrom(e.shares, shareOffset), firstRow)
}

func TestPiecesRoundTrip(t *testing.T) {
	rowSize := getRowSize(t, 54)
	e := encodeExtent(t, 1, 0, rowSize-5, rowSize-4, 35*rowSize, 7)
	require.ErrorContains(t, e.encoder.EncodeKey(allocateShares(KeyBlockSize)), "already encoded")
	require.Len(t, e.shares[0], int(GetRowOffset(1+1+1+2+36+1)))
	for index, share := range e.shares {
		require.NoError(t, VerifyBlocks(e.code, e.encoder.GetDescriptor().ComputeID(), index, 0, share))
	}
	first := e.newDecoder(t, extentBinding, e.pieces[0])
	for index, piece := range e.pieces {
		decoder, err := first.OpenPiece(piece)
		require.NoError(t, err)
		rowCount := decoder.GetLayout().GetRowCount()
		for _, firstRow := range []int64{0, rowCount - 1} {
			plaintext, err := e.decodeRows(decoder, firstRow, rowCount)
			require.NoError(t, err)
			require.Equal(t, e.payloads[index][int(firstRow)*rowSize:], plaintext)
		}
	}
}

func TestPieceDecodesOnlyUnderItsOwnFields(t *testing.T) {
	e := encodeExtent(t, 100, 3*getRowSize(t, 54), 100)
	for name, change := range map[string]func(*Binding, *Piece){
		"key":            func(b *Binding, _ *Piece) { b.Key += "x" },
		"upload":         func(b *Binding, _ *Piece) { b.Upload[0]++ },
		"part number":    func(_ *Binding, p *Piece) { p.PartNumber++ },
		"salt":           func(_ *Binding, p *Piece) { p.Salt[0]++ },
		"offset":         func(_ *Binding, p *Piece) { p.Offset++ },
		"first row":      func(_ *Binding, p *Piece) { p.FirstRow++ },
		"data length":    func(_ *Binding, p *Piece) { p.DataLength-- },
		"trailer length": func(_ *Binding, p *Piece) { p.TrailerLength++ },
		"last piece":     func(_ *Binding, p *Piece) { p.IsLast, p.TrailerLength = false, 0 },
	} {
		binding, piece := extentBinding, e.pieces[1]
		change(&binding, &piece)
		_, err := e.decodeRows(e.newDecoder(t, binding, piece), 0, 1)
		require.ErrorIs(t, err, errcode.ErrCorrupt, name)
	}
}

func TestPieceKeyDependsOnTheSalt(t *testing.T) {
	e := encodeExtent(t, 100, 100)
	var keystreams [][]byte
	for _, piece := range e.pieces {
		keystreams = append(keystreams, e.newDecoder(t, extentBinding, piece).key.Load().cipher.Seal(nil, make([]byte, 12), make([]byte, 16), nil))
	}
	require.NotEqual(t, keystreams[0], keystreams[1])
}

func TestPieceIsRecoveredFromWrongShares(t *testing.T) {
	e := encodeExtent(t, 100, 2*getRowSize(t, 54))
	e.shares[3][0]++
	e.shares[3][GetRowOffset(2)]++
	require.NoError(t, WriteFingerprints(e.code, e.encoder.GetDescriptor().ComputeID(), 3, 0, e.shares[3]))
	plaintext := make([]byte, len(e.payloads[1]))
	wrong, err := e.newDecoder(t, extentBinding, e.pieces[1]).RecoverRows(plaintext, sliceFrom(e.shares, GetRowOffset(1)), e.shares, 0)
	require.NoError(t, err)
	require.Equal(t, []int{3}, wrong.ListIndexes())
	require.True(t, slices.Equal(e.payloads[1], plaintext))
}

func TestExtentDescriptor(t *testing.T) {
	e := encodeExtent(t)
	descriptor := e.encoder.GetDescriptor()
	var decoded Descriptor
	require.NoError(t, codec.Unmarshal(codec.Marshal(descriptor), &decoded))
	require.Equal(t, descriptor, decoded)
	require.NoError(t, VerifyWriteToken(testConfig, descriptor, testServers[0], e.encoder.GetWriteToken(0)))
	_, err := NewDecoder(e.code, descriptor, extentBinding, 0, e.shares)
	require.ErrorIs(t, err, errcode.ErrInvalid)

	decoded.IsExtent = false
	require.NotEqual(t, descriptor.ComputeID(), decoded.ComputeID())
	require.ErrorIs(t, VerifyWriteToken(testConfig, decoded, testServers[0], e.encoder.GetWriteToken(0)), errcode.ErrPermission)
}
