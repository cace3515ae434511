package state

import (
	"cmp"
	"encoding/hex"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

// GetUpload returns an unfinished upload, or a completed one that has not expired.
func (v *View) GetUpload(reference *catalog.UploadReference) (*catalog.Upload, error) {
	var completed uploadRecord
	if v.loadRecord(makeUploadKey(tableCompletedUpload, reference), &completed) {
		return &completed.Upload, nil
	}
	_, upload, err := v.getUnfinishedUpload(reference)
	if err != nil {
		return nil, err
	}
	// The segment may have moved since the upload was created.
	upload.Upload.Metadata = v.requireSegment(upload.Upload.Metadata.Descriptor.ComputeID()).Record
	return &upload.Upload, nil
}

// ListParts returns one page of the parts of an unfinished upload.
func (v *View) ListParts(request *catalog.ListPartsRequest) (*catalog.ListPartsResponse, error) {
	_, upload, err := v.getUnfinishedUpload(&request.Upload)
	if err != nil {
		return nil, err
	}
	response, limit := new(catalog.ListPartsResponse), clampLimit(request.Limit, catalog.MaxListLimit)
	for _, part := range scanAfter[partRecord](v, tablePart, upload.PartList, uint64(max(request.AfterPartNumber, 0))) {
		if response.IsTruncated = len(response.Parts) == limit; response.IsTruncated {
			break
		}
		response.Parts = append(response.Parts, catalog.Part{Segment: v.requireSegment(part.ID).Record, ModifiedAt: part.ModifiedAt})
	}
	return response, nil
}

func (v *View) getUnfinishedUpload(reference *catalog.UploadReference) (*bucketRecord, *uploadRecord, error) {
	bucket, err := v.getBucketRecord(reference.Bucket)
	if err != nil {
		return nil, nil, err
	}
	upload := new(uploadRecord)
	if !v.loadRecord(makeUploadKey(tableUpload, reference), upload) {
		return nil, nil, errcode.New(errcode.UploadNotFound, "upload %x of key %q does not exist; it may have completed, been aborted or expired", reference.ID, reference.Key)
	}
	return bucket, upload, nil
}

func makeUploadReference(key string, record *catalog.SegmentRecord) *catalog.UploadReference {
	return &catalog.UploadReference{Bucket: record.Descriptor.Bucket, Key: key, ID: record.Upload}
}

func (t *transaction) createUpload(request *catalog.CreateUploadRequest) error {
	metadata := &request.Metadata.Record
	reference := makeUploadReference(request.Key, metadata)
	bucket, err := t.getBucketRecord(reference.Bucket)
	if err != nil {
		return err
	}
	if _, err := t.GetUpload(reference); err == nil {
		return errcode.New(errcode.Exists, "upload %x of key %q already exists", reference.ID, reference.Key)
	}
	if bucket.UploadCount >= catalog.MaxUploadCount {
		return errcode.New(errcode.Quota, "bucket %q has reached its limit of %d unfinished uploads; abort some", bucket.Name, catalog.MaxUploadCount)
	}
	if err := t.registerSegment(&request.Metadata); err != nil {
		return err
	}
	upload := &uploadRecord{
		Upload:   catalog.Upload{UploadReference: *reference, Writer: metadata.Descriptor.Writer, CreatedAt: t.counters.Time, Metadata: *metadata},
		PartList: t.allocateSequence(),
	}
	t.storeRecord(makeUploadKey(tableUpload, reference), upload)
	t.countUpload(bucket, upload, +1)
	expiry := min(t.config.Timing.UploadExpiry, cmp.Or(bucket.UploadExpiry, t.config.Timing.UploadExpiry))
	t.scheduleTask(t.counters.Clock+expiry, &task{Upload: reference, PartList: upload.PartList})
	t.appendAudit(catalog.AuditCreateUpload, reference.Bucket, reference.Key, hex.EncodeToString(reference.ID[:]))
	return nil
}

func (t *transaction) registerPart(request *catalog.RegisterPartRequest) error {
	record := &request.Part.Record
	reference := makeUploadReference(request.Key, record)
	_, upload, err := t.getUnfinishedUpload(reference)
	if err != nil {
		return err
	}
	key := makeKey(tablePart, upload.PartList, uint64(record.PartNumber))
	var previous partRecord
	isReplacement := t.loadRecord(key, &previous)
	part := &partRecord{ID: record.Descriptor.ComputeID(), ModifiedAt: t.counters.Time, Charge: charge{Lab: record.Descriptor.Writer, Bytes: record.DataLength}}
	if err := t.checkQuota(part.Charge, []charge{previous.Charge}); err != nil {
		return err
	}
	if err := t.registerSegment(&request.Part); err != nil {
		return err
	}
	if isReplacement {
		t.countPart(upload, &previous, -1)
		t.retireSegments(reference.Bucket, reference.Key, previous.ID, 0)
	}
	t.countPart(upload, part, +1)
	t.storeRecord(key, part)
	t.storeRecord(makeUploadKey(tableUpload, reference), upload)
	t.result.Time = part.ModifiedAt
	return nil
}

func (t *transaction) completeUpload(request *catalog.CompleteUploadRequest) error {
	head, partsHash := &request.Head.Record, catalog.HashPartReferences(request.Parts)
	completedKey := makeUploadKey(tableCompletedUpload, &request.Upload)
	var completed uploadRecord
	if t.loadRecord(completedKey, &completed) && completed.Upload.Completion.PartsHash == partsHash {
		t.result.Version = &completed.Upload.Completion.Version
		t.declareDead(head.Descriptor.ComputeID(), head.Placement)
		return nil
	}
	bucket, upload, err := t.getUnfinishedUpload(&request.Upload)
	if err != nil {
		return err
	}
	object := newObjectRecord(head)
	object.PartList = upload.PartList
	if request.RecordsWriteDuration {
		object.WriteDuration = t.counters.Time.ToTime().Sub(upload.Upload.CreatedAt.ToTime())
	}
	selected, unselected, err := t.selectParts(object, request.Parts)
	if err != nil {
		return err
	}
	if err := t.checkPartsConfirmed(selected); err != nil {
		return err
	}
	previous := t.findReplacedObject(bucket, request.Upload.Key, request.Condition)
	if err := t.checkReplacement(bucket, request.Upload.Key, previous, object, request.Condition); err != nil {
		return err
	}
	if err := t.registerSegment(&request.Head); err != nil {
		return err
	}
	for _, number := range unselected {
		var part partRecord
		key := makeKey(tablePart, upload.PartList, number)
		t.requireRecord(key, &part)
		t.deleteRecord(key)
		t.retireSegments(bucket.Name, request.Upload.Key, part.ID, 0)
	}
	if catalog.HasPages(head.Descriptor, len(selected)) {
		t.storePages(object, selected)
	}
	t.removeUpload(bucket, upload, 0)
	t.replaceObject(bucket, request.Upload.Key, previous, object, request.Condition)
	upload.Upload.Completion = &catalog.Completion{Version: object.getSummary(), PartsHash: partsHash}
	upload.Upload.Completion.PartIDsHash = new(t.hashPartIDs(selected))
	upload.Upload.Metadata, upload.Charges = catalog.SegmentRecord{}, nil
	t.storeRecord(completedKey, upload)
	return nil
}

// checkPartsConfirmed defers a completion after a restore, whose lost history may have erased the shares of parts.
func (t *transaction) checkPartsConfirmed(parts []catalog.PartSummary) error {
	if !t.cluster.WasRestored {
		return nil
	}
	for _, part := range parts {
		if t.isUnconfirmed(t.requireSegment(part.ID)) {
			return t.deferRequest(errcode.Unavailable,
				"since its restore or recovery, the catalog has not found enough shares of part %d; try again later, or upload that part again", part.Number)
		}
	}
	return nil
}

func (v *View) hashPartIDs(parts []catalog.PartSummary) catalog.PartHash {
	references := make([]catalog.PartReference, len(parts))
	for index, part := range parts {
		references[index] = catalog.PartReference{Number: part.Number, Tag: catalog.ComputePartID(v.requireSegment(part.ID).Record)}
	}
	return catalog.HashPartReferences(references)
}

// selectParts adds the selected parts of object's part list to it. It returns them, and the numbers of the others.
func (v *View) selectParts(
	object *objectRecord, selection []catalog.PartReference,
) (selected []catalog.PartSummary, unselected []uint64, err error) {
	for key, part := range scanAfter[partRecord](v, tablePart, object.PartList, 0) {
		number := getLastNumber(key)
		if len(selection) == 0 || selection[0].Number != int(number) || selection[0].Tag != catalog.GetTag(part.ID) {
			unselected = append(unselected, number)
			continue
		}
		selection = selection[1:]
		selected = append(selected, catalog.PartSummary{ID: part.ID, Number: int(number), DataLength: part.Charge.Bytes})
		object.PartCount++
		object.Size += part.Charge.Bytes
		object.Charges = addCharge(object.Charges, part.Charge.Lab, part.Charge.Bytes)
	}
	if len(selection) > 0 {
		return nil, nil, errcode.New(errcode.InvalidPart, "the upload has no part %d with the ETag %x", selection[0].Number, selection[0].Tag)
	}
	return selected, unselected, nil
}

func (t *transaction) abortUpload(reference *catalog.UploadReference) error {
	bucket, upload, err := t.getUnfinishedUpload(reference)
	if err != nil {
		return err
	}
	t.discardUpload(bucket, upload)
	return nil
}

// expireUpload aborts an upload, or forgets that it completed, unless its ID has been reused since.
func (t *transaction) expireUpload(reference *catalog.UploadReference, partList uint64) {
	if bucket, upload, err := t.getUnfinishedUpload(reference); err == nil && upload.PartList == partList {
		t.discardUpload(bucket, upload)
	}
	var completed uploadRecord
	if key := makeUploadKey(tableCompletedUpload, reference); t.loadRecord(key, &completed) && completed.PartList == partList {
		t.deleteRecord(key)
	}
}

func (t *transaction) discardUpload(bucket *bucketRecord, upload *uploadRecord) {
	t.removeUpload(bucket, upload, upload.PartList)
	t.appendAudit(catalog.AuditAbortUpload, bucket.Name, upload.Upload.Key, hex.EncodeToString(upload.Upload.ID[:]))
}

// removeUpload removes an unfinished upload, and retires its metadata and the parts of retiredPartList.
func (t *transaction) removeUpload(bucket *bucketRecord, upload *uploadRecord, retiredPartList uint64) {
	t.deleteRecord(makeUploadKey(tableUpload, &upload.Upload.UploadReference))
	t.countUpload(bucket, upload, -1)
	t.retireSegments(bucket.Name, upload.Upload.Key, upload.Upload.Metadata.Descriptor.ComputeID(), retiredPartList)
}
