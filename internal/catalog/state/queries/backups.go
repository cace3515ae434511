package queries

import "github.com/tinmoor/coset/internal/catalog/state/schema"

// GetBackupSequence returns a number that each backup raises before its snapshot.
func (v *View) GetBackupSequence() uint64 { return v.GetCounters().BackupSequence }

// GetRestoredBackupSequence returns GetBackupSequence as of the last restore.
func (v *View) GetRestoredBackupSequence() uint64 { return v.GetCluster().RestoredBackupSequence }

// GetChangedBackupSequence returns GetBackupSequence as of the last removal from bucket of something that a backup may have, or 0.
func (v *View) GetChangedBackupSequence(bucket string) (sequence uint64) {
	v.LoadRecord(schema.MakeNameKey(schema.TableBackupChange, bucket), &sequence)
	return sequence
}

// ListChangedBuckets returns the GetChangedBackupSequence of each bucket that has one.
func (v *View) ListChangedBuckets() map[string]uint64 {
	sequences := map[string]uint64{}
	for key, sequence := range ScanRecords[uint64](v, schema.MakeKey(schema.TableBackupChange), schema.MakePrefixEnd(schema.MakeKey(schema.TableBackupChange))) {
		sequences[string(key[1:])] = *sequence
	}
	return sequences
}
