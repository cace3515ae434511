package queries

import (
	"encoding/hex"
	"slices"
	"strings"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

// auditHistoryStepLength is the number of audit records that one call of AuditHistory.Advance reads.
const auditHistoryStepLength = 1 << 14

// AuditHistory tells from the audit log which versions were destroyed before format 4, which has no periods of them.
// It is a cache of one voter, and not safe for concurrent use. The zero value is empty.
type AuditHistory struct {
	clusterID uint64
	// changes holds, for each key that has lost a version, its records up to collectedSequence.
	changes map[catalog.KeyReference][]versionChange
	// searchedSequence is the last record that was searched for such keys.
	searchedSequence, collectedSequence uint64
	// trimmedUntil is the time of the first collected record if the log had lost earlier ones.
	trimmedUntil catalog.Timestamp
}

// versionChange makes a version current or destroys it. The id of a new delete marker is zero, because the log lacks it.
type versionChange struct {
	time        catalog.Timestamp
	id          catalog.Tag
	isDestroyed bool
}

func parseVersionChange(record *catalog.AuditRecord) (change versionChange, isChange bool) {
	change = versionChange{time: record.Time, isDestroyed: record.Action == catalog.AuditDeleteVersion || record.Action == catalog.AuditPurge}
	if !change.isDestroyed && record.Action != catalog.AuditWrite && record.Action != catalog.AuditUndelete {
		return change, record.Action == catalog.AuditDelete
	}
	id, err := hex.DecodeString(record.Detail)
	isChange = err == nil && copy(change.id[:], id) == len(change.id)
	return change, isChange
}

// NeedsAuditHistory reports whether query concerns a time before format 4.
func (v *View) NeedsAuditHistory(query *catalog.DestroyedVersionQuery) bool {
	return !query.IncludesLaterTimes && v.GetCluster().Map.Origin.LackedFormat4At(query.Time.ToTime())
}

// Advance does a bounded part of two passes over the log, and reports whether the history is complete.
func (h *AuditHistory) Advance(v *View) (isComplete bool) {
	if clusterID := v.GetCluster().ClusterID; h.changes == nil || h.clusterID != clusterID {
		*h = AuditHistory{clusterID: clusterID, changes: map[catalog.KeyReference][]versionChange{}}
	}
	if !v.visitVersionChanges(&h.searchedSequence, func(key catalog.KeyReference, change versionChange) {
		if _, isKnown := h.changes[key]; change.isDestroyed && !isKnown {
			h.changes[key], h.collectedSequence = nil, 0
		}
	}) {
		return false
	}
	if h.collectedSequence == 0 {
		h.restartCollection(v)
	}
	return len(h.changes) == 0 || v.visitVersionChanges(&h.collectedSequence, func(key catalog.KeyReference, change versionChange) {
		if changes, isKnown := h.changes[key]; isKnown {
			h.changes[key] = append(changes, change)
		}
	})
}

func (h *AuditHistory) restartCollection(v *View) {
	for key := range h.changes {
		h.changes[key] = nil
	}
	for key, first := range ScanRecords[catalog.AuditRecord](v, schema.MakeKey(schema.TableAudit), schema.MakePrefixEnd(schema.MakeKey(schema.TableAudit))) {
		if schema.GetLastNumber(key) > 1 {
			h.trimmedUntil = first.Time
		}
		return
	}
}

// visitVersionChanges advances sequence by one step, and reports whether that has reached format 4 or the end of the log.
func (v *View) visitVersionChanges(sequence *uint64, visit func(catalog.KeyReference, versionChange)) (isFinished bool) {
	origin, count := v.GetCluster().Map.Origin, 0
	for key, record := range ScanRecords[catalog.AuditRecord](v, schema.MakeKey(schema.TableAudit, *sequence+1), schema.MakePrefixEnd(schema.MakeKey(schema.TableAudit))) {
		if count++; count > auditHistoryStepLength {
			return false
		}
		if change, isChange := parseVersionChange(record); isChange {
			if !origin.LackedFormat4At(record.Time.ToTime().Add(-maxAuditDisorder)) {
				break
			}
			visit(catalog.KeyReference{Bucket: record.Bucket, Key: record.Key}, change)
		}
		*sequence = schema.GetLastNumber(key)
	}
	return true
}

// HasDestroyedVersion is that of View, for a complete history.
func (h *AuditHistory) HasDestroyedVersion(v *View, query *catalog.DestroyedVersionQuery) bool {
	if query.Time < h.trimmedUntil || h.isDestroyedDuring(v, catalog.KeyReference{Bucket: query.Bucket, Key: query.Key}, query) {
		return true
	}
	if prefix := makeDirectoryPrefix(query.Key); query.IsRecursive {
		for key := range h.changes {
			if key.Bucket == query.Bucket && strings.HasPrefix(key.Key, prefix) && h.isDestroyedDuring(v, key, query) {
				return true
			}
		}
	}
	return false
}

func (h *AuditHistory) isDestroyedDuring(v *View, key catalog.KeyReference, query *catalog.DestroyedVersionQuery) bool {
	return h.isDestroyedAt(v, key, query.Time) || slices.ContainsFunc(h.changes[key], func(change versionChange) bool {
		return change.id != catalog.Tag{} && query.Time < change.time && change.time < query.EndTime && h.isDestroyedAt(v, key, change.time)
	})
}

// isDestroyedAt replays the changes of key up to time, and reports whether the version that was current has been destroyed.
func (h *AuditHistory) isDestroyedAt(v *View, key catalog.KeyReference, time catalog.Timestamp) bool {
	var entries []versionChange
	changes := h.changes[key]
	for ; len(changes) > 0 && changes[0].time <= time; changes = changes[1:] {
		isChanged := func(entry versionChange) bool { return catalog.IsSameVersion(entry.id, changes[0].id) }
		switch {
		case !changes[0].isDestroyed:
			entries = append(entries, changes[0])
		case slices.ContainsFunc(entries, isChanged):
			entries = slices.DeleteFunc(entries, isChanged)
		default: // It may be any of the delete markers.
			entries = slices.DeleteFunc(entries, func(entry versionChange) bool { return entry.id == catalog.Tag{} })
		}
	}
	if len(entries) == 0 {
		return h.trimmedUntil != 0 && slices.ContainsFunc(changes, func(change versionChange) bool { return change.isDestroyed })
	}
	// A write to a suspended bucket destroys a version without a record, so the state decides.
	current := entries[len(entries)-1]
	return current.id != catalog.Tag{} && !v.hasVersion(key, current)
}

// hasVersion also finds a rewritten version, which has kept only the time of change.
func (v *View) hasVersion(key catalog.KeyReference, change versionChange) bool {
	isMatch := func(object *schema.ObjectRecord) bool {
		return object != nil && (catalog.IsSameVersion(catalog.GetTag(object.Head), change.id) || object.ModifiedAt == change.time)
	}
	prefix := schema.MakeNamePrefix(schema.TableHistory, key.Bucket, key.Key)
	for _, entry := range ScanRecords[schema.HistoryRecord](v, prefix, schema.MakePrefixEnd(prefix)) {
		if isMatch(entry.Object) {
			return true
		}
	}
	return isMatch(v.FindObject(key.Bucket, key.Key))
}
