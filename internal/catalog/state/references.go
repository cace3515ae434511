package state

import (
	"bytes"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// ListSegmentReferences returns one page of a bucket's current versions, unfinished uploads and kept versions, with their segments.
func (v *View) ListSegmentReferences(request *catalog.ReferencesRequest) *catalog.ReferencesPage {
	page, segmentCount := new(catalog.ReferencesPage), 0
	// addReference reports whether the page has room for more.
	addReference := func(key []byte, reference catalog.SegmentReference, first segment.ID, partList uint64) bool {
		reference.Segments = []segment.ID{first}
		if partList != 0 {
			for _, part := range scanAfter[partRecord](v, tablePart, partList, 0) {
				reference.Segments = append(reference.Segments, part.ID)
			}
		}
		page.References, segmentCount = append(page.References, reference), segmentCount+len(reference.Segments)
		if len(page.References) == catalog.MaxListLimit || segmentCount >= catalog.MaxSegmentBatchSize {
			page.NextCursor = makeNextKey(slices.Clone(key))
		}
		return page.NextCursor == nil
	}
	getStart := func(prefix []byte) []byte { return slices.MaxFunc([][]byte{prefix, request.Cursor}, bytes.Compare) }
	prefix := makeBucketPrefix(tableObject, request.Bucket)
	for key, object := range scanRecords[objectRecord](v, getStart(prefix), makePrefixEnd(prefix)) {
		if !addReference(key, catalog.SegmentReference{Key: string(key[len(prefix):])}, object.Head, object.PartList) {
			return page
		}
	}
	prefix = makeBucketPrefix(tableUpload, request.Bucket)
	for key, record := range scanRecords[uploadRecord](v, getStart(prefix), makePrefixEnd(prefix)) {
		upload := &record.Upload
		reference := catalog.SegmentReference{Key: upload.Key, Upload: &upload.ID}
		if !addReference(key, reference, upload.Metadata.Descriptor.ComputeID(), record.PartList) {
			return page
		}
	}
	prefix = makeBucketPrefix(tableHistory, request.Bucket)
	for key, entry := range scanRecords[historyRecord](v, getStart(prefix), makePrefixEnd(prefix)) {
		reference := catalog.SegmentReference{Key: entry.Key, KeptVersion: new(entry.getSummary().ID)}
		if entry.Object != nil && !addReference(key, reference, entry.Object.Head, entry.Object.PartList) {
			break
		}
	}
	return page
}
