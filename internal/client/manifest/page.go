package manifest

import (
	"encoding/binary"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

const (
	// maxPageLength bounds a page, and so a manifest that is in the trailer, in bytes.
	maxPageLength = 32 << 10
	// These are upper bounds of the encoded sizes of a source, and of a piece or a page's other fields, in bytes.
	maxSourceLength, maxPieceLength = 69, 6*binary.MaxVarintLen64 + len(segment.Salt{})
)

// Root is the part of a manifest that is in the head's trailer. It holds the only page, or locates the pages in the head's data.
type Root struct {
	Size int64 `cbor:"1,keyasint"`
	// PartCount is 0 for a stream.
	PartCount int            `cbor:"2,keyasint,omitempty"`
	OnlyPage  []byte         `cbor:"3,keyasint,omitempty"`
	Pages     []PageLocation `cbor:"4,keyasint,omitempty"`
}

// PageLocation gives the lengths of a page. Pages are consecutive, both in the file and in the head's data.
type PageLocation struct {
	_                         struct{} `cbor:",toarray"`
	FileLength, EncodedLength int64
}

// page is decoded without any other page, so it names its sources itself.
type page struct {
	_       struct{} `cbor:",toarray"`
	Sources []Source
	// Pieces holds, for each piece, the varints of the differences between its pieceFields and those of the previous one. The salt
	// follows those of a part's first piece in the page, if that is in an extent.
	Pieces []byte
	// FirstOffset is the position of the page's first piece in its part. IsContinued means that the last part has pieces in the next page.
	FirstOffset int64
	IsContinued bool
}

// pieceFields is a piece's part number, source index, first row, row count, data length and trailer length.
type pieceFields [6]int64

// predictNext returns the fields from which the next piece's differ least: the same, at the next row.
func (f pieceFields) predictNext() pieceFields {
	f[2] += f[3]
	return f
}

// addPages returns the data of the head.
func (r *Root) addPages(pieces []Piece) (payload []byte) {
	for len(pieces) > 0 {
		encoded, count := encodePage(pieces)
		if count == len(pieces) && r.Pages == nil {
			r.OnlyPage = encoded
			return nil
		}
		r.Pages = append(r.Pages, PageLocation{FileLength: pieces[count-1].GetFileEnd() - pieces[0].FileOffset, EncodedLength: int64(len(encoded))})
		payload, pieces = append(payload, encoded...), pieces[count:]
	}
	return payload
}

// encodePage returns a page with the first count pieces.
func encodePage(pieces []Piece) (encoded []byte, count int) {
	filled, sourceIndexes := page{FirstOffset: pieces[0].Offset}, map[segment.ID]int{}
	var predicted pieceFields
	for ; count < len(pieces) && (len(filled.Sources)+1)*maxSourceLength+len(filled.Pieces)+2*maxPieceLength <= maxPageLength; count++ {
		piece := &pieces[count]
		if _, isListed := sourceIndexes[piece.Source.ID]; !isListed {
			sourceIndexes[piece.Source.ID], filled.Sources = len(filled.Sources), append(filled.Sources, piece.Source)
		}
		fields := pieceFields{int64(piece.PartNumber), int64(sourceIndexes[piece.Source.ID]), piece.FirstRow, piece.RowCount, piece.DataLength, piece.TrailerLength}
		for index, field := range fields {
			filled.Pieces = binary.AppendVarint(filled.Pieces, field-predicted[index])
		}
		if !filled.IsContinued && piece.IsInExtent() {
			filled.Pieces = append(filled.Pieces, piece.Salt[:]...)
		}
		filled.IsContinued, predicted = !piece.IsLast, fields.predictNext()
	}
	return codec.Marshal(&filled), count
}

// PageRange is the position of a page in the file, and in the head's data or in Root.OnlyPage.
type PageRange struct {
	Index                        int
	FileOffset, FileLength       int64
	EncodedOffset, EncodedLength int64
}

// ListPageRanges returns the position of each page.
func (r *Root) ListPageRanges() []PageRange {
	if r.Pages == nil {
		return []PageRange{{FileLength: r.Size, EncodedLength: int64(len(r.OnlyPage))}}
	}
	ranges := make([]PageRange, len(r.Pages))
	var fileOffset, encodedOffset int64
	for index, page := range r.Pages {
		ranges[index] = PageRange{index, fileOffset, page.FileLength, encodedOffset, page.EncodedLength}
		fileOffset, encodedOffset = fileOffset+page.FileLength, encodedOffset+page.EncodedLength
	}
	return ranges
}

// Validate returns errcode.ErrCorrupt unless the pages cover the file and exactly the headDataLength bytes of the head's data.
func (r *Root) Validate(headDataLength int64) error {
	fileLength, isValid := r.Size, r.Size >= 0 && (r.OnlyPage == nil) != (r.Pages == nil)
	for _, location := range r.Pages {
		fileLength, headDataLength = fileLength-location.FileLength, headDataLength-location.EncodedLength
		isValid = isValid && location.FileLength >= 0 && fileLength >= 0 && location.EncodedLength > 0 && location.EncodedLength <= maxPageLength
	}
	if !isValid || headDataLength != 0 || r.Pages != nil && fileLength != 0 {
		return errcode.New(errcode.Corrupt, "the pages of the sealed manifest do not cover the version")
	}
	return nil
}

// DecodePage returns the pieces of an authenticated page, which covers fileLength bytes at fileOffset.
func DecodePage(encoded []byte, fileOffset, fileLength int64) ([]Piece, error) {
	var decoded page
	var pieces []Piece
	var fields pieceFields
	isValid, nextOffset := codec.Unmarshal(encoded, &decoded) == nil, fileOffset
	for rest := decoded.Pieces; isValid && len(rest) > 0; {
		fields = fields.predictNext()
		for index := range fields {
			difference, length := binary.Varint(rest)
			fields[index], rest, isValid = fields[index]+difference, rest[max(0, length):], isValid && length > 0
		}
		piece := Piece{
			Piece:    segment.Piece{PartNumber: int(fields[0]), FirstRow: fields[2], DataLength: fields[4], TrailerLength: fields[5], IsLast: true},
			RowCount: fields[3], FileOffset: nextOffset,
		}
		if isValid = isValid && fields[1] >= 0 && fields[1] < int64(len(decoded.Sources)); isValid {
			piece.Source = decoded.Sources[fields[1]]
		}
		if last := len(pieces) - 1; last >= 0 && pieces[last].PartNumber == piece.PartNumber {
			piece.Salt, piece.Offset, pieces[last].IsLast = pieces[last].Salt, pieces[last].Offset+pieces[last].DataLength, false
		} else if piece.IsInExtent() {
			isValid = isValid && len(rest) >= len(piece.Salt)
			rest = rest[copy(piece.Salt[:], rest):]
		}
		if len(pieces) == 0 {
			piece.Offset = decoded.FirstOffset
		}
		pieces, nextOffset = append(pieces, piece), piece.GetFileEnd()
	}
	if isValid = isValid && len(pieces) > 0; isValid {
		pieces[len(pieces)-1].IsLast = !decoded.IsContinued
	}
	if !isValid || nextOffset != fileOffset+fileLength || slices.ContainsFunc(pieces, func(piece Piece) bool { return !piece.isValid() }) {
		return nil, errcode.New(errcode.Corrupt, "the sealed manifest's page at file offset %d is malformed", fileOffset)
	}
	return pieces, nil
}

func (p *Piece) isValid() bool {
	if p.IsInExtent() {
		return p.Validate() == nil
	}
	return p.Offset == 0 && p.FirstRow == 0 && p.RowCount == 0 && p.IsLast && p.DataLength >= 0 && p.DataLength <= catalog.MaxDataLength
}
