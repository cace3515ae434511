package queries

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
)

// GetSegmentPlacements returns the placement of each segment. It is 0 for a segment that is not
// registered, or that isVisible does not accept.
func (v *View) GetSegmentPlacements(ids []segment.ID, isVisible func(id segment.ID, bucket string) bool) []topology.PlacementID {
	placements := make([]topology.PlacementID, len(ids))
	for index, id := range ids {
		if found := v.FindSegment(id); found != nil && isVisible(id, found.Record.Descriptor.Bucket) {
			placements[index] = found.Record.Placement
		}
	}
	return placements
}

// GetSources returns the record of each segment. It is zero for one that is not registered, or whose bucket isVisible does not accept.
func (v *View) GetSources(ids []segment.ID, isVisible func(id segment.ID, bucket string) bool) []catalog.SegmentRecord {
	records := make([]catalog.SegmentRecord, len(ids))
	for index, id := range ids {
		if found := v.FindSegment(id); found != nil && isVisible(id, found.Record.Descriptor.Bucket) {
			records[index] = found.Record
		}
	}
	return records
}

// ListPlacementSegments returns one page of the per-placement index.
func (v *View) ListPlacementSegments(request *catalog.IndexRequest) *catalog.IndexPage {
	page, limit := &catalog.IndexPage{Totals: v.GetPlacementTotals(request.Placement)}, clampLimit(request.Limit, catalog.MaxSegmentBatchSize)
	if page.Totals.SegmentCount == 0 || page.Totals.LastSequence <= request.AfterSequence {
		return page
	}
	for key, record := range ScanAfter[schema.IndexRecord](v, schema.TableIndex, uint64(request.Placement), request.AfterSequence) {
		if page.IsTruncated = len(page.Entries) == limit; page.IsTruncated {
			break
		}
		page.Entries = append(page.Entries, record.MakeEntry(schema.GetLastNumber(key)))
	}
	return page
}

// GetPlacementTotals returns the counts of a placement's index.
func (v *View) GetPlacementTotals(placement topology.PlacementID) catalog.PlacementTotals {
	totals := catalog.PlacementTotals{SegmentCounts: map[int]int64{}}
	v.LoadRecord(schema.MakeKey(schema.TablePlacementTotals, uint64(placement)), &totals)
	return totals
}

func (v *View) FindSegment(id segment.ID) *schema.SegmentRecord {
	record := new(schema.SegmentRecord)
	if !v.LoadRecord(schema.MakeSegmentKey(id), record) {
		return nil
	}
	return record
}

func (v *View) RequireSegment(id segment.ID) *schema.SegmentRecord {
	record := new(schema.SegmentRecord)
	v.RequireRecord(schema.MakeSegmentKey(id), record)
	return record
}

// ListUnconfirmedSegments returns a page of the examined but unconfirmed entries of placement above afterSequence.
func (v *View) ListUnconfirmedSegments(placement topology.PlacementID, afterSequence uint64) (entries []catalog.IndexEntry) {
	for key := range ScanAfter[bool](v, schema.TableUnconfirmed, uint64(placement), afterSequence) {
		record := new(schema.IndexRecord)
		v.RequireRecord(schema.MakeIndexKey(placement, schema.GetLastNumber(key)), record)
		if entries = append(entries, record.MakeEntry(schema.GetLastNumber(key))); len(entries) == catalog.MaxSegmentBatchSize {
			break
		}
	}
	return entries
}

func (v *View) IsUnconfirmed(record *schema.SegmentRecord) bool {
	totals := v.GetPlacementTotals(record.Record.Placement)
	return totals.ExaminedSequence < record.Sequence && record.Sequence <= totals.RestoredSequence ||
		totals.UnconfirmedCount > 0 && v.LoadRecord(schema.MakeUnconfirmedKey(record), new(bool))
}

// FindUnconfirmedSegment returns nil for an index entry that has left placement or is confirmed.
func (v *View) FindUnconfirmedSegment(placement topology.PlacementID, sequence uint64) (*schema.IndexRecord, *schema.SegmentRecord) {
	if entry := new(schema.IndexRecord); v.LoadRecord(schema.MakeIndexKey(placement, sequence), entry) {
		if record := v.RequireSegment(entry.Descriptor.ComputeID()); v.IsUnconfirmed(record) {
			return entry, record
		}
	}
	return nil, nil
}
