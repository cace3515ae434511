package download

import (
	"context"
	"errors"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/manifest"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

// The layout hint lets a read fetch rows in the same round trip as the head. It decodes them only as the piece that the manifest names.

// setHint takes the lookup that opens a version with a manifest.
func (v *Version) setHint(record *catalog.Version) error {
	v.size, v.hasPieces, v.hasManifest, v.hint, v.manifestSlot = record.Size, true, true, record.Sources.Hint, make(chan struct{}, 1)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, sourceRecord := range record.Sources.Records {
		added, err := v.addSourceLocked(&sourceRecord, sourceRecord.Descriptor.ComputeID())
		if err != nil {
			return err
		}
		v.hintedSources = append(v.hintedSources, added)
	}
	return nil
}

// findHintedPiece returns nil unless the hint puts offset in a signed segment. Format 1 needs digests, which only a real piece can request.
func (v *Version) findHintedPiece(offset int64) *openSegment {
	hinted, isFound := manifest.FindHintedPiece(v.hint, offset)
	if !isFound || hinted.SourceIndex >= len(v.hintedSources) || !v.hintedSources[hinted.SourceIndex].record.Descriptor.IsSigned {
		return nil
	}
	hintedSource := v.hintedSources[hinted.SourceIndex]
	piece := manifest.NewSegmentPiece(&hintedSource.record, hinted.FileOffset)
	if hintedSource.record.Descriptor.IsExtent {
		// All blocks of an extent are full, so the rows of the data do not depend on the trailer.
		piece.Piece, piece.RowCount = segment.Piece{FirstRow: hinted.FirstRow, DataLength: hinted.DataLength}, 1
	}
	if piece.DataLength != hinted.DataLength || hintedSource.checkPiece(&piece) != nil {
		return nil
	}
	s := hintedSource.openPiece(&piece, segment.BindingDigest{})
	s.isHinted = true
	return s
}

// readHinted is readSpans for a hinted piece. It holds no slot while it waits for the manifest, whose fetch needs one too.
func (v *Version) readHinted(ctx context.Context, hinted *openSegment, spans []rowSpan, releaseSlot func()) error {
	var f *fetch
	progress := newReadProgress(hinted)
	servers, fetchErr := hinted.resolveServers(ctx, false, v.downloader.Timeout)
	if fetchErr == nil {
		f = newFetch(hinted, servers, hinted.listRanges(spans, true), false)
		fetchErr = hinted.runFetch(ctx, f, spans, progress)
	}
	releaseSlot()
	s, err := v.confirmHint(ctx, hinted)
	isDecoded := err == nil && fetchErr == nil && s.decodeFetch(ctx, f, nil, spans) == nil
	if f != nil {
		f.release()
	}
	switch {
	case err != nil:
		return err
	case errors.Is(fetchErr, transfer.ErrRefused):
		return fetchErr
	case isDecoded:
		s.progressTime.Store(int64(wait.GetMonotonicTime()))
		return nil
	case fetchErr == nil:
		progress = newReadProgress(s)
	}
	return s.continueRead(ctx, spans, progress)
}

// confirmHint returns the manifest's piece at the position of hinted.
func (v *Version) confirmHint(ctx context.Context, hinted *openSegment) (*openSegment, error) {
	offset := hinted.piece.FileOffset
	s := v.findOpenPiece(offset)
	for ; s == nil; s = v.findOpenPiece(offset) {
		if err := v.loadManifestPages(ctx, offset, offset+1); err != nil {
			return nil, err
		}
	}
	if s.source != hinted.source || s.piece.FileOffset != offset || s.piece.FirstRow != hinted.piece.FirstRow || s.piece.DataLength != hinted.piece.DataLength ||
		!s.piece.IsInExtent() && s.piece.TrailerLength != hinted.piece.TrailerLength {
		return nil, errcode.New(errcode.Corrupt, "the catalog's layout hint differs from the signed manifest at offset %d", offset)
	}
	return s, nil
}
