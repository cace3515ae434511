package download

import (
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/manifest"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// maxLoadedPageCount is the most pages of a manifest in one fetch.
const maxLoadedPageCount = 8

func (v *Version) verifyManifestRoot(root *manifest.Root) error {
	if root.Size != v.size || root.PartCount != v.partCount || !v.head.record.Descriptor.IsSigned {
		return errcode.New(errcode.Corrupt, "the catalog's size or number of parts differs from the signed manifest's")
	}
	return root.Validate(v.head.piece.DataLength)
}

// loadManifestPages is loadPages for a version with a manifest.
func (v *Version) loadManifestPages(ctx context.Context, offset, end int64) error {
	trailer, err := v.ReadTrailer(ctx)
	if err != nil {
		return err
	}
	select {
	case v.manifestSlot <- struct{}{}:
		defer func() { <-v.manifestSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if v.findMissingOffset(offset, offset+1) != offset {
		return nil
	}
	ranges := trailer.Manifest.ListPageRanges()
	ranges = slices.DeleteFunc(ranges, func(page manifest.PageRange) bool {
		return page.FileOffset+page.FileLength <= offset || page.FileOffset >= end
	})
	if len(ranges) == 0 {
		return errcode.New(errcode.Corrupt, "the sealed manifest has no page for offset %d", offset)
	}
	ranges = ranges[:min(len(ranges), maxLoadedPageCount)]
	pages, err := v.readManifestPages(ctx, trailer.Manifest, ranges)
	if err != nil {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.pieceCount > maxCachedPieceCount {
		v.pages, v.pieceCount, v.openPieceCount = nil, 0, 0
	}
	for index, pieces := range pages {
		if err := v.addPageLocked(ranges[index].Index, pieces); err != nil {
			return err
		}
	}
	return nil
}

// readManifestPages returns the pieces of consecutive pages, and makes their sources known.
func (v *Version) readManifestPages(ctx context.Context, root *manifest.Root, ranges []manifest.PageRange) ([][]manifest.Piece, error) {
	encoded, encodedOffset := root.OnlyPage, int64(0)
	if encoded == nil {
		start, last := ranges[0].EncodedOffset, ranges[len(ranges)-1]
		spans := make([]rowSpan, 1)
		spans[0].firstRow, spans[0].rowCount = v.head.layout.GetRows(start, last.EncodedOffset+last.EncodedLength-start)
		err := v.head.readSpans(ctx, spans)
		defer spans[0].plaintext.Release()
		if err != nil {
			return nil, err
		}
		encoded, encodedOffset = spans[0].plaintext.Bytes, spans[0].firstRow*v.head.layout.GetRowPayloadSize()
	}
	pages := make([][]manifest.Piece, len(ranges))
	for index, page := range ranges {
		pieces, err := manifest.DecodePage(encoded[page.EncodedOffset-encodedOffset:][:page.EncodedLength], page.FileOffset, page.FileLength)
		if err != nil {
			return nil, err
		}
		// Servers store the head of a copy only for a writer who may read every key.
		if !v.head.record.Descriptor.IsCopy && slices.ContainsFunc(pieces, func(piece manifest.Piece) bool { return piece.Source.BindingDigest != nil }) {
			return nil, errcode.New(errcode.Corrupt, "the manifest has a source of another key, but its head is no copy")
		}
		pages[index] = pieces
	}
	return pages, v.loadSources(ctx, pages...)
}

// loadSources asks the catalog for those sources of pieces that are not known.
func (v *Version) loadSources(ctx context.Context, pieces ...[]manifest.Piece) error {
	var ids []segment.ID
	isListed := map[segment.ID]bool{}
	v.mutex.Lock()
	for _, page := range pieces {
		for index := range page {
			if id := page[index].Source.ID; v.sources[id] == nil && !isListed[id] {
				ids, isListed[id] = append(ids, id), true
			}
		}
	}
	v.mutex.Unlock()
	records, err := v.downloader.getSources(ctx, ids)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for index := 0; err == nil && index < len(records); index++ {
		_, err = v.addSourceLocked(&records[index], ids[index])
	}
	return err
}

// getSources returns the record of each of ids.
func (d *Downloader) getSources(ctx context.Context, ids []segment.ID) (records []catalog.SegmentRecord, err error) {
	if len(ids) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, d.Timeout, transfer.ErrTimeout)
	defer cancel()
	for batch := range slices.Chunk(ids, catalog.MaxSegmentBatchSize) {
		found, err := d.catalog.GetSources(ctx, batch)
		if err != nil {
			return nil, err
		}
		records = append(records, found...)
	}
	for index, record := range records {
		if record.Placement == 0 {
			return nil, errVersionExpired
		} else if record.Descriptor.ComputeID() != ids[index] {
			return nil, errcode.New(errcode.Corrupt, "the catalog returned another segment for %s", ids[index])
		}
	}
	return records, nil
}

// listPieces returns all pieces of a version for which HasAllParts holds. Their sources are known, and can hold them.
func (v *Version) listPieces(ctx context.Context) (pieces []manifest.Piece, err error) {
	if !v.hasManifest {
		return v.listCatalogPieces(), nil
	}
	trailer, err := v.ReadTrailer(ctx)
	if err != nil {
		return nil, err
	}
	for ranges := range slices.Chunk(trailer.Manifest.ListPageRanges(), maxLoadedPageCount) {
		pages, err := v.readManifestPages(ctx, trailer.Manifest, ranges)
		if err != nil {
			return nil, err
		}
		pieces = append(pieces, slices.Concat(pages...)...)
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for index := 0; err == nil && index < len(pieces); index++ {
		err = v.sources[pieces[index].Source.ID].checkPiece(&pieces[index])
	}
	return pieces, err
}
