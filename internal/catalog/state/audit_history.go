package state

import (
	"encoding/hex"
	"slices"
	"strings"

	"github.com/tinmoor/coset/internal/catalog"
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
	return !query.IncludesLaterTimes && v.getCluster().Map.Origin.LackedFormat4At(query.Time.ToTime())
}

// Advance does a bounded part of two passes over the log, and reports whether the history is complete.
func (h *AuditHistory) Advance(v *View) (isComplete bool) {
	if clusterID := v.getCluster().ClusterID; h.changes == nil || h.clusterID != clusterID {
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
	for key, first := range scanRecords[catalog.AuditRecord](v, makeKey(tableAudit), makePrefixEnd(makeKey(tableAudit))) {
		if getLastNumber(key) > 1 {
			h.trimmedUntil = first.Time
		}
		return
	}
}

// visitVersionChanges advances sequence by one step, and reports whether that has reached format 4 or the end of the log.
func (v *View) visitVersionChanges(sequence *uint64, visit func(catalog.KeyReference, versionChange)) (isFinished bool) {
	origin, count := v.getCluster().Map.Origin, 0
	for key, record := range scanRecords[catalog.AuditRecord](v, makeKey(tableAudit, *sequence+1), makePrefixEnd(makeKey(tableAudit))) {
		if count++; count > auditHistoryStepLength {
			return false
		}
		if change, isChange := parseVersionChange(record); isChange {
			if !origin.LackedFormat4At(record.Time.ToTime().Add(-maxAuditDisorder)) {
				break
			}
			visit(catalog.KeyReference{Bucket: record.Bucket, Key: record.Key}, change)
		}
		*sequence = getLastNumber(key)
	}
	return true
}

// HasDestroyedVersion is that of View, for a complete history.
func (h *AuditHistory) HasDestroyedVersion(query *catalog.DestroyedVersionQuery) bool {
	if query.Time < h.trimmedUntil || h.isDestroyedAt(catalog.KeyReference{Bucket: query.Bucket, Key: query.Key}, query.Time) {
		return true
	}
	if prefix := makeDirectoryPrefix(query.Key); query.IsRecursive {
		for key := range h.changes {
			if key.Bucket == query.Bucket && strings.HasPrefix(key.Key, prefix) && h.isDestroyedAt(key, query.Time) {
				return true
			}
		}
	}
	return false
}

// isDestroyedAt replays the changes of key up to time, and looks for a later destruction of the version that was current.
func (h *AuditHistory) isDestroyedAt(key catalog.KeyReference, time catalog.Timestamp) bool {
	var entries []catalog.Tag
	changes := h.changes[key]
	for ; len(changes) > 0 && changes[0].time <= time; changes = changes[1:] {
		isChanged := func(id catalog.Tag) bool { return catalog.IsSameVersion(id, changes[0].id) }
		switch {
		case !changes[0].isDestroyed:
			entries = append(entries, changes[0].id)
		case slices.ContainsFunc(entries, isChanged):
			entries = slices.DeleteFunc(entries, isChanged)
		default: // It may be any of the delete markers.
			entries = slices.DeleteFunc(entries, func(id catalog.Tag) bool { return id == catalog.Tag{} })
		}
	}
	return slices.ContainsFunc(changes, func(change versionChange) bool {
		if len(entries) == 0 {
			return change.isDestroyed && h.trimmedUntil != 0
		}
		return change.isDestroyed && catalog.IsSameVersion(change.id, entries[len(entries)-1])
	})
}
