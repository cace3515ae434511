package state

import "github.com/tinmoor/coset/internal/catalog"

// getStartTime returns when the entry last became the latest of its key, other than by the destruction of newer ones.
func (r *historyRecord) getStartTime() catalog.Timestamp {
	if r.Object != nil && len(r.Object.RestoredAt) > 0 {
		return r.Object.RestoredAt[len(r.Object.RestoredAt)-1]
	}
	return r.getSummary().ModifiedAt
}

// getChangeTime returns the time of the command's change of key. In a versioned bucket it is later than the key's other entries,
// although the leader reads its clock before it orders a command, and the next leader's clock may be behind.
func (t *transaction) getChangeTime(bucket *bucketRecord, key string) catalog.Timestamp {
	changeTime := t.counters.Time
	if bucket.Versioning == catalog.Unversioned {
		return changeTime
	}
	for entry := range t.scanEntriesAbove(bucket.Name, key, 0) {
		if changeTime = max(changeTime, entry.getStartTime()+1, entry.ReplacedAt); entry.Sequence != 0 {
			break
		}
	}
	return changeTime
}
