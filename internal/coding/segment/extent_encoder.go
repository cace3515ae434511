package segment

import (
	"sync/atomic"

	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// ExtentEncoder assigns the rows of one extent to pieces. It and its PieceEncoders refuse to encode any block twice, which would
// reuse a GCM nonce and mix two codewords. It is safe for concurrent use.
type ExtentEncoder struct {
	*WriteKey
	encoder      *Encoder
	isKeyEncoded atomic.Bool
	// rowCount is the number of assigned rows.
	rowCount atomic.Int64
}

// NewExtentEncoder is NewEncoder for an extent.
func NewExtentEncoder(
	code *mrlrc.Code, descriptor Descriptor, servers []topology.ServerID, binding Binding, source entropy.Source,
) (*ExtentEncoder, error) {
	descriptor.IsExtent = true
	encoder, err := newPlacedEncoder(code, descriptor, servers, binding, source)
	if err != nil {
		return nil, err
	}
	return &ExtentEncoder{WriteKey: encoder.WriteKey, encoder: encoder}, nil
}

// EncodeKey is Encoder.EncodeKey. Only its first call succeeds.
func (e *ExtentEncoder) EncodeKey(shares [][]byte) error {
	if e.isKeyEncoded.Swap(true) {
		return errcode.New(errcode.Invalid, "the key of extent %s is already encoded", e.encoder.id)
	}
	return e.encoder.EncodeKey(shares)
}

// AddPiece assigns the next rows to piece, whose FirstRow is ignored. The extent cannot grow past those rows until all are encoded.
func (e *ExtentEncoder) AddPiece(piece Piece) (*PieceEncoder, error) {
	piece.FirstRow = 0
	if err := piece.Validate(); err != nil {
		return nil, err
	}
	encoder := *e.encoder
	rowCount := NewPieceLayout(encoder.code, piece).GetRowCount()
	piece.FirstRow = e.rowCount.Add(rowCount) - rowCount
	encoder.segmentContext = newPieceContext(encoder.code, encoder.id, encoder.additionalData, piece)
	var err error
	if encoder.cipher, err = encoder.newCipher(encoder.key[:]); err != nil {
		return nil, err
	}
	return &PieceEncoder{
		encoder: encoder, piece: piece, layout: NewPieceLayout(encoder.code, piece),
		isRunEncoded: make([]atomic.Bool, (rowCount+MaxRunRows-1)/MaxRunRows),
	}, nil
}

// PieceEncoder encodes the rows of one piece, in runs of MaxRunRows. It is safe for concurrent use.
type PieceEncoder struct {
	encoder      Encoder
	piece        Piece
	layout       Layout
	isRunEncoded []atomic.Bool
}

// GetPiece returns the piece with its assigned FirstRow.
func (e *PieceEncoder) GetPiece() Piece { return e.piece }

// GetLayout returns the layout of the piece.
func (e *PieceEncoder) GetLayout() Layout { return e.layout }

// EncodeRun signs, seals and encodes the run that begins at row runIndex*MaxRunRows of the piece. plaintext is the payload of those
// rows. It writes one block per row to the start of each buffer of shares. A second call for a run fails, even if the first failed.
func (e *PieceEncoder) EncodeRun(shares [][]byte, plaintext []byte, runIndex int) error {
	firstRow := int64(runIndex) * MaxRunRows
	if _, length := e.layout.GetPayloadRange(firstRow, MaxRunRows); runIndex < 0 || runIndex >= len(e.isRunEncoded) || length != int64(len(plaintext)) {
		return errcode.New(errcode.Invalid, "plaintext length %d is not that of run %d of a piece of %d bytes",
			len(plaintext), runIndex, e.layout.GetPayloadLength())
	}
	if e.isRunEncoded[runIndex].Swap(true) {
		return errcode.New(errcode.Invalid, "row %d of extent %s is already encoded", e.piece.FirstRow+firstRow, e.encoder.id)
	}
	return e.encoder.EncodeRows(shares, plaintext, firstRow, runIndex == len(e.isRunEncoded)-1)
}
