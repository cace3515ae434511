package objectrules

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// A purge or an expiry that meets a lock takes effect when the lock ends.

// scheduleLockEnd makes EndLocks visit the version in entry. Under a legal hold it does nothing, because storeLock calls it at the release.
func (t *Rules) scheduleLockEnd(bucket *schema.BucketRecord, entry *schema.HistoryRecord) {
	if lock := entry.Object.Lock; !lock.HasLegalHold {
		end := &schema.LockEnd{DueAt: lock.Until, Bucket: bucket.Name, Key: entry.Key, Version: catalog.GetTag(entry.Object.Head)}
		t.StoreRecord(end.MakeKey(), end)
	}
}

// EndLocks ignores an element of ends that is not stored. After a restore it waits for the release, as every expiry does.
func (t *Rules) EndLocks(ends []schema.LockEnd) {
	markerBudget := t.limitWork(catalog.MaxDeleteCount)
	for _, end := range ends {
		if t.Cluster.Map.HasProtectedShares || !t.LoadRecord(end.MakeKey(), new(schema.LockEnd)) {
			continue
		}
		t.DeleteRecord(end.MakeKey())
		bucket, err := t.GetBucketRecord(end.Bucket)
		if err != nil {
			continue
		}
		switch entry := t.findVersionEntry(bucket.Name, end.Key, &end.Version); {
		case entry == nil:
		case t.isLocked(entry.Object):
			t.scheduleLockEnd(bucket, entry)
		case entry.Object.Lock.IsWithdrawn:
			t.purgeWithdrawnVersion(bucket, entry)
		case t.isExpired(bucket, entry):
			t.expireVersion(bucket, entry)
		}
		markerBudget = t.expireOldestMarkers(bucket, end.Key, markerBudget)
		t.storeBucket(bucket)
		if markerBudget == 0 {
			// The leader's next command continues with this element.
			t.StoreRecord(end.MakeKey(), &end)
			t.Result.HasBacklog = true
			return
		}
	}
}

// expireOldestMarkers destroys the due delete markers of key that hide no version any more, and from format 6 on the aliases between them.
// It returns what is left of budget.
func (t *Rules) expireOldestMarkers(bucket *schema.BucketRecord, key string, budget int) int {
	for _, entry := range t.ScanHistoryFromOldest(bucket.Name, key, 0) {
		isAlias := entry.Alias != nil && t.HasFormat6()
		if budget == 0 || entry.Marker == nil && !isAlias || !t.isExpired(bucket, entry) {
			break
		}
		t.destroyVersion(bucket, entry, catalog.AuditExpireVersion)
		budget--
	}
	return budget
}

func (t *Rules) isExpired(bucket *schema.BucketRecord, entry *schema.HistoryRecord) bool {
	return entry.Sequence != 0 && bucket.VersionExpiry > 0 && entry.KeptAt+bucket.VersionExpiry <= t.Counters.Clock
}

// expireHistoryEntry destroys a due entry. It leaves a locked version, and a delete marker that hides one, to EndLocks.
func (t *Rules) expireHistoryEntry(bucket *schema.BucketRecord, entry *schema.HistoryRecord) {
	if entry.Marker != nil && bucket.HasLocks {
		end := schema.MakePrefixEnd(schema.MakeNamePrefix(schema.TableHistory, bucket.Name, entry.Key))
		for _, older := range queries.ScanRecords[schema.HistoryRecord](&t.View, schema.MakeNextKey(schema.MakeHistoryKey(bucket.Name, entry.Key, entry.Sequence)), end) {
			// Release 0.5.0 may have left an alias or a marker that no lock holds any more.
			if older.Object == nil && !t.startsWithVersion(bucket, entry.Key) {
				t.resumeExpiry(bucket, entry)
			}
			return
		}
	}
	if !t.expireVersion(bucket, entry) {
		t.scheduleLockEnd(bucket, entry)
	}
}

// startsWithVersion reports whether the oldest entry of the history of key is a version.
func (t *Rules) startsWithVersion(bucket *schema.BucketRecord, key string) bool {
	for _, oldest := range t.ScanHistoryFromOldest(bucket.Name, key, 0) {
		return oldest.Object != nil
	}
	return false
}

// expireVersion is destroyVersion for a due entry. The aliases of a version are older, and so have usually expired before.
func (t *Rules) expireVersion(bucket *schema.BucketRecord, entry *schema.HistoryRecord) bool {
	isDestroyed := t.destroyVersion(bucket, entry, catalog.AuditExpireVersion)
	if isDestroyed && entry.Object != nil && t.HasFormat6() {
		t.destroyAliases(bucket, entry.Key, entry.Object.Aliases)
	}
	return isDestroyed
}

// resumeExpiry makes EndLocks visit the key of a due entry at once. ExpireVersions has passed the entry, and those above it, because of a lock.
func (t *Rules) resumeExpiry(bucket *schema.BucketRecord, entry *schema.HistoryRecord) {
	if bucket.HasLocks && t.isExpired(bucket, entry) && t.HasFormat6() {
		end := &schema.LockEnd{Bucket: bucket.Name, Key: entry.Key, Version: entry.GetSummary().ID}
		t.StoreRecord(end.MakeKey(), end)
	}
}

// purgeWithdrawnVersion leaves the versions that were written after the purge.
func (t *Rules) purgeWithdrawnVersion(bucket *schema.BucketRecord, entry *schema.HistoryRecord) {
	t.isPurging = true
	defer func() { t.isPurging = false }()
	t.destroyVersion(bucket, entry, catalog.AuditPurge)
	t.destroyAliases(bucket, entry.Key, entry.Object.Aliases)
	t.promoteNewestVersion(bucket, entry.Key, entry)
	t.purgeLastMarker(bucket, entry.Key)
}

// purgeLastMarker follows the destruction of a withdrawn version. It destroys the delete marker that hid it, if key has no other entry.
func (t *Rules) purgeLastMarker(bucket *schema.BucketRecord, key string) {
	var newest []*schema.HistoryRecord
	for _, remaining := range t.ScanHistory(bucket.Name, key) {
		newest = append(newest, remaining)
		if len(newest) == 2 {
			break
		}
	}
	if len(newest) == 1 && newest[0].Marker != nil {
		t.destroyVersion(bucket, newest[0], catalog.AuditPurge)
	}
}

// withdrawVersion follows a purge's refusal by the lock of the version in entry.
func (s *purgeStep) withdrawVersion(entry *schema.HistoryRecord) {
	object := entry.Object
	if lock := object.Lock; !lock.IsWithdrawn {
		lock.IsWithdrawn = true
		s.storeLock(s.bucket, entry, lock)
		s.appendVersionAudit(catalog.AuditWithdraw, s.bucket.Name, entry.Key, catalog.GetTag(object.Head))
		s.response.WithdrawnCount++
	}
	s.response.Locked = append(s.response.Locked, catalog.LockedVersion{Key: entry.Key, Version: catalog.GetTag(object.Head), Lock: object.Lock})
	lastSource := s.FindLastSource(object.Head, object.PartList)
	s.lockedSources = append(s.lockedSources, catalog.PurgedSegment{Key: entry.Key, ID: lastSource})
	if !s.isSourceCounted[lastSource] {
		s.isSourceCounted[lastSource] = true
		s.ExtraCost += len(s.ListReferences(lastSource))
	}
}

// listReadableCopies returns up to catalog.MaxListLimit versions that share the bytes of a version that the step has met locked.
func (s *purgeStep) listReadableCopies() (copies []catalog.SharedSegment) {
	readableUsers := map[segment.ID][]queries.Reference{}
	for _, source := range s.lockedSources {
		if _, isListed := readableUsers[source.ID]; !isListed {
			readableUsers[source.ID] = slices.DeleteFunc(s.holders.ListUsers(s.bucket.Name, source.ID), func(user queries.Reference) bool {
				entry := s.findVersionEntry(s.bucket.Name, user.Key, new(catalog.GetTag(user.Head)))
				return entry == nil || !entry.Object.Lock.Permits(objectlock.UseForRead, false)
			})
		}
		for _, user := range readableUsers[source.ID] {
			copies = append(copies, s.holders.DescribeHolder(s.bucket.Name, source, user))
			if len(copies) == catalog.MaxListLimit {
				return copies
			}
		}
	}
	return copies
}
