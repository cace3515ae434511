package objectrules

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

// getChangeTime returns the time of the command's change of key. In a versioned bucket it is later than the key's other entries,
// although the leader reads its clock before it orders a command, and the next leader's clock may be behind.
func (t *Rules) getChangeTime(bucket *schema.BucketRecord, key string) catalog.Timestamp {
	changeTime := t.Counters.Time
	if bucket.Versioning == catalog.Unversioned {
		return changeTime
	}
	for entry := range t.ScanEntriesAbove(bucket.Name, key, 0) {
		if changeTime = max(changeTime, entry.GetStartTime()+1, entry.ReplacedAt); entry.Sequence != 0 {
			break
		}
	}
	return changeTime
}
