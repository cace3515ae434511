package state

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// purgeTables are the tables that refer to a key, in the order in which a purge visits them.
var purgeTables = []byte{tablePurged, tableUpload, tableHistory, tableObject, tableRetired, tableCompletedUpload}

// purgedRecord exists from the purge of a segment until its erasure is confirmed, so that a repeated purge finds it.
type purgedRecord struct {
	_      struct{} `cbor:",toarray"`
	Key    string
	IsDead bool
}

// retiredRecord lets a purge find a segment, and its parts, during their retention.
type retiredRecord struct {
	_        struct{} `cbor:",toarray"`
	Key      string
	PartList uint64
}

func makeRetirementKey(table byte, bucket, key string, id segment.ID) []byte {
	return append(makeNamePrefix(table, bucket, key), id[:]...)
}

func getLastSegmentID(key []byte) segment.ID { return segment.ID(key[len(key)-len(segment.ID{}):]) }

// getPurgeRange returns the database keys of table that request selects, from its cursor on.
func getPurgeRange(table byte, request *catalog.PurgeRequest) (lower, upper []byte) {
	switch {
	case table == tableObject && request.IsPrefix:
		lower = makeObjectKey(request.Bucket, request.Key)
		upper = makePrefixEnd(lower)
	case table == tableObject:
		lower = makeObjectKey(request.Bucket, request.Key)
		upper = makeNextKey(lower)
	case request.IsPrefix:
		lower = makeNameBound(table, request.Bucket, request.Key)
		upper = makePrefixEnd(lower)
	default:
		lower = makeNamePrefix(table, request.Bucket, request.Key)
		upper = makePrefixEnd(lower)
	}
	if len(request.Cursor) > 0 && request.Cursor[0] == table && bytes.Compare(request.Cursor, lower) > 0 {
		lower = request.Cursor
	}
	return lower, upper
}

// purgeStep removes up to catalog.MaxDeleteCount records.
type purgeStep struct {
	*transaction
	selection    *catalog.PurgeRequest
	bucket       *bucketRecord
	response     catalog.PurgeResponse
	removedCount int
}

// getPurgeableBucket also returns a deleted bucket while its segments are retained, or their erasure is unconfirmed.
func (v *View) getPurgeableBucket(name string, isAdministrator bool) (*bucketRecord, error) {
	bucket, err := v.getBucketRecord(name)
	switch {
	case err == nil:
		return bucket, checkDestruction(bucket, isAdministrator, "a purge")
	case !v.hasBucketRecords(tablePurged, name) && !v.hasBucketRecords(tableRetired, name):
		return nil, err
	case !isAdministrator:
		return nil, errcode.New(errcode.Permission, "bucket %q was deleted and still has shares; a purge needs its admin grant", name)
	}
	return &bucketRecord{Bucket: catalog.Bucket{Name: name}, isDeleted: true}, nil
}

func (v *View) hasBucketRecords(table byte, bucket string) bool {
	prefix := makeBucketPrefix(table, bucket)
	for range scanRecords[any](v, prefix, makePrefixEnd(prefix)) {
		return true
	}
	return false
}

func (t *transaction) purgeKeys(request *catalog.PurgeRequest) error {
	bucket, err := t.getPurgeableBucket(request.Bucket, t.request.IsBucketAdministrator)
	if err != nil {
		return err
	}
	step, tables := &purgeStep{transaction: t, selection: request, bucket: bucket}, purgeTables
	if len(request.Cursor) > 0 {
		tables = tables[max(0, bytes.IndexByte(tables, request.Cursor[0])):]
	}
	for ; len(tables) > 0 && step.response.NextCursor == nil; tables = tables[1:] {
		step.purgeTable(tables[0])
	}
	if !request.IsPrefix && step.response.NextCursor == nil {
		t.markUnmatchedPurge(bucket, request.Key)
	}
	if !bucket.isDeleted {
		t.storeBucket(bucket)
	}
	t.storePurgeTombstone(request)
	t.result.Purge = &step.response
	return nil
}

func (s *purgeStep) purgeTable(table byte) {
	switch table {
	case tablePurged:
		// An earlier purge is unconfirmed. Its statements may have been trimmed while a server was down.
		purgeRecords(s, table, func(key []byte, purged *purgedRecord) {
			if id := getLastSegmentID(key); purged.IsDead && id != (segment.ID{}) {
				s.declarePurged(id)
			}
		})
	case tableUpload:
		purgeRecords(s, table, func(_ []byte, upload *uploadRecord) {
			s.discardUpload(s.bucket, upload)
			s.addPurgeMarker(s.bucket, upload.Upload.Key)
			s.auditPurgeWithoutVersion(upload.Upload.Key, "upload", upload.Upload.ID)
			s.response.UploadCount++
		})
	case tableHistory:
		purgeRecords(s, table, func(_ []byte, entry *historyRecord) {
			s.addPurgeMarker(s.bucket, entry.Key)
			if s.destroyHistoryEntry(s.bucket, entry, catalog.AuditPurge); entry.Marker != nil {
				s.response.DeleteMarkerCount++
				s.requireConfirmation(entry.Key)
			} else if entry.Object != nil {
				s.response.VersionCount++
			}
		})
	case tableObject:
		purgeRecords(s, table, func(key []byte, object *objectRecord) {
			s.addPurgeMarker(s.bucket, getObjectName(s.bucket.Name, key))
			s.destroyObject(s.bucket, getObjectName(s.bucket.Name, key), object, catalog.AuditPurge)
			s.response.VersionCount++
		})
	case tableRetired:
		purgeRecords(s, table, func(key []byte, retired *retiredRecord) {
			s.deleteRecord(key)
			s.addPurgeMarker(s.bucket, retired.Key)
			s.auditPurgeWithoutVersion(retired.Key, "retained", catalog.GetTag(getLastSegmentID(key)))
			s.retireSegments(s.bucket.Name, retired.Key, getLastSegmentID(key), retired.PartList)
		})
	case tableCompletedUpload:
		purgeRecords(s, table, func(key []byte, _ *uploadRecord) { s.deleteRecord(key) })
	}
}

// auditPurgeWithoutVersion records the purge of an unfinished upload, or of a segment in its retention.
func (s *purgeStep) auditPurgeWithoutVersion(key, kind string, id catalog.Tag) {
	s.appendAudit(catalog.AuditPurge, s.bucket.Name, key, fmt.Sprintf("%x %s", id, kind))
}

// requireConfirmation keeps the purge of key unconfirmed although it may have no segment left.
func (s *purgeStep) requireConfirmation(key string) {
	s.storeRecord(makeRetirementKey(tablePurged, s.bucket.Name, key, segment.ID{}), &purgedRecord{Key: key, IsDead: true})
}

func purgeRecords[Record any](s *purgeStep, table byte, remove func(key []byte, record *Record)) {
	lower, upper := getPurgeRange(table, s.selection)
	for key, record := range scanRecords[Record](&s.View, lower, upper) {
		if s.removedCount == catalog.MaxDeleteCount {
			s.response.NextCursor = slices.Clone(key)
			return
		}
		remove(key, record)
		s.removedCount++
	}
}

// ListPurged returns one page of the purged segments whose erasure is not confirmed. The caller needs the rights of a purge.
func (v *View) ListPurged(request *catalog.ListPurgedRequest, isAdministrator bool) (*catalog.PurgedPage, error) {
	selection := request.Purge
	if _, err := v.getPurgeableBucket(selection.Bucket, isAdministrator); err != nil {
		return nil, err
	}
	page := new(catalog.PurgedPage)
	if start := request.Start; start != nil {
		selection.Cursor = makeRetirementKey(tablePurged, selection.Bucket, start.Key, start.ID)
	}
	lower, upper := getPurgeRange(tablePurged, &selection)
	for key, record := range scanRecords[purgedRecord](v, lower, upper) {
		purged := catalog.PurgedSegment{Key: record.Key, ID: getLastSegmentID(key)}
		if !record.IsDead || len(page.Segments) == catalog.MaxListLimit {
			page.Next = &purged
			break
		}
		page.Segments = append(page.Segments, purged)
	}
	if page.Next == nil && len(page.Segments) == 0 && v.hasKeylessRetention(selection.Bucket) {
		page.Next = &catalog.PurgedSegment{Key: selection.Key}
	}
	return page, nil
}

// hasKeylessRetention reports whether a segment of bucket is in a retention that began in format 1. It may be of any key.
func (v *View) hasKeylessRetention(bucket string) bool {
	counters := v.getCounters()
	lower := append(makeKey(tableQueue), counters.QueueCursor[min(1, len(counters.QueueCursor)):]...)
	for _, due := range scanRecords[task](v, lower, makeKey(tableQueue, uint64(counters.Clock+catalog.MaxRetention+1))) {
		if due.Upload != nil || due.Expiry != nil || due.Key != "" {
			continue
		}
		if record := v.findSegment(due.Segment); record != nil && record.Record.Descriptor.Bucket == bucket {
			return true
		}
	}
	return false
}

func (t *transaction) confirmErasure(request *catalog.ConfirmErasureRequest) error {
	if _, err := t.getPurgeableBucket(request.Bucket, t.request.IsBucketAdministrator); err != nil {
		return err
	}
	var keys []string
	counts := map[string]int{}
	for _, purged := range request.Segments {
		var record purgedRecord
		if key := makeRetirementKey(tablePurged, request.Bucket, purged.Key, purged.ID); t.loadRecord(key, &record) && record.IsDead {
			t.deleteRecord(key)
			if _, isListed := counts[purged.Key]; !isListed {
				keys, counts[purged.Key] = append(keys, purged.Key), 0
			}
			if purged.ID != (segment.ID{}) {
				counts[purged.Key]++
			}
		}
	}
	for _, key := range keys {
		t.appendAudit(catalog.AuditConfirmErasure, request.Bucket, key, fmt.Sprint("segment_count=", counts[key]))
	}
	return nil
}
