package download

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/manifest"
	"github.com/tinmoor/coset/internal/coding/segment"
)

const (
	// Above maxCachedPieceCount, a version forgets the pages of its manifest, which it can load again. That is 512 GiB of full pieces.
	maxCachedPieceCount = 1 << 16
	// maxOpenPieceCount is the most pieces of extents whose decoders a version keeps. Another one takes microseconds to open.
	maxOpenPieceCount = 512
)

// piecePage is consecutive pieces of a version: a page of its manifest or of the catalog's parts, or all those parts.
type piecePage struct {
	index  int
	pieces []manifest.Piece
	// segments holds those of pieces that have been read. Version.mutex guards it.
	segments []*openSegment
}

func (p *piecePage) getEnd() int64 { return p.pieces[len(p.pieces)-1].GetFileEnd() }

// addSourceLocked returns the source of record, whose ID is id.
func (v *Version) addSourceLocked(record *catalog.SegmentRecord, id segment.ID) (*source, error) {
	if known := v.sources[id]; known != nil {
		return known, nil
	}
	key := v.binding.Key
	if v.head.record.Descriptor.IsCopy {
		key = anyKey
	}
	added, err := v.downloader.newSource(record, id, v.head.record.Descriptor.Bucket, key)
	if err != nil {
		return nil, err
	}
	if v.sources == nil {
		v.sources = map[segment.ID]*source{}
	}
	added.requiresVerification, v.sources[id] = v.head.requiresVerification, added
	return added, nil
}

// updatePlacements takes the placements of the known sources among records. A placement is not trusted, so they need no verification.
func (v *Version) updatePlacements(records []catalog.SegmentRecord) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.updatePlacementsLocked(records)
}

func (v *Version) updatePlacementsLocked(records []catalog.SegmentRecord) {
	for index := range records {
		if known := v.sources[records[index].Descriptor.ComputeID()]; known != nil {
			known.holders.SetPlacement(records[index].Placement)
		}
	}
}

func (v *Version) findPageIndexLocked(pageIndex int) (position int, isKnown bool) {
	return slices.BinarySearchFunc(v.pages, pageIndex, func(page *piecePage, index int) int { return cmp.Compare(page.index, index) })
}

// addPageLocked requires that the sources of pieces are known.
func (v *Version) addPageLocked(pageIndex int, pieces []manifest.Piece) error {
	for index := range pieces {
		if err := v.sources[pieces[index].Source.ID].checkPiece(&pieces[index]); err != nil {
			return err
		}
	}
	if position, isKnown := v.findPageIndexLocked(pageIndex); !isKnown {
		v.pages = slices.Insert(v.pages, position, &piecePage{index: pageIndex, pieces: pieces, segments: make([]*openSegment, len(pieces))})
		v.pieceCount += len(pieces)
	}
	return nil
}

func (v *Version) findPageLocked(offset int64) *piecePage {
	count := sort.Search(len(v.pages), func(index int) bool { return v.pages[index].pieces[0].FileOffset > offset })
	if count == 0 || v.pages[count-1].getEnd() <= offset {
		return nil
	}
	return v.pages[count-1]
}

// findPieceLocked returns the page and the index of the piece that holds offset, or a nil page.
func (v *Version) findPieceLocked(offset int64) (page *piecePage, index int) {
	if page = v.findPageLocked(offset); page != nil {
		index = sort.Search(len(page.pieces), func(index int) bool { return page.pieces[index].GetFileEnd() > offset })
	}
	return page, index
}

// locateOffset returns the piece that holds the file byte at offset, and the offset within it. If the page of that piece is not loaded,
// it returns the hinted piece, or nil.
func (v *Version) locateOffset(offset int64) (*openSegment, int64) {
	if !v.hasPieces {
		return v.head, offset
	}
	s := v.findOpenPiece(offset)
	if s == nil {
		if s = v.findHintedPiece(offset); s == nil {
			return nil, 0
		}
	}
	return s, offset - s.piece.FileOffset
}

// findOpenPiece returns nil if the page of offset is not loaded.
func (v *Version) findOpenPiece(offset int64) *openSegment {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	page, index := v.findPieceLocked(offset)
	if page == nil {
		return nil
	}
	opened := page.segments[index]
	if opened == nil {
		opened = v.openPieceLocked(&page.pieces[index])
		if v.openPieceCount < maxOpenPieceCount || !opened.piece.IsInExtent() {
			page.segments[index] = opened
			v.openPieceCount++
		}
	}
	return opened
}

func (v *Version) openPieceLocked(piece *manifest.Piece) *openSegment {
	return v.sources[piece.Source.ID].openPiece(piece, v.getBindingDigest(piece))
}

// getBindingDigest binds a source to the version's own key and upload, unless the version is a copy.
func (v *Version) getBindingDigest(piece *manifest.Piece) segment.BindingDigest {
	if piece.Source.BindingDigest != nil {
		return *piece.Source.BindingDigest
	}
	binding := segment.Binding{Key: v.binding.Key, Upload: v.binding.Upload, PartNumber: piece.PartNumber, Role: segment.RolePart}
	if piece.IsInExtent() {
		binding.PartNumber, binding.Role = 0, segment.RoleExtent
	}
	return binding.ComputeDigest(piece.Source.ID)
}

// findMissingOffset returns the first offset from start on whose page is not loaded, or end if there is none before end.
func (v *Version) findMissingOffset(start, end int64) int64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for v.hasPieces && start < end {
		page := v.findPageLocked(start)
		if page == nil {
			return start
		}
		start = page.getEnd()
	}
	return end
}

// loadPages loads the page of offset, and some of the later ones up to end.
func (v *Version) loadPages(ctx context.Context, offset, end int64) error {
	if v.hasManifest {
		return v.loadManifestPages(ctx, offset, end)
	}
	return v.loadPartPages(ctx, offset, end)
}

// hasScatteredPages reports whether pages are missing between loaded ones, and all would fit in memory.
func (v *Version) hasScatteredPages() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return len(v.pages) > 1 && v.pages[len(v.pages)-1].index-v.pages[0].index >= len(v.pages) &&
		(!v.hasManifest || v.size <= maxCachedPieceCount*segment.MaxPieceDataLength/2)
}

// HasCurrentParts reports whether a lookup could add nothing to the selected parts: they are loaded, and the map shows
// none of them moving.
func (v *Version) HasCurrentParts(selection catalog.PartSelection) bool {
	start, end := int64(0), v.size
	if selection.IsPartial {
		start = max(0, selection.Range.GetStart(v.size))
		end = start + min(max(1, selection.Range.Length), v.size-start)
	}
	clusterMap := v.downloader.catalog.GetCachedMap()
	if clusterMap == nil || !selection.IsPartial && !v.HasAllParts() {
		return false
	}
	isMoving := func(s *source) bool {
		id, _ := s.holders.GetLocation()
		placement := clusterMap.FindPlacement(id)
		return placement == nil || placement.Successor != 0
	}
	if v.hasManifest {
		return !slices.ContainsFunc(v.hintedSources, isMoving)
	}
	// A lookup would return all these parts. A read finds the new placement of those that it needs.
	if v.partCount > catalog.PartsPerPage && !v.head.record.Descriptor.IsSigned {
		return true
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for offset := start; offset < end && v.hasPieces; {
		page, index := v.findPieceLocked(offset)
		if page == nil || isMoving(v.sources[page.pieces[index].Source.ID]) {
			return false
		}
		offset = page.pieces[index].GetFileEnd()
	}
	return true
}
