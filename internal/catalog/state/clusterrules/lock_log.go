package clusterrules

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
)

// AppendLockLog returns the sequence of record in the log that the keepers copy.
func (t *Rules) AppendLockLog(record *schema.LockRecord) uint64 {
	logState := t.GetLockLogState()
	logState.LastSequence = max(logState.LastSequence, logState.SkippedSequence) + 1
	t.StoreRecord(schema.LockLogStateKey, &logState)
	t.StoreRecord(schema.MakeKey(schema.TableLockLog, logState.LastSequence), codec.Marshal(record))
	return logState.LastSequence
}

// logRetiredDisk lets a restore count a disk that joined and left after its backup. Until a restore has merged the log, the next
// sequence is unknown, and the restored catalog's own backups have the disk.
func (t *Rules) logRetiredDisk(disk *catalog.RetiredDisk) {
	if t.HasFormat6() && t.Counters.BackupSequence != 0 && !t.GetLockLogState().NeedsSurvey {
		t.AppendLockLog(&schema.LockRecord{RetiredDisk: disk})
	}
}

// MergeRetiredDisk adds a disk that has left in a lost history, unless the backup knows it. It may hold a share of any segment.
func (t *Rules) MergeRetiredDisk(disk *catalog.RetiredDisk) {
	key := schema.MakeKey(schema.TableRetiredDisk, uint64(disk.ID))
	if t.LoadRecord(key, new(bool)) || queries.CollectCurrentDisks(&t.Cluster.Map)[disk.ID] {
		return
	}
	t.StoreRecord(key, true)
	t.StoreRecord(schema.MakeKey(schema.TableDiskRetirement, uint64(disk.ID)), disk)
	t.exposeRestoredSegments(disk.ID)
	t.AppendLockLog(&schema.LockRecord{RetiredDisk: disk})
}
