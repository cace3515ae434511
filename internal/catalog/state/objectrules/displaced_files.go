package objectrules

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// The lock log lacks a copy that shares its sources, because a restore keeps the file under the key that it has in the backup. But the
// restore can put a logged version of that key in its place. So each entry of the lock log displaces the shared files that its key has had.
// Every current version of a displaced file is a logged copy.

// storeReference adds a user of the sources that end with lastSource.
func (t *Rules) storeReference(bucket string, lastSource, head segment.ID, reference *schema.ReferenceRecord) {
	t.StoreRecord(schema.MakeReferenceKey(lastSource, head), reference)
	t.indexSharedFile(bucket, reference.Key, lastSource)
}

func (t *Rules) indexSharedFile(bucket, key string, lastSource segment.ID) {
	if t.HasFormat6() && !t.isDisplaced(lastSource) {
		t.StoreRecord(schema.MakeRetirementKey(schema.TableSharedFile, bucket, key, lastSource), true)
	}
}

func (t *Rules) isDisplaced(lastSource segment.ID) bool {
	return t.LoadRecord(schema.MakeDisplacedFileKey(lastSource), new(bool))
}

// isReinstatementLogged reports whether the lock log needs a version that makes the kept contents with lastSource current again. A restore
// repeats the end of their logged versions, which a file also has if it was encoded again.
func (t *Rules) isReinstatementLogged(lastSource segment.ID) bool {
	return t.HasFormat6() && t.mayHaveBackup() && (t.isDisplaced(lastSource) || t.FindCopyMember(lastSource) != nil)
}

// markReinstatedVersion precedes the undelete or promotion of object. previous was the current version of key, and may be nil.
func (t *Rules) markReinstatedVersion(bucket, key string, previous, object *schema.ObjectRecord) {
	object.WasKept = t.HasFormat6()
	t.markSuccessor(previous, object)
	if t.isReinstatementLogged(t.FindLastSource(object.Head, object.PartList)) {
		t.markLoggedCopy(object)
	}
	t.markVersionChanged(bucket, key, object, true)
}

// DisplaceFiles displaces the shared files that key has had, and leaves to a task those that exceed the cost of one command.
// No task runs until the merge of a restore has ended, so the merge never mistakes a version of the backup for a logged one.
func (t *Rules) DisplaceFiles(key catalog.KeyReference) {
	if !t.HasFormat6() || !t.mayHaveBackup() {
		return
	}
	prefix := schema.MakeNamePrefix(schema.TableSharedFile, key.Bucket, key.Key)
	for recordKey := range queries.ScanRecords[bool](&t.View, prefix, schema.MakePrefixEnd(prefix)) {
		if t.IsOverCost() || t.isMerging {
			t.ScheduleTask(t.Counters.Clock, &schema.Task{DisplacingKey: &key})
			return
		}
		t.DeleteRecord(recordKey)
		t.displaceFile(key.Bucket, schema.GetLastSegmentID(recordKey))
	}
}

// displaceFile logs each current version of the file, because any of them may outlast the others.
func (t *Rules) displaceFile(bucket string, lastSource segment.ID) {
	t.StoreRecord(schema.MakeDisplacedFileKey(lastSource), true)
	references := t.ListReferences(lastSource)
	t.ExtraCost += displacementCost * len(references)
	for _, reference := range references {
		t.DeleteRecord(schema.MakeRetirementKey(schema.TableSharedFile, bucket, reference.Key, lastSource))
		if reference.IsEnded {
			continue
		}
		object := t.FindObject(bucket, reference.Key)
		if object == nil || object.Head != reference.Head || object.IsLoggedCopy {
			continue
		}
		t.markLoggedCopy(object)
		t.StoreRecord(schema.MakeObjectKey(bucket, reference.Key), object)
		// The backup may have an undeleted or promoted version as a kept one.
		t.markVersionChanged(bucket, reference.Key, object, object.WasKept || len(object.Aliases) > 0)
	}
}

// displacementCost is the number of records that the displacement of a file and the entry of one of its versions read for each reference.
const displacementCost = 8

// ScheduleReferenceIndexing follows the end of the upgrade to format 6.
func (t *Rules) ScheduleReferenceIndexing() {
	if start := schema.MakeKey(schema.TableReference); t.HasKeyWithPrefix(start) {
		t.ScheduleTask(t.Counters.Clock, &schema.Task{FirstUnindexedReference: start})
	}
}

// IndexReferences adds the references of format 5, from the record key start on, to schema.TableSharedFile. It schedules the rest, and
// returns what is left of budget.
func (t *Rules) IndexReferences(start []byte, budget int) int {
	for recordKey, reference := range queries.ScanRecords[schema.ReferenceRecord](&t.View, start, schema.MakeKey(schema.TableReference+1)) {
		lastSource := schema.GetLastSource(recordKey)
		if source := t.FindSegment(lastSource); source != nil {
			key := catalog.KeyReference{Bucket: source.Record.Descriptor.Bucket, Key: reference.Key}
			t.indexSharedFile(key.Bucket, key.Key, lastSource)
			if isLogged(t.FindObject(key.Bucket, key.Key)) {
				t.loggedKeys = append(t.loggedKeys, key)
			}
		}
		budget--
		if budget <= 1 {
			t.ScheduleTask(t.Counters.Clock, &schema.Task{FirstUnindexedReference: schema.MakeNextKey(slices.Clone(recordKey))})
			break
		}
	}
	return budget
}
