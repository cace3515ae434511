package download

import (
	"context"

	"github.com/tinmoor/coset/internal/client/download/recovery"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
)

// checkRowCount is the number of rows that CheckShares fetches at a time.
const checkRowCount = 128

// SegmentCheck is the result of CheckShares for one segment.
type SegmentCheck struct {
	ID        segment.ID
	Dimension int
	// Servers holds the server of each share index.
	Servers []topology.ServerID
	// Failed holds the shares that a server refused, or that differ from the authenticated decode.
	Failed mrlrc.ShareSet
	// Unconfirmed holds the shares of which a range was too late, or was unverified and so may have been replaced since.
	Unconfirmed mrlrc.ShareSet
	// HasFormerHolders means that some of Servers are outside the placement, whose own shares did not suffice.
	HasFormerHolders bool
	// IsDisputed means that some key blocks are wrong, but are not in Failed, because the check cannot tell which.
	IsDisputed bool
}

func (v *Version) listSegments() []*openSegment {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	segments := []*openSegment{v.head}
	for _, run := range v.runs {
		for index := range run.records {
			segments = append(segments, v.openPartLocked(run, index))
		}
	}
	return segments
}

// CheckShares fetches every row from every server that answers, parities included, authenticates it, and reports the
// wrong shares to their servers. HasAllParts must hold.
func (v *Version) CheckShares(ctx context.Context) ([]SegmentCheck, error) {
	if _, err := v.ReadTrailer(ctx); err != nil {
		return nil, err
	}
	var checks []SegmentCheck
	for _, s := range v.listSegments() {
		check, err := s.checkShares(ctx)
		for count := 0; recovery.HasSelectedOtherHolders(err) && count < recovery.MaxSelectionCount; count++ {
			check, err = s.checkShares(ctx)
		}
		if err != nil {
			return nil, err
		}
		checks = append(checks, *check)
	}
	return checks, nil
}

func (s *openSegment) checkShares(ctx context.Context) (*SegmentCheck, error) {
	servers, err := s.resolveServers(ctx, false, s.downloader.Timeout)
	if err != nil {
		return nil, err
	}
	check := &SegmentCheck{ID: s.id, Dimension: s.code.GetDimension(), Servers: servers}
	for firstRow := int64(0); firstRow < s.layout.GetRowCount(); firstRow += checkRowCount {
		spans := []rowSpan{{firstRow: firstRow, rowCount: min(checkRowCount, s.layout.GetRowCount()-firstRow)}}
		err := s.tryRecoverSpans(ctx, servers, spans, newReadProgress(s))
		spans[0].plaintext.Release()
		if err != nil {
			return nil, err
		}
		check.Failed, check.IsDisputed = check.Failed.Union(s.holders.GetFailedShares()), check.IsDisputed || spans[0].isDisputed
		check.Unconfirmed = check.Unconfirmed.Union(s.code.GetShape().GetAllShares().Subtract(spans[0].confirmed))
	}
	check.HasFormerHolders = s.holders.HasFoundHolders()
	return check, nil
}
