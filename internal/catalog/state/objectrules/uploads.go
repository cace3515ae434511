package objectrules

import (
	"cmp"
	"encoding/hex"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

func (t *Rules) CreateUpload(request *catalog.CreateUploadRequest) error {
	metadata := &request.Metadata.Record
	reference := queries.MakeUploadReference(request.Key, metadata)
	bucket, err := t.GetBucketRecord(reference.Bucket)
	if err != nil {
		return err
	}
	if _, err := t.GetUpload(reference); err == nil || t.FindStream(reference) != nil {
		return errcode.New(errcode.Exists, "upload %x of key %q already exists", reference.ID, reference.Key)
	}
	if err := checkUploadCount(bucket); err != nil {
		return err
	}
	if err := t.RegisterSegment(&request.Metadata); err != nil {
		return err
	}
	upload := &schema.UploadRecord{
		Upload:   catalog.Upload{UploadReference: *reference, Writer: metadata.Descriptor.Writer, CreatedAt: t.Counters.Time, Metadata: *metadata},
		PartList: t.AllocateSequence(),
	}
	if t.HasFormat6() {
		upload.CreationPosition = t.Counters.Position
	}
	t.StoreRecord(schema.MakeUploadKey(schema.TableUpload, reference), upload)
	t.countUpload(bucket, upload, +1)
	expiry := min(t.Config.Timing.UploadExpiry, cmp.Or(bucket.UploadExpiry, t.Config.Timing.UploadExpiry))
	t.ScheduleTask(t.Counters.Clock+expiry, &schema.Task{Upload: reference, PartList: upload.PartList})
	t.AppendAudit(catalog.AuditCreateUpload, reference.Bucket, reference.Key, hex.EncodeToString(reference.ID[:]))
	return nil
}

// checkUploadCount precedes the start of a multipart upload or a stream.
func checkUploadCount(bucket *schema.BucketRecord) error {
	if bucket.UploadCount+bucket.StreamCount >= catalog.MaxUploadCount {
		return errcode.New(errcode.Quota, "bucket %q has reached its limit of %d unfinished uploads; abort some", bucket.Name, catalog.MaxUploadCount)
	}
	return nil
}

func (t *Rules) RegisterPart(request *catalog.RegisterPartRequest) error {
	record := &request.Part.Record
	reference := queries.MakeUploadReference(request.Key, record)
	_, upload, err := t.GetUnfinishedUpload(reference)
	if err != nil {
		return err
	}
	key := schema.MakeKey(schema.TablePart, upload.PartList, uint64(record.PartNumber))
	var previous schema.PartRecord
	isReplacement := t.LoadRecord(key, &previous)
	part := &schema.PartRecord{ID: record.Descriptor.ComputeID(), ModifiedAt: t.Counters.Time, Charge: schema.Charge{Lab: record.Descriptor.Writer, Bytes: record.DataLength}}
	if err := t.checkQuota(part.Charge, []schema.Charge{previous.Charge}); err != nil {
		return err
	}
	if err := t.RegisterSegment(&request.Part); err != nil {
		return err
	}
	if isReplacement {
		t.releasePart(upload, &previous)
	}
	t.countPart(upload, part, +1)
	t.StoreRecord(key, part)
	t.StoreRecord(schema.MakeUploadKey(schema.TableUpload, reference), upload)
	t.Result.Time = part.ModifiedAt
	return nil
}

// releasePart precedes the replacement of part. The rows of an appended part stay in their extents. The caller stores upload.
func (t *Rules) releasePart(upload *schema.UploadRecord, part *schema.PartRecord) {
	if t.countPart(upload, part, -1); part.Appended == nil {
		t.retireSegments(upload.Upload.Bucket, upload.Upload.Key, part.ID, 0)
	}
}

func (t *Rules) CompleteUpload(request *catalog.CompleteUploadRequest) error {
	head, partsHash := &request.Head.Record, catalog.HashPartReferences(request.Parts)
	completedKey := schema.MakeUploadKey(schema.TableCompletedUpload, &request.Upload)
	var completed schema.UploadRecord
	if t.LoadRecord(completedKey, &completed) && completed.Upload.Completion.PartsHash == partsHash {
		version := t.FindVersionRecord(request.Upload.Bucket, request.Upload.Key, completed.Upload.Completion.Version.ID)
		if err := t.checkRepeatedWrite(request.Upload.Key, version); err != nil {
			return err
		}
		t.Result.Version = &completed.Upload.Completion.Version
		t.DeclareDead(head.Descriptor.ComputeID(), head.Placement)
		return nil
	}
	bucket, upload, err := t.GetUnfinishedUpload(&request.Upload)
	if err != nil {
		return err
	}
	object := schema.NewObjectRecord(head)
	object.PartList, object.Size = upload.PartList, 0 // The head's data, if any, is pages of the manifest. They count only for the quota.
	if request.RecordsWriteDuration {
		object.WriteDuration = t.Counters.Time.ToTime().Sub(upload.Upload.CreatedAt.ToTime())
	}
	selected, err := t.SelectParts(object, request.Parts)
	if err != nil {
		return err
	}
	if err := t.checkPartSources(upload, object, selected, request.Manifest); err != nil {
		return err
	}
	if err := t.checkPartsConfirmed(selected); err != nil {
		return err
	}
	previous := t.findReplacedObject(bucket, request.Upload.Key, request.Condition)
	if err := t.checkReplacement(bucket, request.Upload.Key, previous, object, request.Condition); err != nil {
		return err
	}
	if err := t.checkCopiedTags(upload, previous, request.Condition); err != nil {
		return err
	}
	source, err := t.prepareWrittenSource(bucket, upload, previous, request.Condition)
	if err != nil {
		return err
	}
	if err := t.checkSourcesDurable(request.Upload.Key, previous); err != nil {
		return err
	}
	if err := t.registerHead(object, &request.Head, request.Tags); err != nil {
		return err
	}
	if request.Manifest != nil {
		t.storeSources(upload, object, request.Manifest)
	} else {
		t.keepParts(upload, object, selected, head)
	}
	t.storeWrittenSource(bucket, request.Upload.Key, object, upload, source)
	t.removeUpload(bucket, upload, 0)
	t.replaceObject(bucket, request.Upload.Key, previous, object, request.Condition)
	upload.Upload.Completion = &catalog.Completion{Version: object.GetSummary(), PartsHash: partsHash}
	upload.Upload.Completion.PartIDsHash = new(queries.HashPartIDs(selected))
	upload.Upload.Metadata, upload.Charges, upload.ExtentCount = catalog.SegmentRecord{}, nil, 0
	upload.PieceCount = 0
	t.StoreRecord(completedKey, upload)
	return nil
}

// keepParts makes the upload's part list that of object, whose head has no manifest.
func (t *Rules) keepParts(upload *schema.UploadRecord, object *schema.ObjectRecord, selected []catalog.Part, head *catalog.SegmentRecord) {
	summaries, isSelected := make([]catalog.PartSummary, len(selected)), map[segment.ID]bool{}
	for index, part := range selected {
		summaries[index] = catalog.PartSummary{ID: part.Segment.Descriptor.ComputeID(), Number: part.GetNumber(), DataLength: part.GetSize()}
		isSelected[summaries[index].ID] = true
	}
	for key, part := range queries.ScanAfter[schema.PartRecord](&t.View, schema.TablePart, upload.PartList, 0) {
		if !isSelected[part.ID] {
			t.dropPartRecord(upload, key, part)
		}
	}
	if catalog.HasPages(head.Descriptor, len(selected)) {
		t.storePages(object, summaries)
	}
}

// dropPartRecord removes an entry of upload's part list that the new version does not use.
func (t *Rules) dropPartRecord(upload *schema.UploadRecord, key []byte, part *schema.PartRecord) {
	if t.DeleteRecord(key); part.Appended == nil {
		t.retireSegments(upload.Upload.Bucket, upload.Upload.Key, part.ID, 0)
	}
}

// checkPartsConfirmed defers a completion after a restore, whose lost history may have erased the shares of parts.
func (t *Rules) checkPartsConfirmed(parts []catalog.Part) error {
	if !t.Cluster.WasRestored {
		return nil
	}
	for _, part := range parts {
		if slices.ContainsFunc(part.ListSources(), func(id segment.ID) bool { return t.IsUnconfirmed(t.RequireSegment(id)) }) {
			return t.DeferRequest(errcode.Unavailable,
				"since its restore or recovery, the catalog has not found enough shares of part %d; try again later, or upload that part again", part.GetNumber())
		}
	}
	return nil
}

func (t *Rules) AbortUpload(reference *catalog.UploadReference) error {
	bucket, upload, err := t.GetUploadOrStream(reference)
	if err != nil {
		return err
	}
	t.discardUpload(bucket, upload)
	return nil
}

// ExpireUpload aborts an upload, or forgets that it completed, unless its ID has been reused since.
func (t *Rules) ExpireUpload(reference *catalog.UploadReference, partList uint64) {
	if bucket, upload, err := t.GetUploadOrStream(reference); err == nil && upload.PartList == partList {
		if upload.Stream != nil && upload.Stream.ExpiresAt > t.Counters.Clock {
			t.ScheduleTask(upload.Stream.ExpiresAt, &schema.Task{Upload: reference, PartList: partList})
		} else {
			t.discardUpload(bucket, upload)
		}
	}
	var completed schema.UploadRecord
	if key := schema.MakeUploadKey(schema.TableCompletedUpload, reference); t.LoadRecord(key, &completed) && completed.PartList == partList {
		t.DeleteRecord(key)
	}
}

func (t *Rules) discardUpload(bucket *schema.BucketRecord, upload *schema.UploadRecord) {
	if upload.Stream != nil {
		t.discardStream(bucket, upload)
		return
	}
	t.removeUpload(bucket, upload, upload.PartList)
	t.AppendAudit(catalog.AuditAbortUpload, bucket.Name, upload.Upload.Key, hex.EncodeToString(upload.Upload.ID[:]))
}

// removeUpload removes an unfinished upload, and retires its metadata and the parts of retiredPartList.
func (t *Rules) removeUpload(bucket *schema.BucketRecord, upload *schema.UploadRecord, retiredPartList uint64) {
	t.DeleteRecord(schema.MakeUploadKey(schema.TableUpload, &upload.Upload.UploadReference))
	t.countUpload(bucket, upload, -1)
	t.endCopyMember(getUploadMember(upload))
	t.retireSegments(bucket.Name, upload.Upload.Key, upload.Upload.Metadata.Descriptor.ComputeID(), retiredPartList)
}

// storePages indexes the parts of a new version.
func (t *Rules) storePages(object *schema.ObjectRecord, parts []catalog.PartSummary) {
	tree := catalog.NewPartTree(parts)
	for index, endOffset := range tree.Offsets[1:] {
		t.StoreRecord(schema.MakePageKey(object.Head, endOffset, index), &schema.PageRecord{
			PartList: object.PartList, FirstNumber: parts[index*catalog.PartsPerPage].Number, Offset: tree.Offsets[index], Path: tree.GetPath(index),
		})
	}
}

func (t *Rules) deletePages(head segment.ID) {
	prefix := schema.MakePagePrefix(head)
	for key := range queries.ScanRecords[schema.PageRecord](&t.View, prefix, schema.MakePrefixEnd(prefix)) {
		t.DeleteRecord(key)
	}
}
