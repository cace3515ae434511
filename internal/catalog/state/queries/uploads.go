package queries

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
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
	for _, part := range ScanAfter[schema.PartRecord](v, schema.TablePart, upload.PartList, uint64(max(request.AfterPartNumber, 0))) {
		if response.IsTruncated = len(response.Parts) == limit; response.IsTruncated {
			break
		}
		response.Parts = append(response.Parts, catalog.Part{Segment: v.RequireSegment(part.ID).Record, ModifiedAt: part.ModifiedAt})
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

func (v *View) HashPartIDs(parts []catalog.PartSummary) catalog.PartHash {
	references := make([]catalog.PartReference, len(parts))
	for index, part := range parts {
		references[index] = catalog.PartReference{Number: part.Number, Tag: catalog.ComputePartID(v.RequireSegment(part.ID).Record)}
	}
	return catalog.HashPartReferences(references)
}

// SelectParts adds the selected parts of object's part list to it. It returns them, and the numbers of the others.
func (v *View) SelectParts(
	object *schema.ObjectRecord, selection []catalog.PartReference,
) (selected []catalog.PartSummary, unselected []uint64, err error) {
	for key, part := range ScanAfter[schema.PartRecord](v, schema.TablePart, object.PartList, 0) {
		number := schema.GetLastNumber(key)
		if len(selection) == 0 || selection[0].Number != int(number) || selection[0].Tag != catalog.GetTag(part.ID) {
			unselected = append(unselected, number)
			continue
		}
		selection = selection[1:]
		selected = append(selected, catalog.PartSummary{ID: part.ID, Number: int(number), DataLength: part.Charge.Bytes})
		object.PartCount++
		object.Size += part.Charge.Bytes
		object.Charges = AddCharge(object.Charges, part.Charge.Lab, part.Charge.Bytes)
	}
	if len(selection) > 0 {
		return nil, nil, errcode.New(errcode.InvalidPart, "the upload has no part %d with the ETag %x", selection[0].Number, selection[0].Tag)
	}
	return selected, unselected, nil
}
