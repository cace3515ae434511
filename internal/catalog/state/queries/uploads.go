package queries

import (
	"iter"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// GetUpload returns an unfinished upload, or a completed one that has not expired.
func (v *View) GetUpload(reference *catalog.UploadReference) (*catalog.Upload, error) {
	var completed schema.UploadRecord
	if v.LoadRecord(schema.MakeUploadKey(schema.TableCompletedUpload, reference), &completed) {
		return &completed.Upload, nil
	}
	_, upload, err := v.GetUnfinishedUpload(reference)
	if err != nil {
		return nil, err
	}
	// The segment may have moved since the upload was created.
	upload.Upload.Metadata = v.RequireSegment(upload.Upload.Metadata.Descriptor.ComputeID()).Record
	return &upload.Upload, nil
}

// ListParts returns one page of the parts of an unfinished upload.
func (v *View) ListParts(request *catalog.ListPartsRequest) (*catalog.ListPartsResponse, error) {
	_, upload, err := v.GetUnfinishedUpload(&request.Upload)
	if err != nil {
		return nil, err
	}
	response, limit := new(catalog.ListPartsResponse), clampLimit(request.Limit, catalog.MaxListLimit)
	pieceCount := 0
	for _, part := range v.scanParts(upload.PartList, max(request.AfterPartNumber, 0)) {
		if response.IsTruncated = len(response.Parts) == limit || pieceCount >= catalog.MaxPieceCount/2; response.IsTruncated {
			break
		}
		if part.Appended != nil {
			if pieceCount += len(part.Appended.Pieces); !request.AcceptsAppended {
				return nil, catalog.NewUpgradeClientError("a part of the upload")
			}
		}
		response.Parts = append(response.Parts, v.loadPart(part))
	}
	return response, nil
}

func (v *View) GetUnfinishedUpload(reference *catalog.UploadReference) (*schema.BucketRecord, *schema.UploadRecord, error) {
	bucket, err := v.GetBucketRecord(reference.Bucket)
	if err != nil {
		return nil, nil, err
	}
	upload := new(schema.UploadRecord)
	if !v.LoadRecord(schema.MakeUploadKey(schema.TableUpload, reference), upload) {
		return nil, nil, errcode.New(errcode.UploadNotFound, "upload %x of key %q does not exist; it may have completed, been aborted or expired", reference.ID, reference.Key)
	}
	return bucket, upload, nil
}

func MakeUploadReference(key string, record *catalog.SegmentRecord) *catalog.UploadReference {
	return &catalog.UploadReference{Bucket: record.Descriptor.Bucket, Key: key, ID: record.Upload}
}

// HashPartIDs returns the catalog.Completion.PartIDsHash of parts.
func HashPartIDs(parts []catalog.Part) catalog.PartHash {
	references := make([]catalog.PartReference, len(parts))
	for index, part := range parts {
		references[index] = catalog.PartReference{Number: part.GetNumber(), Tag: part.ComputeID()}
	}
	return catalog.HashPartReferences(references)
}

// SelectParts adds the selected parts of object's part list to it, and returns them.
func (v *View) SelectParts(object *schema.ObjectRecord, selection []catalog.PartReference) (selected []catalog.Part, err error) {
	for key, record := range v.scanParts(object.PartList, 0) {
		if len(selection) == 0 || selection[0].Number != int(schema.GetLastNumber(key)) {
			continue
		}
		part := v.loadPart(record)
		if part.ComputeReference() != selection[0] {
			break
		}
		selection, selected = selection[1:], append(selected, part)
		object.PartCount++
		object.Size += part.GetSize()
		object.Charges = AddCharge(object.Charges, record.Charge.Lab, record.Charge.Bytes)
	}
	if len(selection) > 0 {
		return nil, errcode.New(errcode.InvalidPart, "the upload has no part %d with the ETag %x", selection[0].Number, selection[0].Tag)
	}
	return selected, nil
}

// scanParts yields the parts of an upload with a number above afterNumber, and none of its extents.
func (v *View) scanParts(partList uint64, afterNumber int) iter.Seq2[[]byte, *schema.PartRecord] {
	return ScanRecords[schema.PartRecord](v, schema.MakeNextKey(schema.MakeKey(schema.TablePart, partList, uint64(afterNumber))),
		schema.MakeKey(schema.TablePart, partList, catalog.MaxPartCount+1))
}

func (v *View) loadPart(record *schema.PartRecord) catalog.Part {
	if record.Appended != nil {
		return catalog.Part{Appended: record.Appended, ModifiedAt: record.ModifiedAt}
	}
	return catalog.Part{Segment: v.RequireSegment(record.ID).Record, ModifiedAt: record.ModifiedAt}
}

// ScanListedSegments yields the segments of a part list, which may be 0: an upload's parts and extents, or a version's parts or sources.
func (v *View) ScanListedSegments(partList uint64) iter.Seq[segment.ID] {
	return func(yield func(segment.ID) bool) {
		if partList == 0 {
			return
		}
		for _, part := range ScanAfter[schema.PartRecord](v, schema.TablePart, partList, 0) {
			if part.Appended == nil && !yield(part.ID) {
				return
			}
		}
	}
}

// FindStream returns the upload of a stream, or nil.
func (v *View) FindStream(reference *catalog.UploadReference) *schema.UploadRecord {
	stream := new(schema.UploadRecord)
	if !v.LoadRecord(schema.MakeUploadKey(schema.TableStream, reference), stream) {
		return nil
	}
	return stream
}

// GetUploadOrStream is GetUnfinishedUpload that also finds the upload of a stream.
func (v *View) GetUploadOrStream(reference *catalog.UploadReference) (*schema.BucketRecord, *schema.UploadRecord, error) {
	if stream := v.FindStream(reference); stream != nil {
		bucket, err := v.GetBucketRecord(reference.Bucket)
		return bucket, stream, err
	}
	return v.GetUnfinishedUpload(reference)
}

// FindExtent returns the record of an extent of upload, or nil.
func (v *View) FindExtent(upload *schema.UploadRecord, id segment.ID) *schema.SegmentRecord {
	if entry := new(schema.PartRecord); v.LoadRecord(schema.MakeExtentKey(upload.PartList, id), entry) && entry.ID == id {
		return v.RequireSegment(id)
	}
	return nil
}
