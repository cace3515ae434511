// Package manifest encodes where the bytes of a version are: the manifest that its head seals, and the layout hint that the catalog keeps.
// It does no I/O. docs/formats.md specifies both.
package manifest

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// Source is a segment that holds bytes of a version: an extent, or a part or plain version of format 1 or 2.
type Source struct {
	_  struct{} `cbor:",toarray"`
	ID segment.ID
	// BindingDigest is set only in a copy. Otherwise a reader computes it from the key and the upload of the head.
	BindingDigest *segment.BindingDigest
}

// Piece is consecutive bytes of a version in one source. Outside an extent it is the whole segment, and its Salt and rows are zero.
type Piece struct {
	segment.Piece
	RowCount int64
	Source   Source
	// FileOffset is the position of the piece's data in the version.
	FileOffset int64
}

// IsInExtent reports whether the piece's source is an extent.
func (p *Piece) IsInExtent() bool { return p.RowCount > 0 }

// IsPlainVersion reports whether the piece is all of another version's head.
func (p *Piece) IsPlainVersion() bool { return !p.IsInExtent() && p.PartNumber == 0 }

// GetFileEnd returns the position in the version that follows the piece's data.
func (p *Piece) GetFileEnd() int64 { return p.FileOffset + p.DataLength }

// ListPieces returns the pieces of a file that consists of parts.
func ListPieces(parts []catalog.Part) (pieces []Piece) {
	var fileOffset int64
	for _, part := range parts {
		if part.Appended == nil {
			pieces = append(pieces, NewSegmentPiece(&part.Segment, fileOffset))
			fileOffset += part.Segment.DataLength
			continue
		}
		partStart := fileOffset
		for index, piece := range part.Appended.Pieces {
			pieces = append(pieces, Piece{
				Piece: segment.Piece{
					PartNumber: part.Appended.Number, Salt: part.Appended.Salt, Offset: fileOffset - partStart, FirstRow: piece.FirstRow,
					DataLength: piece.DataLength, TrailerLength: piece.TrailerLength, IsLast: index == len(part.Appended.Pieces)-1,
				},
				RowCount: piece.RowCount, Source: Source{ID: piece.Extent}, FileOffset: fileOffset,
			})
			fileOffset += piece.DataLength
		}
	}
	return pieces
}

// NewAppendedPart is the inverse of ListPieces for the pieces of one part in extents.
func NewAppendedPart(pieces []Piece) *catalog.AppendedPart {
	part := &catalog.AppendedPart{Number: pieces[0].PartNumber, Salt: pieces[0].Salt, Pieces: make([]catalog.Piece, len(pieces))}
	for index, piece := range pieces {
		part.Pieces[index] = catalog.Piece{
			Extent: piece.Source.ID, FirstRow: piece.FirstRow, RowCount: piece.RowCount, DataLength: piece.DataLength, TrailerLength: piece.TrailerLength,
		}
	}
	return part
}

// NewSegmentPiece returns the piece that is all of a segment of format 1 or 2.
func NewSegmentPiece(record *catalog.SegmentRecord, fileOffset int64) Piece {
	return Piece{
		Piece:  segment.Piece{PartNumber: record.PartNumber, DataLength: record.DataLength, TrailerLength: record.TrailerLength, IsLast: true},
		Source: Source{ID: record.Descriptor.ComputeID()}, FileOffset: fileOffset,
	}
}

// Encoded is everything that the head of a version and its commit need.
type Encoded struct {
	// Payload is the data of the head. It is empty unless the manifest has pages.
	Payload []byte
	// Root belongs in the head's trailer.
	Root *Root
	// Summary belongs in the commit.
	Summary *catalog.ManifestSummary
}

// Encode returns the manifest of a file that consists of parts, of which there must be at least one. A stream is one part with the number 0.
func Encode(parts []catalog.Part) *Encoded { return EncodePieces(ListPieces(parts)) }

// EncodePieces is Encode for the result of ListPieces.
func EncodePieces(pieces []Piece) *Encoded {
	summary, sourceIndexes := &catalog.ManifestSummary{Size: pieces[len(pieces)-1].GetFileEnd()}, map[segment.ID]int{}
	root := &Root{Size: summary.Size}
	for _, piece := range pieces {
		index, isListed := sourceIndexes[piece.Source.ID]
		if !isListed {
			index, sourceIndexes[piece.Source.ID] = len(summary.Sources), len(summary.Sources)
			summary.Sources = append(summary.Sources, catalog.SourceUse{ID: piece.Source.ID})
		}
		summary.Sources[index].RowCount = max(summary.Sources[index].RowCount, piece.FirstRow+piece.RowCount)
		if piece.IsLast && piece.PartNumber > 0 {
			root.PartCount++
		}
	}
	summary.Hint = encodeHint(pieces, sourceIndexes)
	return &Encoded{Payload: root.addPages(pieces), Root: root, Summary: summary}
}
