package objectrules

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// PurgeTables are the tables that refer to a key, in the order in which a purge visits them.
var PurgeTables = []byte{
	schema.TablePurged, schema.TableUpload, schema.TableStream, schema.TableHistory, schema.TableObject, schema.TableRetired, schema.TableFormerKey,
	schema.TableCompletedUpload,
}

// purgeStep removes up to catalog.MaxDeleteCount records.
type purgeStep struct {
	*Rules
	selection    *catalog.PurgeRequest
	bucket       *schema.BucketRecord
	response     catalog.PurgeResponse
	removedCount int
	// lockedSources holds the last source of each element of response.Locked.
	lockedSources []catalog.PurgedSegment
	// isSourceCounted has the last sources whose references are in ExtraCost.
	isSourceCounted map[segment.ID]bool
	holders         *queries.HolderSearch
	// visitedKey is the key of the last history entry that the step has visited, and hasNewerEntry is set if that key keeps an
	// entry or a current version above the next one. hasLockedVersion is nil until the step has searched its history.
	visitedKey       string
	hasNewerEntry    bool
	hasLockedVersion *bool
}

func (t *Rules) PurgeKeys(request *catalog.PurgeRequest) error {
	bucket, err := t.GetPurgeableBucket(request.Bucket, t.Request.IsBucketAdministrator)
	if errcode.GetCode(err) == errcode.BucketNotFound {
		// The tombstone must cover a later bucket of that name. ListPurged reports that the bucket is absent.
		bucket = &schema.BucketRecord{Bucket: catalog.Bucket{Name: request.Bucket}, IsDeleted: true}
	} else if err != nil {
		return err
	}
	keepsMarkerCount := bucket.IsDeleted && t.HasFormat6()
	if keepsMarkerCount {
		bucket.PurgedKeyCount = t.GetPurgeMarkerCount(bucket.Name)
	}
	t.isPurging = true
	step, tables := &purgeStep{Rules: t, selection: request, bucket: bucket}, PurgeTables
	step.isSourceCounted = map[segment.ID]bool{}
	step.holders = t.NewHolderSearch(t.limitWork(queries.MaxHolderEntryCount))
	defer step.holders.Close()
	firstAuditSequence := t.Counters.AuditSequence
	if len(request.Cursor) > 0 {
		tables = tables[max(0, bytes.IndexByte(tables, request.Cursor[0])):]
	}
	for ; len(tables) > 0 && step.response.NextCursor == nil; tables = tables[1:] {
		step.purgeTable(tables[0])
	}
	if !request.IsPrefix && step.response.NextCursor == nil {
		t.markUnmatchedPurge(bucket, request.Key)
	}
	if !bucket.IsDeleted {
		t.storeBucket(bucket)
	} else if keepsMarkerCount {
		t.storePurgeMarkerCount(bucket)
	}
	t.storePurgeTombstone(request)
	if len(request.Cursor) == 0 && t.Counters.AuditSequence == firstAuditSequence && t.HasFormat6() {
		// The tombstone makes sync refuse the selected keys, so even a purge without a match is a change.
		t.AppendAudit(catalog.AuditPurge, request.Bucket, request.Key, fmt.Sprintf("unmatched prefix=%t", request.IsPrefix))
	}
	step.response.Shared, t.Result.Purge = step.listReadableCopies(), &step.response
	if locked := step.response.Locked; len(locked) > 0 && !request.AcceptsLocks {
		t.SetRefusal(objectlock.NewLockedError("its purge for now; repeat the purge with an upgraded client", locked[0].Key, locked[0].Version, locked[0].Lock))
	}
	return nil
}

func (s *purgeStep) purgeTable(table byte) {
	switch table {
	case schema.TablePurged:
		// An earlier purge is unconfirmed. Its statements may have been trimmed while a server was down.
		// A restore may have registered the segment again, for a locked version.
		purgeRecords(s, table, func(key []byte, purged *schema.PurgedRecord) {
			if id := schema.GetLastSegmentID(key); purged.IsDead && id != (segment.ID{}) && s.FindSegment(id) == nil {
				s.DeclarePurged(id)
			}
		})
	case schema.TableUpload, schema.TableStream:
		purgeRecords(s, table, func(_ []byte, upload *schema.UploadRecord) {
			s.discardUpload(s.bucket, upload)
			s.addPurgeMarker(s.bucket, upload.Upload.Key)
			s.auditPurgeWithoutVersion(upload.Upload.Key, "upload", upload.Upload.ID)
			s.response.UploadCount++
		})
	case schema.TableHistory:
		purgeRecords(s, table, func(_ []byte, entry *schema.HistoryRecord) { s.purgeHistoryEntry(entry) })
	case schema.TableObject:
		purgeRecords(s, table, func(key []byte, object *schema.ObjectRecord) {
			entry := &schema.HistoryRecord{Key: schema.GetObjectName(s.bucket.Name, key), Object: object}
			if s.addPurgeMarker(s.bucket, entry.Key); !s.destroyVersion(s.bucket, entry, catalog.AuditPurge) {
				s.withdrawVersion(entry)
				return
			}
			if s.response.VersionCount++; s.bucket.HasLocks && s.FindNewestHistoryEntry(s.bucket.Name, entry.Key) != nil {
				s.addDeleteMarker(s.bucket, entry.Key)
			}
		})
	case schema.TableRetired:
		purgeRecords(s, table, func(key []byte, retired *schema.RetiredRecord) {
			s.DeleteRecord(key)
			s.addPurgeMarker(s.bucket, retired.Key)
			s.auditPurgeWithoutVersion(retired.Key, "retained", catalog.GetTag(schema.GetLastSegmentID(key)))
			s.retireSegments(s.bucket.Name, retired.Key, schema.GetLastSegmentID(key), retired.PartList)
		})
	case schema.TableFormerKey:
		purgeRecords(s, table, func(key []byte, former *schema.RetiredRecord) {
			s.DeleteRecord(key)
			s.addPurgeMarker(s.bucket, former.Key)
			s.auditPurgeWithoutVersion(former.Key, "shared", catalog.GetTag(schema.GetLastSegmentID(key)))
			s.storeSharedPurge(s.bucket.Name, former.Key, schema.GetLastSegmentID(key))
		})
	case schema.TableCompletedUpload:
		purgeRecords(s, table, func(key []byte, _ *schema.UploadRecord) { s.DeleteRecord(key) })
	}
}

// purgeHistoryEntry takes the entries of a key from the newest to the oldest.
func (s *purgeStep) purgeHistoryEntry(entry *schema.HistoryRecord) {
	s.addPurgeMarker(s.bucket, entry.Key)
	if s.bucket.HasLocks && entry.Key != s.visitedKey {
		s.visitedKey = entry.Key
		s.hasNewerEntry = s.FindLatestEntry(s.bucket.Name, entry.Key).Sequence != entry.Sequence
		s.hasLockedVersion = nil
	}
	switch {
	case entry.Marker != nil && s.bucket.HasLocks && !s.hasNewerEntry && s.mayHaveLockedVersion():
		// A locked version would be current without this marker.
		s.hasNewerEntry = true
	case !s.destroyVersion(s.bucket, entry, catalog.AuditPurge):
		s.withdrawVersion(entry)
		s.hasNewerEntry = true
	case entry.Marker != nil:
		s.response.DeleteMarkerCount++
		s.requireConfirmation(s.bucket.Name, entry.Key)
	case entry.Object != nil:
		s.response.VersionCount++
	}
}

// mayHaveLockedVersion searches the history of s.visitedKey once. From format 6 on, it assumes a locked version in a history that one
// step cannot remove. The client repeats a purge of several steps, and so removes the latest marker last.
func (s *purgeStep) mayHaveLockedVersion() bool {
	if s.hasLockedVersion != nil {
		return *s.hasLockedVersion
	}
	s.hasLockedVersion = new(false)
	budget := s.limitWork(catalog.MaxDeleteCount)
	for _, entry := range s.ScanHistory(s.bucket.Name, s.visitedKey) {
		if budget == 0 || s.isLocked(entry.Object) {
			s.hasLockedVersion = new(true)
			break
		}
		budget--
	}
	return *s.hasLockedVersion
}

// auditPurgeWithoutVersion records the purge of an unfinished upload, or of a segment in its retention.
func (s *purgeStep) auditPurgeWithoutVersion(key, kind string, id catalog.Tag) {
	s.AppendAudit(catalog.AuditPurge, s.bucket.Name, key, fmt.Sprintf("%x %s", id, kind))
}

// requireConfirmation keeps the purge of key unconfirmed although it may have no segment left.
func (t *Rules) requireConfirmation(bucket, key string) {
	t.StoreRecord(schema.MakeRetirementKey(schema.TablePurged, bucket, key, segment.ID{}), &schema.PurgedRecord{Key: key, IsDead: true})
}

func purgeRecords[Record any](s *purgeStep, table byte, remove func(key []byte, record *Record)) {
	lower, upper := queries.GetPurgeRange(table, s.selection)
	for key, record := range queries.ScanRecords[Record](&s.View, lower, upper) {
		if s.removedCount == catalog.MaxDeleteCount || s.IsOverCost() {
			s.response.NextCursor = slices.Clone(key)
			return
		}
		remove(key, record)
		s.removedCount++
	}
}

func (t *Rules) ConfirmErasure(request *catalog.ConfirmErasureRequest) error {
	if _, err := t.GetPurgeableBucket(request.Bucket, t.Request.IsBucketAdministrator); err != nil {
		return err
	}
	var keys []string
	counts := map[string]int{}
	for _, purged := range request.Segments {
		var record schema.PurgedRecord
		if key := schema.MakeRetirementKey(schema.TablePurged, request.Bucket, purged.Key, purged.ID); t.LoadRecord(key, &record) && record.IsDead {
			t.DeleteRecord(key)
			if _, isListed := counts[purged.Key]; !isListed {
				keys, counts[purged.Key] = append(keys, purged.Key), 0
			}
			if purged.ID != (segment.ID{}) {
				counts[purged.Key]++
			}
		}
	}
	for _, key := range keys {
		t.AppendAudit(catalog.AuditConfirmErasure, request.Bucket, key, fmt.Sprint("segment_count=", counts[key]))
	}
	return nil
}

// addPurgeMarker, markUnmatchedPurge and removePurgeMarker leave it to the caller to store bucket.
func (t *Rules) addPurgeMarker(bucket *schema.BucketRecord, key string) {
	t.recordRecentPurge(bucket)
	if t.FindPurgeMarker(bucket, key, catalog.PurgeMarker) == nil {
		t.storePurgeMarker(bucket, key, catalog.PurgeMarker)
	}
}

// markUnmatchedPurge gives key a marker if it has none.
func (t *Rules) markUnmatchedPurge(bucket *schema.BucketRecord, key string) {
	if !slices.ContainsFunc(queries.PurgeMarkerKinds, func(kind catalog.Tag) bool { return t.FindPurgeMarker(bucket, key, kind) != nil }) {
		t.storePurgeMarker(bucket, key, catalog.UnmatchedPurgeMarker)
	}
}

func (t *Rules) storePurgeMarker(bucket *schema.BucketRecord, key string, kind catalog.Tag) {
	t.removePurgeMarker(bucket, key)
	t.StoreRecord(schema.MakePurgeMarkerKey(bucket.Name, key, kind), t.Counters.Time)
	bucket.PurgedKeyCount++
}

func (t *Rules) removePurgeMarker(bucket *schema.BucketRecord, key string) {
	for _, kind := range queries.PurgeMarkerKinds {
		if t.FindPurgeMarker(bucket, key, kind) != nil {
			t.DeleteRecord(schema.MakePurgeMarkerKey(bucket.Name, key, kind))
			bucket.PurgedKeyCount--
		}
	}
}

// checkNotPurged applies condition.IfNotPurged.
func (t *Rules) checkNotPurged(bucket *schema.BucketRecord, key string, condition catalog.Condition) error {
	if condition.IgnoresPurgesUntil > t.Counters.Time {
		return errcode.New(errcode.Invalid, "the limit %s of the ignored purges is after the catalog's time %s; pass a past time",
			condition.IgnoresPurgesUntil.ToTime().Format(time.RFC3339), t.Counters.Time.ToTime().Format(time.RFC3339))
	}
	for _, kind := range queries.PurgeMarkerKinds {
		if marker := t.FindPurgeRequest(bucket, key, kind); marker != nil && marker.ModifiedAt > condition.IgnoresPurgesUntil {
			return errcode.New(errcode.Precondition, "key %q was purged at %s", key, marker.ModifiedAt.ToTime().Format(time.RFC3339))
		}
	}
	return nil
}

// recordRecentPurge leaves it to the caller to store bucket.
func (t *Rules) recordRecentPurge(bucket *schema.BucketRecord) {
	if bucket.LastPurgeRetainedUntil <= t.Counters.Clock {
		bucket.RecentPurgesStartedAt = t.Counters.Time
	}
	bucket.LastPurgeRetainedUntil = t.Counters.Clock + t.Config.Timing.Retention
}

func (t *Rules) storePurgeTombstone(request *catalog.PurgeRequest) {
	prefix := request.Key
	if !request.IsPrefix {
		prefix += queries.KeyTerminator
	}
	t.StoreRecord(schema.MakePurgeTombstoneKey(request.Bucket, prefix), &schema.PurgeTombstone{Position: t.Counters.Position, Time: t.Counters.Time})
	t.Counters.LastPurgePosition = t.Counters.Position
}

// storePurgeMarkerCount spares the next bucket with the name of a deleted one a scan of its purge markers.
func (t *Rules) storePurgeMarkerCount(bucket *schema.BucketRecord) {
	if bucket.PurgedKeyCount > 0 && t.HasFormat6() {
		t.StoreRecord(schema.MakeNameKey(schema.TablePurgeMarkerCount, bucket.Name), bucket.PurgedKeyCount)
	}
}
