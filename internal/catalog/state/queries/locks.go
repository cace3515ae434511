package queries

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// ListDueLockEnds returns the earliest of those that are due at now, up to limit.
func (v *View) ListDueLockEnds(now objectlock.Time, limit int) (ends []schema.LockEnd) {
	for _, end := range ScanRecords[schema.LockEnd](v, schema.MakeKey(schema.TableLockEnd), schema.MakeKey(schema.TableLockEnd, uint64(now)+1)) {
		if ends = append(ends, *end); len(ends) == limit {
			break
		}
	}
	return ends
}

// GetLockLogState returns the zero value for a catalog that has had neither a lock nor a restore.
func (v *View) GetLockLogState() (logState schema.LockLogState) {
	v.LoadRecord(schema.LockLogStateKey, &logState)
	return logState
}

// ListLockLog returns the first page of selected.
func (v *View) ListLockLog(selected objectlock.LogRange) (*objectlock.LogPage, error) {
	if last := v.GetLockLogState().LastSequence; selected.After >= selected.Through || selected.Through > last {
		return nil, errcode.New(errcode.Invalid, "the range is from %d to %d, and the lock log ends at %d", selected.After, selected.Through, last)
	}
	page, size := &objectlock.LogPage{LogRange: selected}, 0
	for key, record := range ScanRecords[[]byte](v, schema.MakeKey(schema.TableLockLog, selected.After+1), schema.MakeKey(schema.TableLockLog, selected.Through+1)) {
		page.Entries = append(page.Entries, objectlock.LogEntry{Sequence: schema.GetLastNumber(key), Record: *record})
		if size += len(*record); size >= objectlock.MaxPageSize {
			page.Through = schema.GetLastNumber(key)
			break
		}
	}
	return page, nil
}

// NeedsLockSurvey reports whether a restored state may lack a lock on any version, even on one that it has retired or erased.
func (v *View) NeedsLockSurvey(clusterMap *topology.Map) bool {
	return clusterMap.HasProtectedShares && v.GetLockLogState().NeedsSurvey
}

// SelectUsable returns object, which may be nil, or nil if its lock does not permit use. Before format 6 it always returns object,
// because a voter of release 0.5.0 must give the same result.
func (v *View) SelectUsable(object *schema.ObjectRecord, use objectlock.Use) *schema.ObjectRecord {
	if object != nil && !object.Lock.Permits(use, false) && v.hasFormat6() {
		return nil
	}
	return object
}

// hasFormat6 reads the cluster record until it has that format, which it then keeps.
func (v *View) hasFormat6() bool {
	v.isFormat6Known = v.isFormat6Known || v.GetCluster().Map.HasFormat6()
	return v.isFormat6Known
}

// ListSegmentsToLock returns the segments of the version whose lock request would add or prolong, and the placements of the
// unconfirmed ones. It returns none for a request that does neither.
func (v *View) ListSegmentsToLock(request *catalog.SetLockRequest) (statements []keyrenewal.Statement, unconfirmed map[topology.PlacementID]bool) {
	object := v.FindObject(request.Bucket, request.Key)
	if request.Version != nil {
		var entry *schema.HistoryRecord
		object, entry = v.ResolveVersion(request.Bucket, request.Key, *request.Version)
		if object == nil && entry != nil {
			object = entry.Object
		}
	}
	if object == nil {
		return nil, nil
	}
	change := request.Change
	addsHold := change.HasLegalHold != nil && *change.HasLegalHold && !object.Lock.HasLegalHold
	addsRetention := change.Retention != nil && (change.Retention.Until > object.Lock.Until ||
		change.Retention.Mode == objectlock.Compliance && object.Lock.Mode != objectlock.Compliance)
	if !addsHold && !addsRetention {
		return nil, nil
	}
	ids := slices.AppendSeq([]segment.ID{object.Head}, v.ScanListedSegments(object.PartList))
	unconfirmed = map[topology.PlacementID]bool{}
	for _, id := range ids {
		if record := v.RequireSegment(id); v.IsUnconfirmed(record) {
			unconfirmed[record.Record.Placement] = true
		}
	}
	statements, _ = v.GetDecisions(ids)
	return statements, unconfirmed
}
