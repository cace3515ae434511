package objectrules

import (
	"cmp"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// extension is an ExtendUploadRequest that has found its upload.
type extension struct {
	*Rules
	request *catalog.ExtendUploadRequest
	upload  *schema.UploadRecord
	id      segment.ID
	// grown is the extent's record if the request succeeds, and addedBytes what that adds to its DataLength.
	grown      *schema.SegmentRecord
	addedBytes int64
}

func (t *Rules) ExtendUpload(request *catalog.ExtendUploadRequest) error {
	record := &request.Extent.Record
	id, epoch := record.Descriptor.ComputeID(), record.Descriptor.UploadEpoch
	if registered := t.FindSegment(id); registered != nil {
		return t.extendRegistered(request, id, registered)
	}
	tombstoneKey := schema.MakeTombstoneKey(id, epoch)
	if !t.isRegistrable(&record.Descriptor) {
		if _, _, err := t.GetUploadOrStream(request.GetUpload()); err != nil && !request.StartsStream {
			return err
		}
		return errcode.New(errcode.Stale, "extent %s is dead, or its upload epoch %d is not open; write again", id, epoch)
	}
	err := t.registerExtent(request, id)
	if !t.Result.IsProvisional {
		t.StoreRecord(tombstoneKey, &catalog.MutationResult{Code: errcode.GetCode(err)})
		if err != nil {
			t.DeclareDead(id, record.Placement)
		}
	}
	return err
}

func (t *Rules) extendRegistered(request *catalog.ExtendUploadRequest, id segment.ID, registered *schema.SegmentRecord) error {
	bucket, upload, err := t.GetUploadOrStream(request.GetUpload())
	if err != nil {
		return err
	}
	if t.FindExtent(upload, id) == nil {
		return errcode.New(errcode.Invalid, "extent %s is not of upload %x", id, upload.Upload.ID)
	}
	return t.applyExtension(request, bucket, upload, id, registered)
}

func (t *Rules) registerExtent(request *catalog.ExtendUploadRequest, id segment.ID) error {
	reference, descriptor := request.GetUpload(), &request.Extent.Record.Descriptor
	bucket, upload, err := t.GetUploadOrStream(reference)
	startsStream := request.StartsStream && errcode.GetCode(err) == errcode.UploadNotFound
	switch {
	case startsStream:
		upload = &schema.UploadRecord{
			Upload:   catalog.Upload{UploadReference: *reference, Writer: descriptor.Writer, CreatedAt: t.Counters.Time},
			PartList: t.AllocateSequence(), Stream: &schema.StreamRecord{FirstExtent: id, FirstEpoch: descriptor.UploadEpoch},
		}
		if bucket, err = t.GetBucketRecord(reference.Bucket); err != nil {
			return err
		}
		if t.HasFormat6() {
			if err := checkUploadCount(bucket); err != nil {
				return err
			}
			upload.Account = &schema.StreamAccount{WriterTimeout: request.WriterTimeout}
		}
	case err != nil:
		return err
	case upload.ExtentCount >= catalog.MaxSourceCount-catalog.MaxPartCount:
		return errcode.New(errcode.Quota, "upload %x has reached its limit of %d extents; start another", reference.ID, upload.ExtentCount)
	case t.LoadRecord(schema.MakeExtentKey(upload.PartList, id), new(schema.PartRecord)):
		return errcode.New(errcode.Stale, "the ID of extent %s starts like another of its upload; write again", id)
	}
	upload.ExtentCount++
	if err := t.applyExtension(request, bucket, upload, id, nil); err != nil {
		return err
	}
	if startsStream && upload.Account != nil {
		bucket.StreamCount++
		t.storeBucket(bucket)
	}
	if startsStream {
		t.ScheduleTask(upload.Stream.ExpiresAt, &schema.Task{Upload: reference, PartList: upload.PartList})
	}
	return nil
}

// applyExtension changes nothing if it returns an error, except for the quota of a registered extent and for the streams that
// checkStreamLimit ends. registered is nil for a new extent.
func (t *Rules) applyExtension(
	request *catalog.ExtendUploadRequest, bucket *schema.BucketRecord, upload *schema.UploadRecord, id segment.ID, registered *schema.SegmentRecord,
) error {
	written := request.Extent
	lab := written.Record.Descriptor.Writer
	if upload.Stream != nil && (len(request.Parts) > 0 || upload.Upload.Writer != lab) {
		return errcode.New(errcode.Invalid, "upload %x is a stream of %q, which has no parts and no other writer", upload.Upload.ID, upload.Upload.Writer)
	}
	e := &extension{Rules: t, request: request, upload: upload, id: id, grown: registered}
	if addedRowCount := request.RowCount - registered.GetRowCount(); addedRowCount > 0 {
		code, err := t.Config.GetCode(written.Record.Descriptor.Dimension)
		if err != nil {
			return err
		}
		rowSize := segment.NewPieceLayout(code, segment.Piece{}).GetRowPayloadSize()
		written.Record.DataLength, e.addedBytes = request.RowCount*rowSize, addedRowCount*rowSize
		e.grown = &schema.SegmentRecord{Record: written.Record, ShareLength: segment.GetRowOffset(request.RowCount)}
	}
	if upload.Stream != nil {
		return e.extendStream(bucket, &written, registered == nil)
	}
	parts, outcomes := e.checkParts()
	quotaErr := cmp.Or(e.checkPieceCount(parts), e.checkExtensionQuota(parts))
	if quotaErr != nil && (registered == nil || !t.HasFormat6()) {
		return quotaErr
	}
	if err := e.storeRows(&written); err != nil {
		return cmp.Or(quotaErr, err)
	}
	t.countPart(upload, &schema.PartRecord{Charge: schema.Charge{Lab: lab, Bytes: e.addedBytes}}, +1)
	if quotaErr != nil {
		// The servers keep the refused rows for as long as the extent, so they count like the rows of a replaced part.
		t.StoreRecord(upload.MakeKey(), upload)
		return quotaErr
	}
	for _, part := range parts {
		e.storePart(part)
	}
	t.StoreRecord(upload.MakeKey(), upload)
	t.Result.Time, t.Result.Parts = t.Counters.Time, outcomes
	if usage := t.GetUsage(lab); usage.QuotaBytes > 0 && t.HasFormat6() {
		t.Result.RemainingQuota = new(usage.QuotaBytes - usage.ObjectBytes - usage.UploadBytes)
	}
	return nil
}

// storeRows raises the committed length of the extent to that of written, unless it is as high already.
func (e *extension) storeRows(written *catalog.WrittenSegment) error {
	if e.addedBytes == 0 {
		return nil
	}
	if err := e.StoreWrittenSegment(written, e.grown.ShareLength); err != nil {
		return err
	}
	charge := schema.Charge{Lab: written.Record.Descriptor.Writer, Bytes: written.Record.DataLength}
	e.StoreRecord(schema.MakeExtentKey(e.upload.PartList, e.id), &schema.PartRecord{ID: e.id, Charge: charge})
	return nil
}

// extendStream counts the added rows until the stream ends. A refusal for its lab's limit ends it, which also erases the refused rows.
func (e *extension) extendStream(bucket *schema.BucketRecord, written *catalog.WrittenSegment, isNewExtent bool) error {
	stream := e.upload
	var countedBytes int64
	if stream.Account != nil {
		countedBytes = e.addedBytes
	}
	if isNewExtent && countedBytes > 0 {
		countedBytes -= e.addedBytes / e.request.RowCount
	}
	if err := e.checkStreamLimit(bucket, stream, countedBytes); err != nil {
		if !isNewExtent {
			e.discardStream(bucket, stream)
		}
		return err
	}
	if err := e.storeRows(written); err != nil {
		return err
	}
	if countedBytes > 0 {
		stream.Account.StoredBytes += countedBytes
		e.countStreamBytes(stream.Upload.Writer, countedBytes)
	}
	e.storeRenewedStream(stream)
	return nil
}

// checkParts returns the records of the valid parts, and the outcome for each part.
func (e *extension) checkParts() (records []*schema.PartRecord, outcomes []catalog.PartOutcome) {
	extents := map[segment.ID]*schema.SegmentRecord{e.id: e.grown}
	for _, part := range e.request.Parts {
		record := &schema.PartRecord{ModifiedAt: e.Counters.Time, Appended: &part}
		outcome := catalog.PartOutcome{ID: part.ComputeID()}
		for _, piece := range part.Pieces {
			if extents[piece.Extent] == nil {
				extents[piece.Extent] = e.FindExtent(e.upload, piece.Extent)
			}
			extent := extents[piece.Extent]
			if piece.FirstRow+piece.RowCount > extent.GetRowCount() {
				outcome.Code = errcode.InvalidPart
				break
			}
			rowSize := extent.Record.DataLength / extent.GetRowCount()
			if unusedBytes := piece.RowCount*rowSize - piece.DataLength - piece.TrailerLength; unusedBytes < 0 || unusedBytes > rowSize {
				outcome.Code = errcode.InvalidPart
				break
			}
			record.Charge = schema.Charge{Lab: extent.Record.Descriptor.Writer, Bytes: piece.DataLength - piece.RowCount*rowSize}
		}
		if outcomes = append(outcomes, outcome); outcome.Code == errcode.OK {
			records = append(records, record)
		}
	}
	return records, outcomes
}

// checkPieceCount also counts the pieces that parts would replace.
func (e *extension) checkPieceCount(parts []*schema.PartRecord) error {
	pieceCount := e.upload.PieceCount
	for _, part := range parts {
		pieceCount += len(part.Appended.Pieces)
	}
	if pieceCount > catalog.MaxUploadPieceCount && e.HasFormat6() {
		return errcode.New(errcode.Quota, "upload %x has reached its limit of %d pieces; split the file", e.upload.Upload.ID, catalog.MaxUploadPieceCount)
	}
	return nil
}

// checkExtensionQuota is for a multipart upload.
func (e *extension) checkExtensionQuota(parts []*schema.PartRecord) error {
	var released []schema.Charge
	for _, part := range parts {
		var previous schema.PartRecord
		e.LoadRecord(e.makePartKey(part), &previous)
		released = append(released, previous.Charge, schema.Charge{Lab: part.Charge.Lab, Bytes: -part.Charge.Bytes})
	}
	return e.checkQuota(schema.Charge{Lab: e.grown.Record.Descriptor.Writer, Bytes: e.addedBytes}, released)
}

func (e *extension) makePartKey(part *schema.PartRecord) []byte {
	return schema.MakeKey(schema.TablePart, e.upload.PartList, uint64(part.Appended.Number))
}

func (e *extension) storePart(part *schema.PartRecord) {
	if previous := new(schema.PartRecord); e.LoadRecord(e.makePartKey(part), previous) {
		e.releasePart(e.upload, previous)
	}
	// Parts that share rows could otherwise refund more than the extents cost.
	index := slices.IndexFunc(e.upload.Charges, func(charge schema.Charge) bool { return charge.Lab == part.Charge.Lab })
	part.Charge.Bytes = max(part.Charge.Bytes, -max(0, e.upload.Charges[index].Bytes))
	e.countPart(e.upload, part, +1)
	e.StoreRecord(e.makePartKey(part), part)
}

func (t *Rules) RenewStream(reference *catalog.UploadReference) error {
	stream, err := t.getStream(reference)
	if err == nil {
		t.storeRenewedStream(stream)
	}
	return err
}

func (t *Rules) getStream(reference *catalog.UploadReference) (*schema.UploadRecord, error) {
	stream := t.FindStream(reference)
	if stream == nil || stream.Upload.Writer != t.Request.Caller {
		return nil, errcode.New(errcode.UploadNotFound, "the write of key %q has ended: it was not renewed in time, the key was purged, or the catalog was restored", reference.Key)
	}
	return stream, nil
}

func (t *Rules) storeRenewedStream(stream *schema.UploadRecord) {
	stream.Stream.ExpiresAt = t.Counters.Clock + t.getStreamLifetime(stream)
	t.StoreRecord(stream.MakeKey(), stream)
}

func (t *Rules) getStreamLifetime(stream *schema.UploadRecord) time.Duration {
	if stream.Account == nil {
		return t.Config.Timing.GetAbandonTimeout()
	}
	return t.Config.Timing.GetStreamLifetime(stream.Account.WriterTimeout)
}

// removeStream removes the record of a stream and subtracts it from the counters. It leaves the extents, and may store bucket.
func (t *Rules) removeStream(bucket *schema.BucketRecord, stream *schema.UploadRecord) {
	t.DeleteRecord(stream.MakeKey())
	if stream.Account == nil {
		return
	}
	t.countStreamBytes(stream.Upload.Writer, -stream.Account.StoredBytes)
	bucket.StreamCount--
	t.storeBucket(bucket)
}

// discardStream needs no retention, because only its writer reads a stream before its commit.
func (t *Rules) discardStream(bucket *schema.BucketRecord, stream *schema.UploadRecord) {
	t.removeStream(bucket, stream)
	t.retireSegmentsAt(t.Counters.Clock, stream.Upload.Bucket, stream.Upload.Key, stream.Stream.FirstExtent, stream.PartList)
}
