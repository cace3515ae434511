package clusterrules

import (
	"time"

	"github.com/tinmoor/coset/internal/catalog"
)

// maxSnapshotDelay is the time after its audit record within which a backup has its snapshot.
const maxSnapshotDelay = catalog.Timestamp(time.Minute)

func (t *Rules) trackBackup(record *catalog.AuditRecord) {
	switch counters := &t.Counters; {
	case record.Action == catalog.AuditBackup:
		counters.BackupSequence, counters.BackupStartedAt, counters.BackedUpUntil = counters.AuditSequence, record.Time, t.GetLatestTime()+maxSnapshotDelay
	case record.Action != catalog.AuditBackupSnapshot:
	case record.Time == counters.BackupStartedAt:
		counters.BackedUpUntil = t.GetLatestTime()
	default: // A later backup may still lack its snapshot.
		counters.BackedUpUntil = max(counters.BackedUpUntil, t.GetLatestTime())
	}
}

func (t *Rules) GetLatestTime() catalog.Timestamp {
	return max(t.Counters.Time, t.Counters.MaxCreationTime)
}
