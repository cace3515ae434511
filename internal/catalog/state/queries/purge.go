package queries

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
)

// GetPurgeRange returns the database keys of table that request selects, from its cursor on.
func GetPurgeRange(table byte, request *catalog.PurgeRequest) (lower, upper []byte) {
	switch {
	case table == schema.TableObject && request.IsPrefix:
		lower = schema.MakeObjectKey(request.Bucket, request.Key)
		upper = schema.MakePrefixEnd(lower)
	case table == schema.TableObject:
		lower = schema.MakeObjectKey(request.Bucket, request.Key)
		upper = schema.MakeNextKey(lower)
	case request.IsPrefix:
		lower = schema.MakeNameBound(table, request.Bucket, request.Key)
		upper = schema.MakePrefixEnd(lower)
	default:
		lower = schema.MakeNamePrefix(table, request.Bucket, request.Key)
		upper = schema.MakePrefixEnd(lower)
	}
	if len(request.Cursor) > 0 && request.Cursor[0] == table && bytes.Compare(request.Cursor, lower) > 0 {
		lower = request.Cursor
	}
	return lower, upper
}

// GetPurgeableBucket also returns a deleted bucket while its segments are retained or have copies, or their erasure is unconfirmed.
func (v *View) GetPurgeableBucket(name string, isAdministrator bool) (*schema.BucketRecord, error) {
	bucket, err := v.GetBucketRecord(name)
	switch {
	case err == nil:
		return bucket, CheckDestruction(bucket, isAdministrator, "a purge")
	case !v.hasBucketRecords(schema.TablePurged, name) && !v.hasBucketRecords(schema.TableRetired, name) &&
		!v.hasBucketRecords(schema.TableFormerKey, name):
		return nil, err
	case !isAdministrator:
		return nil, errcode.New(errcode.Permission, "bucket %q was deleted and still has shares; a purge needs its admin grant", name)
	}
	return &schema.BucketRecord{Bucket: catalog.Bucket{Name: name}, IsDeleted: true}, nil
}

func (v *View) hasBucketRecords(table byte, bucket string) bool {
	prefix := schema.MakeBucketPrefix(table, bucket)
	for range ScanRecords[any](v, prefix, schema.MakePrefixEnd(prefix)) {
		return true
	}
	return false
}

// getPageRange returns the database keys of table that request selects, from its Start on.
func getPageRange(table byte, request *catalog.ListPurgedRequest) (lower, upper []byte) {
	selection := request.Purge
	if start := request.Start; start != nil {
		selection.Cursor = schema.MakeRetirementKey(table, selection.Bucket, start.Key, start.ID)
	}
	return GetPurgeRange(table, &selection)
}

// ListPurged returns one page of the purged segments whose erasure is not confirmed. The caller needs the rights of a purge.
func (v *View) ListPurged(request *catalog.ListPurgedRequest, isAdministrator bool) (*catalog.PurgedPage, error) {
	selection := request.Purge
	if _, err := v.GetPurgeableBucket(selection.Bucket, isAdministrator); err != nil {
		return nil, err
	}
	switch request.Kind {
	case catalog.RetainedFormerKeys:
		return v.listFormerKeys(schema.TableRetired, request), nil
	case catalog.EndedFormerKeys:
		return v.listFormerKeys(schema.TableFormerKey, request), nil
	}
	page := new(catalog.PurgedPage)
	search := v.NewHolderSearch(MaxHolderEntryCount)
	defer search.Close()
	readLimit := v.Work.ReadCount + maxPageReadCount
	lower, upper := getPageRange(schema.TablePurged, request)
	for key, record := range ScanRecords[schema.PurgedRecord](v, lower, upper) {
		purged := catalog.PurgedSegment{Key: record.Key, ID: schema.GetLastSegmentID(key)}
		holderCount := len(page.Shared) + len(page.Copies)
		// A page with MaxListLimit long keys fits in a reply. The purge names the other holders once these are gone.
		if len(page.Segments)+holderCount >= catalog.MaxListLimit || v.Work.ReadCount > readLimit {
			page.Next = &purged
			page.IsFull = len(page.Segments)+len(page.Shared) < catalog.MaxListLimit
			break
		}
		if record.IsDead {
			page.Segments = append(page.Segments, purged)
			continue
		}
		var holders []catalog.CopyHolder
		if request.AcceptsShared {
			holders = search.ListHolders(selection.Bucket, purged, catalog.MaxListLimit-holderCount)
		}
		if len(holders) == 0 {
			page.Next = &purged
			break
		}
		addHolders(page, request, holders)
	}
	if page.Next == nil && len(page.Segments) == 0 && v.hasKeylessRetention(selection.Bucket) {
		page.Next = &catalog.PurgedSegment{Key: selection.Key}
	}
	return page, nil
}

// addHolders adds the holders of one purged segment to page.
func addHolders(page *catalog.PurgedPage, request *catalog.ListPurgedRequest, holders []catalog.CopyHolder) {
	hasUnnamedHolder := false
	for _, holder := range holders {
		switch {
		case holder.Bucket == request.Purge.Bucket && !holder.IsUpload:
			page.Shared = append(page.Shared, holder.Shared)
		case request.AcceptsCopies:
			page.Copies = append(page.Copies, holder)
		case !hasUnnamedHolder:
			hasUnnamedHolder = true
			page.Shared = append(page.Shared, catalog.SharedSegment{Key: holder.Shared.Key})
		}
	}
}

// hasKeylessRetention reports whether a segment of bucket is in a retention that began in format 1. It may be of any key.
func (v *View) hasKeylessRetention(bucket string) bool {
	if !v.GetCluster().Map.Origin.PredatesFormat4() {
		return false
	}
	counters := v.GetCounters()
	lower := append(schema.MakeKey(schema.TableQueue), counters.QueueCursor[min(1, len(counters.QueueCursor)):]...)
	for _, due := range ScanRecords[schema.Task](v, lower, schema.MakeKey(schema.TableQueue, uint64(counters.Clock+catalog.MaxRetention+1))) {
		if due.Upload != nil || due.Expiry != nil || due.Key != "" {
			continue
		}
		if record := v.FindSegment(due.Segment); record != nil && record.Record.Descriptor.Bucket == bucket {
			return true
		}
	}
	return false
}

// KeyTerminator is in no UTF-8 text. A key followed by it is a prefix that selects only that key.
const KeyTerminator = "\xff"

// FindLastPurge returns the last purge of key or of one of its prefixes, or the zero value.
func (v *View) FindLastPurge(bucket, key string) schema.PurgeTombstone {
	return v.findLastPrefixPurge(bucket, key+KeyTerminator)
}

// findLastPrefixPurge returns the last purge of a prefix of name, or the zero value. It reads one record for each length
// that a purged key or prefix of the bucket has.
func (v *View) findLastPrefixPurge(bucket, name string) (last schema.PurgeTombstone) {
	firstKey := schema.MakePurgeLengthKey(bucket, 0)
	v.useIterator(firstKey, schema.MakePurgeLengthKey(bucket, len(name)+1), func(iterator *pebble.Iterator) {
		for length := 0; length <= len(name) && iterator.SeekGE(schema.MakePurgeLengthKey(bucket, length)); length++ {
			length = int(schema.GetLastNumber(iterator.Key()[:len(firstKey)]))
			if found := (schema.PurgeTombstone{}); v.LoadRecord(schema.MakePurgeTombstoneKey(bucket, name[:length]), &found) && found.Position > last.Position {
				last = found
			}
		}
	})
	return last
}

// A purge marker exists from the purge of a key until its next write. It holds the time, and only a hash of the key.
// It outlasts its bucket.

var PurgeMarkerKinds = []catalog.Tag{catalog.PurgeMarker, catalog.UnmatchedPurgeMarker}

func (v *View) FindPurgeMarker(bucket *schema.BucketRecord, key string, kind catalog.Tag) *catalog.VersionSummary {
	marker := &catalog.VersionSummary{ID: kind, IsDeleteMarker: true}
	if bucket.PurgedKeyCount == 0 && !bucket.IsDeleted || !v.LoadRecord(schema.MakePurgeMarkerKey(bucket.Name, key, kind), &marker.ModifiedAt) {
		return nil
	}
	return marker
}

// GetPurgeMarkerCount takes a bucket that does not exist. It counts the markers only if the bucket was deleted before format 6.
func (v *View) GetPurgeMarkerCount(bucket string) (count int64) {
	if v.LoadRecord(schema.MakeNameKey(schema.TablePurgeMarkerCount, bucket), &count) {
		return count
	}
	return int64(v.CountKeys(schema.MakeBucketPrefix(schema.TablePurgeMarker, bucket)))
}

// FindPurgeRequest is FindPurgeMarker that also gives an unmatched marker to a key that has had no version since the purge of one of
// its prefixes. The catalog cannot tell a key that it has forgotten, or that was never stored, from a new one.
func (v *View) FindPurgeRequest(bucket *schema.BucketRecord, key string, kind catalog.Tag) *catalog.VersionSummary {
	marker := v.FindPurgeMarker(bucket, key, kind)
	if kind != catalog.UnmatchedPurgeMarker {
		return marker
	}
	// Before format 5, no purge has a tombstone. A marker has the time of the key's first purge, and its tombstone that of the last.
	findPurge := v.findLastPrefixPurge
	if marker != nil || v.FindPurgeMarker(bucket, key, catalog.PurgeMarker) != nil {
		findPurge = v.FindLastPurge
	}
	purge := findPurge(bucket.Name, key)
	if purge.Position == 0 || v.SelectUsable(v.FindObject(bucket.Name, key), objectlock.UseAsCondition) != nil ||
		v.FindTombstone(schema.HashName(bucket.Name, key)).LastVersionUntil > purge.Position {
		return marker
	}
	return &catalog.VersionSummary{ID: kind, IsDeleteMarker: true, ModifiedAt: purge.Time}
}
