package segment

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
)

const (
	// MaxPieceDataLength is the most bytes of a part in one piece.
	MaxPieceDataLength = 8 << 20
	// MaxPieceTrailerLength is the longest trailer of a piece, in bytes.
	MaxPieceTrailerLength = 64 << 10
	// MinPieceRowCount is the fewest rows of a piece that does not end its part.
	MinPieceRowCount = 6
	// maxExtentRowCount keeps the offsets of a piece far from overflow.
	maxExtentRowCount = MaxPayloadLength / BlockSize
)

// Salt identifies one attempt of a part. The key of its pieces depends on it, so a reader of the extent cannot open them without it.
type Salt [16]byte

// NewSalt draws a Salt.
func NewSalt() (salt Salt) {
	rand.Read(salt[:])
	return salt
}

// Piece describes consecutive rows of an extent, which hold bytes of one part and then its trailer. The tag and the signature of
// each of those rows cover every field.
type Piece struct {
	PartNumber int
	Salt       Salt
	// Offset is the position of the piece's data in its part, in bytes.
	Offset int64
	// FirstRow is the index of its first row in the extent.
	FirstRow                  int64
	DataLength, TrailerLength int64
	// IsLast says that the piece ends its part.
	IsLast bool
}

// Validate returns errcode.ErrInvalid if a field is outside its limits.
func (p Piece) Validate() error {
	if p.PartNumber < 0 || p.Offset < 0 || p.FirstRow < 0 || p.FirstRow > maxExtentRowCount ||
		p.DataLength < 0 || p.DataLength > MaxPieceDataLength || p.TrailerLength < 0 || p.TrailerLength > MaxPieceTrailerLength ||
		p.TrailerLength > 0 && !p.IsLast {
		return errcode.New(errcode.Invalid, "the piece at row %d and offset %d of part %d has invalid fields: data length %d, trailer length %d",
			p.FirstRow, p.Offset, p.PartNumber, p.DataLength, p.TrailerLength)
	}
	return nil
}

// computeDigest returns the additional authenticated data of the piece's rows.
func (p Piece) computeDigest(extent BindingDigest) [sha256.Size]byte {
	input := append(appendString(make([]byte, 0, 256), "coset piece binding v1"), extent[:]...)
	input = append(binary.LittleEndian.AppendUint64(input, uint64(p.PartNumber)), p.Salt[:]...)
	for _, value := range []int64{p.Offset, p.FirstRow, p.DataLength, p.TrailerLength} {
		input = binary.LittleEndian.AppendUint64(input, uint64(value))
	}
	return sha256.Sum256(append(input, encodeFlag(p.IsLast)))
}

// NewPieceLayout returns the layout of a piece, whose payload is its data and its trailer.
func NewPieceLayout(code *mrlrc.Code, piece Piece) Layout {
	return Layout{rowFormat{code: code, isSigned: true, isPiece: true, baseRow: piece.FirstRow}, piece.DataLength + piece.TrailerLength}
}

func newPieceContext(code *mrlrc.Code, id ID, extent BindingDigest, piece Piece) segmentContext {
	return segmentContext{NewPieceLayout(code, piece).rowFormat, id, piece.computeDigest(extent), piece.Salt}
}

// NewPieceDecoder is NewDecoder for one piece of an extent whose binding has the given digest. The decoder's rows count from the
// start of the piece.
func NewPieceDecoder(code *mrlrc.Code, descriptor Descriptor, digest BindingDigest, piece Piece, keyBlocks [][]byte) (*Decoder, error) {
	context, err := newSegmentContext(code, descriptor, Binding{})
	if err != nil {
		return nil, err
	}
	if !descriptor.IsExtent {
		return nil, errcode.New(errcode.Invalid, "segment %s is not an extent, so it has no pieces", context.id)
	}
	if err := piece.Validate(); err != nil {
		return nil, err
	}
	return newDecoder(newPieceContext(code, context.id, digest, piece), descriptor, digest, piece.DataLength+piece.TrailerLength, keyBlocks)
}

// OpenPiece returns the decoder of another piece of the same extent. It takes the extent's key from d, so it needs no key blocks.
func (d *Decoder) OpenPiece(piece Piece) (*Decoder, error) {
	if !d.isPiece {
		return nil, errcode.New(errcode.Invalid, "segment %s is not an extent, so it has no pieces", d.id)
	}
	if err := piece.Validate(); err != nil {
		return nil, err
	}
	opened := &Decoder{
		segmentContext: newPieceContext(d.code, d.id, d.bindingDigest, piece),
		descriptor:     d.descriptor, bindingDigest: d.bindingDigest, layout: NewPieceLayout(d.code, piece),
	}
	current := d.key.Load()
	aead, err := opened.newCipher(current.bytes[:])
	if err != nil {
		return nil, err
	}
	key := &segmentKey{bytes: current.bytes, cipher: aead, selected: current.selected}
	key.isAuthenticated.Store(current.isAuthenticated.Load())
	opened.key.Store(key)
	return opened, nil
}
