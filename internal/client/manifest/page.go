package manifest

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

const (
	// maxPageLength bounds a page, and so a manifest that is in the trailer, in bytes.
	maxPageLength = 32 << 10
	// These are upper bounds of the encoded sizes, in bytes.
	maxSourceLength, maxPartLength, maxPieceLength = 69, 24, 20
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
	Parts   []pagePart
	// FirstOffset is the position of the page's first piece in its part. IsContinued means that the last part has pieces in the next page.
	FirstOffset int64
	IsContinued bool
}

type pagePart struct {
	_      struct{} `cbor:",toarray"`
	Number int
	// Salt is nil unless the pieces are in extents.
	Salt   *segment.Salt
	Pieces []pagePiece
}

type pagePiece struct {
	_                                             struct{} `cbor:",toarray"`
	SourceIndex                                   int
	FirstRow, RowCount, DataLength, TrailerLength int64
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
	for length := 0; count < len(pieces) && length <= maxPageLength-2*(maxSourceLength+maxPartLength+maxPieceLength); count++ {
		piece := &pieces[count]
		if _, isListed := sourceIndexes[piece.Source.ID]; !isListed {
			sourceIndexes[piece.Source.ID], filled.Sources = len(filled.Sources), append(filled.Sources, piece.Source)
			length += maxSourceLength
		}
		if !filled.IsContinued {
			part := pagePart{Number: piece.PartNumber}
			if piece.IsInExtent() {
				part.Salt = &piece.Salt
			}
			filled.Parts, length = append(filled.Parts, part), length+maxPartLength
		}
		part := &filled.Parts[len(filled.Parts)-1]
		part.Pieces = append(part.Pieces, pagePiece{
			SourceIndex: sourceIndexes[piece.Source.ID], FirstRow: piece.FirstRow, RowCount: piece.RowCount,
			DataLength: piece.DataLength, TrailerLength: piece.TrailerLength,
		})
		filled.IsContinued, length = !piece.IsLast, length+maxPieceLength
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
	fileEnd := fileOffset + fileLength
	errMalformed := errcode.New(errcode.Corrupt, "the sealed manifest's page at file offset %d is malformed", fileOffset)
	if codec.Unmarshal(encoded, &decoded) != nil || len(decoded.Parts) == 0 {
		return nil, errMalformed
	}
	pieces, partOffset := make([]Piece, 0, len(decoded.Parts)), decoded.FirstOffset
	for partIndex, part := range decoded.Parts {
		for index, entry := range part.Pieces {
			if entry.SourceIndex < 0 || entry.SourceIndex >= len(decoded.Sources) {
				return nil, errMalformed
			}
			piece := Piece{
				Piece: segment.Piece{
					PartNumber: part.Number, Offset: partOffset, FirstRow: entry.FirstRow, DataLength: entry.DataLength, TrailerLength: entry.TrailerLength,
					IsLast: index == len(part.Pieces)-1 && (partIndex < len(decoded.Parts)-1 || !decoded.IsContinued),
				},
				RowCount: entry.RowCount, Source: decoded.Sources[entry.SourceIndex], FileOffset: fileOffset,
			}
			if part.Salt != nil {
				piece.Salt = *part.Salt
			}
			if !piece.isValid() || piece.IsInExtent() != (part.Salt != nil) || piece.DataLength > fileEnd-fileOffset {
				return nil, errMalformed
			}
			pieces, partOffset, fileOffset = append(pieces, piece), partOffset+piece.DataLength, fileOffset+piece.DataLength
		}
		partOffset = 0
	}
	if fileOffset != fileEnd || len(pieces) == 0 {
		return nil, errMalformed
	}
	return slices.Clip(pieces), nil
}

func (p *Piece) isValid() bool {
	if p.IsInExtent() {
		return p.Validate() == nil
	}
	return p.Offset == 0 && p.FirstRow == 0 && p.RowCount == 0 && p.IsLast && p.DataLength >= 0 && p.DataLength <= catalog.MaxDataLength
}
