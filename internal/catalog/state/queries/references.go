package queries

import (
	"bytes"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// ListSegmentReferences returns one page of a bucket's current versions, unfinished uploads and kept versions, with their segments.
func (v *View) ListSegmentReferences(request *catalog.ReferencesRequest) *catalog.ReferencesPage {
	page, segmentCount := new(catalog.ReferencesPage), 0
	// addReference reports whether the page has room for more.
	addReference := func(key []byte, reference catalog.SegmentReference, first segment.ID, partList uint64) bool {
		reference.Segments = []segment.ID{first}
		for id := range v.ScanListedSegments(partList) {
			if id != first {
				reference.Segments = append(reference.Segments, id)
			}
		}
		page.References, segmentCount = append(page.References, reference), segmentCount+len(reference.Segments)
		if len(page.References) == catalog.MaxListLimit || segmentCount >= catalog.MaxSegmentBatchSize {
			page.NextCursor = schema.MakeNextKey(slices.Clone(key))
		}
		return page.NextCursor == nil
	}
	getStart := func(prefix []byte) []byte { return slices.MaxFunc([][]byte{prefix, request.Cursor}, bytes.Compare) }
	// The tables are in the order of their keys.
	prefix := schema.MakeBucketPrefix(schema.TableStream, request.Bucket)
	for key, record := range ScanRecords[schema.UploadRecord](v, getStart(prefix), schema.MakePrefixEnd(prefix)) {
		if !addReference(key, catalog.SegmentReference{Key: record.Upload.Key, Upload: &record.Upload.ID}, record.Stream.FirstExtent, record.PartList) {
			return page
		}
	}
	prefix = schema.MakeBucketPrefix(schema.TableObject, request.Bucket)
	for key, object := range ScanRecords[schema.ObjectRecord](v, getStart(prefix), schema.MakePrefixEnd(prefix)) {
		if !addReference(key, catalog.SegmentReference{Key: string(key[len(prefix):]), Tags: findTags(object)}, object.Head, object.PartList) {
			return page
		}
	}
	prefix = schema.MakeBucketPrefix(schema.TableUpload, request.Bucket)
	for key, record := range ScanRecords[schema.UploadRecord](v, getStart(prefix), schema.MakePrefixEnd(prefix)) {
		upload := &record.Upload
		reference := catalog.SegmentReference{Key: upload.Key, Upload: &upload.ID}
		if !addReference(key, reference, upload.Metadata.Descriptor.ComputeID(), record.PartList) {
			return page
		}
	}
	entryCount := 0
	prefix = schema.MakeBucketPrefix(schema.TableHistory, request.Bucket)
	for key, entry := range ScanRecords[schema.HistoryRecord](v, getStart(prefix), schema.MakePrefixEnd(prefix)) {
		reference := catalog.SegmentReference{Key: entry.Key, KeptVersion: new(entry.GetSummary().ID), Tags: findTags(entry.Object)}
		if entry.Object != nil && !addReference(key, reference, entry.Object.Head, entry.Object.PartList) {
			break
		}
		// A history may have any number of delete markers, which add nothing to the page.
		entryCount++
		if entryCount == maxPageReadCount {
			page.NextCursor = schema.MakeNextKey(slices.Clone(key))
			break
		}
	}
	return page
}

// findTags returns the segment with the tags of object, which may be nil, or nil.
func findTags(object *schema.ObjectRecord) *segment.ID {
	if object == nil || !object.HasTags() {
		return nil
	}
	return &object.Tags
}
