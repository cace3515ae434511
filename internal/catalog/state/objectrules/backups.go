package objectrules

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

// trackBackupChange follows the addition (sign +1) or removal (sign -1) of a current version or an upload with the date createdAt.
func (t *Rules) trackBackupChange(bucket string, createdAt catalog.Timestamp, sign int64) {
	switch {
	case sign > 0:
		t.Counters.MaxCreationTime = max(t.Counters.MaxCreationTime, createdAt)
	case sign < 0 && t.mayBeBackedUp(createdAt):
		t.Result.KeepsBackedUpVersions = false
		if t.GetChangedBackupSequence(bucket) < t.Counters.BackupSequence {
			t.StoreRecord(schema.MakeNameKey(schema.TableBackupChange, bucket), t.Counters.BackupSequence)
		}
	}
}

// mayBeBackedUp is true for every version of an upgraded catalog until its first backup in format 4.
func (t *Rules) mayBeBackedUp(createdAt catalog.Timestamp) bool {
	if t.Counters.BackupSequence == 0 {
		return t.Cluster.Map.Origin.PredatesFormat4()
	}
	return createdAt <= t.Counters.BackedUpUntil
}

// mayHaveBackup reports whether any backup may exist.
func (t *Rules) mayHaveBackup() bool { return t.mayBeBackedUp(0) }
