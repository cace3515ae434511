package download

import (
	"cmp"
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/download/recovery"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
)

// checkRowCount is the number of rows that CheckShares fetches at a time.
const checkRowCount = 128

// SegmentCheck is the result of CheckShares for one segment.
type SegmentCheck struct {
	ID        segment.ID
	Dimension int
	// ExtentLength is the committed share length of an extent, and otherwise 0.
	ExtentLength int64
	// Servers holds the server of each share index.
	Servers []topology.ServerID
	// Failed holds the shares that a server refused, or that differ from the authenticated decode.
	Failed mrlrc.ShareSet
	// Unconfirmed holds the shares of which a range was too late, or was unverified and so may have been replaced since.
	Unconfirmed mrlrc.ShareSet
	// HasFormerHolders means that some of Servers are outside the placement, whose own shares did not suffice.
	HasFormerHolders bool
	// IsDisputed means that some key blocks or dead rows are wrong, but are not in Failed, because the check cannot tell which.
	IsDisputed bool
}

// listSegments returns the pieces of each stored segment of the version, in the order of their rows.
func (v *Version) listSegments(ctx context.Context) ([][]*openSegment, error) {
	pieces, err := v.listPieces(ctx)
	if err != nil {
		return nil, err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	segments, positions := [][]*openSegment{{v.head}}, map[segment.ID]int{}
	for index := range pieces {
		id := pieces[index].Source.ID
		if positions[id] == 0 {
			positions[id], segments = len(segments), append(segments, nil)
		}
		segments[positions[id]] = append(segments[positions[id]], v.openPieceLocked(&pieces[index]))
	}
	for _, opened := range segments {
		slices.SortFunc(opened, func(a, b *openSegment) int { return cmp.Compare(a.piece.FirstRow, b.piece.FirstRow) })
	}
	return segments, nil
}

// CheckShares fetches every row from every server that answers, parities included, authenticates it, and reports the
// wrong shares to their servers. HasAllParts must hold.
func (v *Version) CheckShares(ctx context.Context) ([]SegmentCheck, error) {
	if _, err := v.ReadTrailer(ctx); err != nil {
		return nil, err
	}
	segments, err := v.listSegments(ctx)
	if err != nil {
		return nil, err
	}
	var checks []SegmentCheck
	for _, pieces := range segments {
		check, err := checkShares(ctx, pieces)
		for count := 0; (recovery.HasSelectedOtherHolders(err) || hasSelectedGeneration(err)) && count < recovery.MaxSelectionCount; count++ {
			check, err = checkShares(ctx, pieces)
		}
		if err != nil {
			return nil, err
		}
		checks = append(checks, *check)
	}
	return checks, nil
}

// checkShares checks all rows of the stored segment of pieces.
func checkShares(ctx context.Context, pieces []*openSegment) (*SegmentCheck, error) {
	first := pieces[0]
	servers, err := first.resolveServers(ctx, false, first.downloader.Timeout)
	if err != nil {
		return nil, err
	}
	check, nextRow := &SegmentCheck{ID: first.id, Dimension: first.code.GetDimension(), Servers: servers}, int64(0)
	for _, s := range pieces {
		if err := s.checkDeadRows(ctx, check, nextRow, s.piece.FirstRow); err != nil {
			return nil, err
		}
		if err := s.checkPieceRows(ctx, check); err != nil {
			return nil, err
		}
		nextRow = s.piece.FirstRow + s.layout.GetRowCount()
		s.decoder.Store(nil) // An extent may have thousands of pieces.
	}
	if first.record.Descriptor.IsExtent {
		rowCount := max(nextRow, min(first.record.DataLength/first.layout.GetRowPayloadSize(), catalog.MaxExtentRowCount))
		if check.ExtentLength, err = segment.GetRowOffset(rowCount), first.checkDeadRows(ctx, check, nextRow, rowCount); err != nil {
			return nil, err
		}
	}
	check.HasFormerHolders = first.holders.HasFoundHolders()
	return check, nil
}

func (s *openSegment) checkPieceRows(ctx context.Context, check *SegmentCheck) error {
	for firstRow := int64(0); firstRow < s.layout.GetRowCount(); firstRow += checkRowCount {
		spans := []rowSpan{{firstRow: firstRow, rowCount: min(checkRowCount, s.layout.GetRowCount()-firstRow)}}
		err := s.tryRecoverSpans(ctx, check.Servers, spans, newReadProgress(s))
		spans[0].plaintext.Release()
		if err != nil {
			return err
		}
		check.Failed, check.IsDisputed = check.Failed.Union(s.holders.GetFailedShares()), check.IsDisputed || spans[0].isDisputed
		check.Unconfirmed = check.Unconfirmed.Union(s.code.GetShape().GetAllShares().Subtract(spans[0].confirmed))
	}
	return nil
}

// checkDeadRows checks rows of the extent that the version does not use. Their salt is gone, so only the code's distance can name a
// wrong share, and only if all shares answer.
func (s *openSegment) checkDeadRows(ctx context.Context, check *SegmentCheck, firstRow, endRow int64) error {
	allShares := s.code.GetShape().GetAllShares()
	for ; firstRow < endRow; firstRow += checkRowCount {
		rows := shareapi.Range{Offset: segment.GetRowOffset(firstRow), Length: min(checkRowCount, endRow-firstRow) * segment.BlockSize}
		f := newFetch(s, check.Servers, []shareapi.Range{rows}, true)
		err := f.run(ctx, true, newReadProgress(s).getDeadline)
		check.Failed, check.Unconfirmed = check.Failed.Union(f.refused), check.Unconfirmed.Union(allShares.Subtract(f.received)).Union(f.unverified)
		if err == nil && f.received == allShares {
			wrong, isDecided := segment.FindWrongRows(s.code, s.id, f.bodies, firstRow)
			if check.Failed, check.IsDisputed = check.Failed.Union(wrong), check.IsDisputed || !isDecided; !wrong.IsEmpty() {
				s.reportWrongShares(check.Servers, wrong, f.generation)
			}
		}
		if f.release(); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}
