package queries

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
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
	v.addGenerations(request.Placement, page.Entries)
	return page
}

// addGenerations completes entries, which are in the order of the placement's index.
func (v *View) addGenerations(placement topology.PlacementID, entries []catalog.IndexEntry) {
	if len(entries) == 0 {
		return
	}
	rounds, records := v.GetRounds(&v.GetCluster().Map, placement), map[uint64]schema.GenerationRecord{}
	for key, record := range ScanRecords[schema.GenerationRecord](v, schema.MakeKey(schema.TableGeneration, uint64(placement), entries[0].Sequence),
		schema.MakeKey(schema.TableGeneration, uint64(placement), entries[len(entries)-1].Sequence+1)) {
		records[schema.GetLastNumber(key)] = *record
	}
	for position := range entries {
		entry := &entries[position]
		record := records[entry.Sequence]
		due := record.GetDueRounds(entry.Sequence, rounds)
		entry.Decision, entry.IsKeyDue, entry.AreRowsDue = record.Decision, due.Keys != 0, due.Rows != 0
	}
}

// GetRounds returns the latest rounds of a placement.
func (v *View) GetRounds(clusterMap *topology.Map, placement topology.PlacementID) schema.Rounds {
	if clusterMap.RenewalRound == 0 {
		return schema.Rounds{}
	}
	return schema.Rounds{Keys: clusterMap.RenewalRound, Rows: v.GetPlacementTotals(placement).RowRound}
}

// GetGenerationRecord returns the zero value if the segment has none.
func (v *View) GetGenerationRecord(clusterMap *topology.Map, record *schema.SegmentRecord) (generation schema.GenerationRecord) {
	if clusterMap.MayHaveGenerations() {
		v.LoadRecord(schema.MakeGenerationKey(record), &generation)
	}
	return generation
}

// GetDecisions returns the statement on each of ids, and the sequence of its index entry.
func (v *View) GetDecisions(ids []segment.ID) (statements []keyrenewal.Statement, sequences []uint64) {
	clusterMap := &v.GetCluster().Map
	statements, sequences = make([]keyrenewal.Statement, len(ids)), make([]uint64, len(ids))
	for index, id := range ids {
		statements[index].ID = id
		if record := v.FindSegment(id); record != nil {
			statements[index], sequences[index] = record.MakeStatement(id, v.GetGenerationRecord(clusterMap, record).Decision), record.Sequence
		}
	}
	return statements, sequences
}

// GetRenewalBatch returns the zero value if the placement has none.
func (v *View) GetRenewalBatch(placement topology.PlacementID) *keyrenewal.Batch {
	batch := new(keyrenewal.Batch)
	v.LoadRecord(schema.MakeRenewalBatchKey(placement), batch)
	return batch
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
	v.addGenerations(placement, entries)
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
