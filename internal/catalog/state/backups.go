package state

import (
	"time"

	"github.com/tinmoor/coset/internal/catalog"
)

// maxSnapshotDelay is the time after its audit record within which a backup has its snapshot.
const maxSnapshotDelay = catalog.Timestamp(time.Minute)

// GetBackupSequence returns a number that each backup raises before its snapshot.
func (v *View) GetBackupSequence() uint64 { return v.getCounters().BackupSequence }

// GetRestoredBackupSequence returns GetBackupSequence as of the last restore.
func (v *View) GetRestoredBackupSequence() uint64 { return v.getCluster().RestoredBackupSequence }

func (t *transaction) trackBackup(record *catalog.AuditRecord) {
	switch counters := &t.counters; {
	case record.Action == catalog.AuditBackup:
		counters.BackupSequence, counters.BackupStartedAt, counters.BackedUpUntil = counters.AuditSequence, record.Time, t.getLatestTime()+maxSnapshotDelay
	case record.Action != catalog.AuditBackupSnapshot:
	case record.Time == counters.BackupStartedAt:
		counters.BackedUpUntil = t.getLatestTime()
	default: // A later backup may still lack its snapshot.
		counters.BackedUpUntil = max(counters.BackedUpUntil, t.getLatestTime())
	}
}

func (t *transaction) getLatestTime() catalog.Timestamp {
	return max(t.counters.Time, t.counters.MaxCreationTime)
}

// GetChangedBackupSequence returns GetBackupSequence as of the last removal from bucket of something that a backup may have, or 0.
func (v *View) GetChangedBackupSequence(bucket string) (sequence uint64) {
	v.loadRecord(makeNameKey(tableBackupChange, bucket), &sequence)
	return sequence
}

// ListChangedBuckets returns the GetChangedBackupSequence of each bucket that has one.
func (v *View) ListChangedBuckets() map[string]uint64 {
	sequences := map[string]uint64{}
	for key, sequence := range scanRecords[uint64](v, makeKey(tableBackupChange), makePrefixEnd(makeKey(tableBackupChange))) {
		sequences[string(key[1:])] = *sequence
	}
	return sequences
}

// trackBackupChange follows the addition (sign +1) or removal (sign -1) of a current version or an upload with the date createdAt.
func (t *transaction) trackBackupChange(bucket string, createdAt catalog.Timestamp, sign int64) {
	switch {
	case sign > 0:
		t.counters.MaxCreationTime = max(t.counters.MaxCreationTime, createdAt)
	case sign < 0 && t.mayBeBackedUp(createdAt):
		t.result.KeepsBackedUpVersions = false
		if t.GetChangedBackupSequence(bucket) < t.counters.BackupSequence {
			t.storeRecord(makeNameKey(tableBackupChange, bucket), t.counters.BackupSequence)
		}
	}
}

// mayBeBackedUp is true for every version of an upgraded catalog until its first backup in format 4.
func (t *transaction) mayBeBackedUp(createdAt catalog.Timestamp) bool {
	if t.counters.BackupSequence == 0 {
		return t.cluster.Map.Origin.PredatesFormat4()
	}
	return createdAt <= t.counters.BackedUpUntil
}
