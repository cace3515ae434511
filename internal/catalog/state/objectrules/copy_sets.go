package objectrules

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// schema.TableCopyMember describes copy sets.

// copySource is a catalog.CopySource that has passed its checks.
type copySource struct {
	catalog.CopySource
	head, lastSource segment.ID
}

// prepareWrittenSource returns the source of the version that the request writes, or nil. upload is nil for a commit. It changes no record.
func (t *Rules) prepareWrittenSource(bucket *schema.BucketRecord, upload *schema.UploadRecord, previous *schema.ObjectRecord, condition catalog.Condition) (*copySource, error) {
	mutation := &t.Request.Mutation
	source := mutation.GetCopySource()
	if isRewrite(condition) && t.HasFormat6() {
		// Most rewritten files have no copy, and need no record.
		lastSource := t.FindLastSource(previous.Head, previous.PartList)
		if t.FindCopyMember(lastSource) == nil && !t.HasKeyWithPrefix(schema.MakeReferencePrefix(lastSource)) {
			return nil, nil
		}
		source = &catalog.CopySource{Bucket: bucket.Name, Key: mutation.DescribeAccess().Key, Version: catalog.GetTag(previous.Head)}
	}
	if source == nil {
		return nil, nil
	}
	if source.IsMoved {
		current, _ := t.FindVersion(source.Bucket, source.Key, source.Version)
		// A move to another bucket deletes its source in a later request. With an outdated source, it could replace a newer version
		// that another move has brought to the same key.
		err := checkMoveSource(source.Key, source.Version, current)
		if source.Bucket == bucket.Name {
			err = t.checkMovable(bucket, source.Key, source.Version, current, condition)
		}
		if err != nil {
			return nil, err
		}
	}
	return t.prepareCopySource(*source, upload)
}

// prepareCopySource refuses a source that was purged while its bytes were in transit, because that purge may be confirmed already.
// upload gets the copy, or is nil.
func (t *Rules) prepareCopySource(request catalog.CopySource, upload *schema.UploadRecord) (*copySource, error) {
	source := &copySource{CopySource: request}
	if entry := t.findVersionEntry(request.Bucket, request.Key, &request.Version); entry != nil {
		if !entry.Object.Lock.Permits(objectlock.UseAsSource, false) {
			return nil, objectlock.NewWithdrawnCopyError(request.Key)
		}
		source.head = entry.Object.Head
		source.lastSource = t.FindLastSource(source.head, entry.Object.PartList)
	} else {
		// The ID of an alias starts like that of its version.
		prefix := append(schema.MakeNamePrefix(schema.TableRetired, request.Bucket, request.Key), request.Version[:catalog.VersionIDPrefixLength]...)
		for key, retired := range queries.ScanRecords[schema.RetiredRecord](&t.View, prefix, schema.MakePrefixEnd(prefix)) {
			source.head = schema.GetLastSegmentID(key)
			source.lastSource = t.FindLastSource(source.head, retired.PartList)
		}
		if t.FindSegment(source.head) == nil {
			return nil, newLostSourceError(request.Key, request.Version)
		}
	}
	if count := t.countSetsOfCopy(source, upload); count > catalog.MaxCopySetCount {
		return nil, errcode.New(errcode.Invalid, "the copy of key %q would descend from %d files, and the limit is %d; download the file and store it again",
			request.Key, count, catalog.MaxCopySetCount)
	}
	return source, nil
}

func newLostSourceError(key string, version catalog.Tag) error {
	return errcode.New(errcode.NotFound, "version %x of key %q was purged, or its retention has ended", version, key)
}

// countSetsOfCopy returns an upper bound of the sets of upload, or of a new version if that is nil, once it has a copy of source.
func (t *Rules) countSetsOfCopy(source *copySource, upload *schema.UploadRecord) int {
	copied := t.getCopyMember(source.lastSource)
	addedCount := copied.SetCount
	if copied.OwnSet == (segment.ID{}) {
		addedCount++
	}
	if upload == nil {
		return addedCount
	}
	id := getUploadMember(upload)
	if t.IsInCopySet(id, copied.OwnSet) {
		addedCount = 0
	}
	return t.getCopyMember(id).SetCount + addedCount
}

// getCopyMember returns the zero value for an ID that is no member.
func (t *Rules) getCopyMember(id segment.ID) *schema.CopyMemberRecord {
	if member := t.FindCopyMember(id); member != nil {
		return member
	}
	return new(schema.CopyMemberRecord)
}

func getUploadMember(upload *schema.UploadRecord) segment.ID {
	return upload.Upload.Metadata.Descriptor.ComputeID()
}

// RecordPartSource precedes the transfer of a copied part, so that a purge of its source finds the unfinished upload.
func (t *Rules) RecordPartSource(request *catalog.PartSourceRequest) error {
	_, upload, err := t.GetUnfinishedUpload(&request.Upload)
	if err != nil {
		return err
	}
	source, err := t.prepareCopySource(request.Source, upload)
	if err != nil {
		return err
	}
	t.addUploadSource(upload, source)
	return nil
}

func (t *Rules) addUploadSource(upload *schema.UploadRecord, source *copySource) {
	id := getUploadMember(upload)
	copied := t.openCopySet(source)
	member := t.FindCopyMember(id)
	if member == nil {
		member = &schema.CopyMemberRecord{Bucket: upload.Upload.Bucket, Key: upload.Upload.Key, Upload: &upload.Upload.ID, OnlySource: copied}
	} else if member.OnlySource != nil && member.OnlySource.Set != copied.Set {
		member.OnlySource = nil
	}
	// All members with the same own set have the same other sets.
	if !t.IsInCopySet(id, copied.Set) {
		t.joinCopySets(id, member, source.lastSource)
	}
	t.storeCopyMember(id, member)
}

// storeWrittenSource follows the registration of the sources of object. source is the result of prepareWrittenSource, and upload its
// argument. For a move within the bucket it deletes the source. The caller stores bucket.
func (t *Rules) storeWrittenSource(bucket *schema.BucketRecord, key string, object *schema.ObjectRecord, upload *schema.UploadRecord, source *copySource) {
	var parent segment.ID
	var copied *schema.CopiedFile
	switch {
	case upload != nil:
		if source != nil {
			t.addUploadSource(upload, source)
		}
		parent = getUploadMember(upload)
		uploadMember := t.FindCopyMember(parent)
		if uploadMember == nil {
			return
		}
		copied = uploadMember.OnlySource
	case source != nil:
		parent = source.lastSource
		copied = t.openCopySet(source)
	default:
		return
	}
	id := t.FindLastSource(object.Head, object.PartList)
	member := &schema.CopyMemberRecord{Bucket: bucket.Name, Key: key, Head: object.Head}
	t.joinCopySets(id, member, parent)
	if copied != nil && isSameFile(copied.Source, bucket.Name, key, object.Size) {
		member.OwnSet = copied.Set
		t.addCopySetName(member.OwnSet, bucket.Name, key)
	}
	t.storeCopyMember(id, member)
	if copied != nil {
		t.recordEncodedCopy(object, copied.Source)
	}
	if t.Request == nil {
		return
	}
	if copied != nil && member.OwnSet == (segment.ID{}) && copied.Source.Size == object.Size {
		t.recordWholeCopy(copied, id)
	}
	if movedKey, isMove := t.Request.Mutation.GetMovedKey(); isMove {
		t.deleteObject(bucket, catalog.DeleteTarget{Key: movedKey})
	}
}

// recordWholeCopy ignores a source that has died during the upload of its copy, the member id.
func (t *Rules) recordWholeCopy(copied *schema.CopiedFile, id segment.ID) {
	if t.FindCopyMember(copied.Member) != nil {
		t.StoreRecord(schema.MakeLastCopyKey(copied.Member, t.Request.Caller, copied.Source.Version), id)
	}
}

// recognizeMove accompanies a client's delete of object, which may be nil. The last whole copy that this client has made of it becomes
// the same file.
func (t *Rules) recognizeMove(object *schema.ObjectRecord) {
	if object == nil || t.Request == nil || !t.HasFormat6() {
		return
	}
	sourceID := t.FindLastSource(object.Head, object.PartList)
	var movedID segment.ID
	if !t.LoadRecord(schema.MakeLastCopyKey(sourceID, t.Request.Caller, catalog.GetTag(object.Head)), &movedID) {
		return
	}
	source := t.getCopyMember(sourceID)
	moved := t.FindCopyMember(movedID)
	if moved == nil || source.OwnSet == (segment.ID{}) {
		return
	}
	t.addCopySetName(source.OwnSet, moved.Bucket, moved.Key)
	// A copy that has been copied itself meanwhile keeps the names that it has.
	if moved.OwnSet == (segment.ID{}) && !t.HasKeyWithPrefix(schema.MakeReferencePrefix(movedID)) {
		moved.OwnSet = source.OwnSet
		t.storeCopyMember(movedID, moved)
	}
}

// isSameFile reports whether a purge of the copy also waits for its source, and for that one's other copies. So a whole copy within a
// bucket behaves as if it shared its segments. A lab can confirm the erasure of its own copy or excerpt of a file that remains elsewhere.
func isSameFile(source catalog.CopySource, bucket, key string, size int64) bool {
	return source.IsMoved || source.Bucket == bucket && (source.Key == key || source.Size == size)
}

// openCopySet gives source its own set, unless it has one.
func (t *Rules) openCopySet(source *copySource) *schema.CopiedFile {
	id := source.lastSource
	member := t.FindCopyMember(id)
	if member == nil {
		member = &schema.CopyMemberRecord{Bucket: source.Bucket, Key: source.Key, Head: source.head}
	}
	if member.OwnSet == (segment.ID{}) {
		member.OwnSet = schema.MakeCopySetID(id)
		t.joinCopySet(id, member, member.OwnSet)
		t.storeCopyMember(id, member)
		t.addCopySetName(member.OwnSet, source.Bucket, source.Key)
		for _, reference := range t.ListReferences(id) {
			t.addCopySetName(member.OwnSet, source.Bucket, reference.Key)
			// A purge that waits for the shared sources, or will from the next tick on, would otherwise be confirmed when those die.
			if t.IsPurged(source.Bucket, reference.Key, id) || t.IsPurged(source.Bucket, reference.Key, reference.Head) {
				t.storeSharedPurge(source.Bucket, reference.Key, member.OwnSet)
			}
		}
	}
	return &schema.CopiedFile{Source: source.CopySource, Set: member.OwnSet, Member: id}
}

func (t *Rules) storeCopyMember(id segment.ID, member *schema.CopyMemberRecord) {
	t.StoreRecord(schema.MakeCopyKey(schema.TableCopyMember, id), member)
}

// joinCopySets adds the member id to every set of parent. The caller stores member.
func (t *Rules) joinCopySets(id segment.ID, member *schema.CopyMemberRecord, parent segment.ID) {
	for set := range t.ScanCopyIndex(schema.TableSetsOf, parent) {
		if !t.IsInCopySet(id, set) {
			t.joinCopySet(id, member, set)
		}
	}
}

func (t *Rules) joinCopySet(id segment.ID, member *schema.CopyMemberRecord, set segment.ID) {
	t.StoreRecord(schema.MakeCopyKey(schema.TableMembersOf, set, id), true)
	t.StoreRecord(schema.MakeCopyKey(schema.TableSetsOf, id, set), true)
	member.SetCount++
}

func (t *Rules) addCopySetName(set segment.ID, bucket, key string) {
	t.StoreRecord(schema.MakeCopySetNameKey(set, bucket, key), &catalog.KeyReference{Bucket: bucket, Key: key})
	t.StoreRecord(schema.MakeRetirementKey(schema.TableFormerKey, bucket, key, set), &schema.RetiredRecord{Key: key})
}

// nameSharingCopy follows a copy to key that shares lastSource.
func (t *Rules) nameSharingCopy(lastSource segment.ID, bucket, key string) {
	if set := t.getCopyMember(lastSource).OwnSet; set != (segment.ID{}) {
		t.addCopySetName(set, bucket, key)
	}
}

// endCopyMember follows the death of a last source or the end of an upload, which need not be a member.
func (t *Rules) endCopyMember(id segment.ID) {
	if t.FindCopyMember(id) != nil {
		t.DeleteRecord(schema.MakeCopyKey(schema.TableCopyMember, id))
		t.ScheduleTask(t.Counters.Clock, &schema.Task{EndedMember: &id})
	}
}

// LeaveCopySets removes an ended member from its sets. It returns what is left of budget; if nothing is, the task is unfinished.
func (t *Rules) LeaveCopySets(id segment.ID, budget int) int {
	prefix := schema.MakeCopyKey(schema.TableLastCopy, id)
	for key := range queries.ScanRecords[segment.ID](&t.View, prefix, schema.MakePrefixEnd(prefix)) {
		t.DeleteRecord(key)
		budget--
		if budget == 0 {
			return 0
		}
	}
	for set := range t.ScanCopyIndex(schema.TableSetsOf, id) {
		t.DeleteRecord(schema.MakeCopyKey(schema.TableSetsOf, id, set))
		t.DeleteRecord(schema.MakeCopyKey(schema.TableMembersOf, set, id))
		if !t.HasKeyWithPrefix(schema.MakeCopyKey(schema.TableMembersOf, set)) {
			t.ScheduleTask(t.Counters.Clock, &schema.Task{EmptyCopySet: &set})
		}
		budget--
		if budget == 0 {
			break
		}
	}
	return budget
}

// RemoveCopySetNames lets the purges that have waited for an empty set be confirmed. Its result is that of LeaveCopySets.
func (t *Rules) RemoveCopySetNames(set segment.ID, budget int) int {
	prefix := schema.MakeCopyKey(schema.TableCopySetName, set)
	for recordKey, name := range queries.ScanRecords[catalog.KeyReference](&t.View, prefix, schema.MakePrefixEnd(prefix)) {
		t.DeleteRecord(recordKey)
		t.DeleteRecord(schema.MakeRetirementKey(schema.TableFormerKey, name.Bucket, name.Key, set))
		if t.IsPurged(name.Bucket, name.Key, set) {
			t.DeleteRecord(schema.MakeRetirementKey(schema.TablePurged, name.Bucket, name.Key, set))
			t.requireConfirmation(name.Bucket, name.Key)
		}
		budget--
		if budget == 0 {
			break
		}
	}
	return budget
}
