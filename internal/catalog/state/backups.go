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
		counters.BackupSequence, counters.BackupStartedAt, counters.BackedUpUntil = counters.AuditSequence, record.Time, counters.Time+maxSnapshotDelay
	case record.Action != catalog.AuditBackupSnapshot:
	case record.Time == counters.BackupStartedAt:
		counters.BackedUpUntil = counters.Time
	default: // A later backup may still lack its snapshot.
		counters.BackedUpUntil = max(counters.BackedUpUntil, counters.Time)
	}
}

// mayBeBackedUp is true for every version of an upgraded catalog until its first backup in format 4.
func (t *transaction) mayBeBackedUp(object *objectRecord) bool {
	if t.counters.BackupSequence == 0 {
		return t.cluster.Map.Origin.PredatesFormat4()
	}
	return object.ModifiedAt <= t.counters.BackedUpUntil
}
