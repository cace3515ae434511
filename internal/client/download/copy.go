package download

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/client/manifest"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// verifiedSourceConcurrency is the number of sources that VerifySources reads at a time.
const verifiedSourceConcurrency = 16

// ListPiecesForCopy returns the verified pieces of a version for which HasAllParts holds, each with the digest of its source's binding.
func (v *Version) ListPiecesForCopy(ctx context.Context) ([]manifest.Piece, error) {
	if _, err := v.ReadTrailer(ctx); err != nil {
		return nil, err
	}
	if !v.hasPieces {
		piece := v.head.piece
		// The binding has the part number 0, whatever the catalog's record says.
		piece.PartNumber, piece.Source.BindingDigest = 0, &v.head.digest
		return []manifest.Piece{piece}, nil
	}
	pieces, err := v.listPieces(ctx)
	pieces = slices.Clone(pieces)
	for index := range pieces {
		pieces[index].Source.BindingDigest = new(v.getBindingDigest(&pieces[index]))
	}
	return pieces, err
}

// VerifySources authenticates one row of each segment that holds bytes of the version, and returns their IDs. A manifest alone shows
// nothing: it may name a segment that was sealed for another key. HasAllParts must hold.
func (v *Version) VerifySources(ctx context.Context) (ids []segment.ID, err error) {
	if _, err := v.ReadTrailer(ctx); err != nil || !v.hasPieces {
		return []segment.ID{v.head.id}, err
	}
	segments, err := v.listSegments(ctx)
	if err != nil {
		return nil, err
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(verifiedSourceConcurrency)
	for _, pieces := range segments[1:] {
		ids = append(ids, pieces[0].id)
		reads.Go(func() error {
			spans := []rowSpan{{firstRow: pieces[0].layout.GetRowCount() - 1, rowCount: 1}}
			defer func() { spans[0].plaintext.Release() }()
			return pieces[0].readSpans(ctx, spans)
		})
	}
	return ids, reads.Wait()
}
