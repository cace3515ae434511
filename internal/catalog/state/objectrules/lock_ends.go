package objectrules

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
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
			t.destroyVersion(bucket, entry, catalog.AuditExpireVersion)
		}
		for _, entry := range slices.Backward(t.listHistory(bucket, end.Key)) {
			if entry.Marker == nil || !t.isExpired(bucket, entry) {
				break
			}
			t.destroyVersion(bucket, entry, catalog.AuditExpireVersion)
		}
		t.storeBucket(bucket)
	}
}

func (t *Rules) isExpired(bucket *schema.BucketRecord, entry *schema.HistoryRecord) bool {
	return entry.Sequence != 0 && bucket.VersionExpiry > 0 && entry.KeptAt+bucket.VersionExpiry <= t.Counters.Clock
}

// expireHistoryEntry destroys a due entry. It leaves a locked version, and a delete marker that hides one, to EndLocks.
func (t *Rules) expireHistoryEntry(bucket *schema.BucketRecord, entry *schema.HistoryRecord) {
	if entry.Marker != nil && bucket.HasLocks {
		end := schema.MakePrefixEnd(schema.MakeNamePrefix(schema.TableHistory, bucket.Name, entry.Key))
		for range queries.ScanRecords[schema.HistoryRecord](&t.View, schema.MakeNextKey(schema.MakeHistoryKey(bucket.Name, entry.Key, entry.Sequence)), end) {
			return
		}
	}
	if !t.destroyVersion(bucket, entry, catalog.AuditExpireVersion) {
		t.scheduleLockEnd(bucket, entry)
	}
}

// purgeWithdrawnVersion leaves the versions that were written after the purge.
func (t *Rules) purgeWithdrawnVersion(bucket *schema.BucketRecord, entry *schema.HistoryRecord) {
	t.isPurging = true
	defer func() { t.isPurging = false }()
	t.destroyVersion(bucket, entry, catalog.AuditPurge)
	t.destroyAliases(bucket, entry.Key, entry.Object.Aliases)
	t.promoteNewestVersion(bucket, entry.Key, entry)
	if history := t.listHistory(bucket, entry.Key); len(history) == 1 && history[0].Marker != nil {
		t.destroyVersion(bucket, history[0], catalog.AuditPurge)
	}
}

// listHistory returns the history of key, newest first.
func (t *Rules) listHistory(bucket *schema.BucketRecord, key string) []*schema.HistoryRecord {
	return slices.DeleteFunc(slices.Collect(t.ScanEntriesAbove(bucket.Name, key, 0)), func(entry *schema.HistoryRecord) bool { return entry.Sequence == 0 })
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
	s.lockedSources = append(s.lockedSources, catalog.PurgedSegment{Key: entry.Key, ID: s.FindLastSource(object.Head, object.PartList)})
}

// listReadableCopies returns up to catalog.MaxListLimit versions that share the bytes of a version that the step has met locked.
func (s *purgeStep) listReadableCopies() (copies []catalog.SharedSegment) {
	for _, source := range s.lockedSources {
		for _, holder := range s.ListHolders(s.bucket.Name, source) {
			if entry := s.findVersionEntry(s.bucket.Name, holder.Holder, &holder.Version); entry != nil && !entry.Object.Lock.IsWithdrawn {
				if copies = append(copies, holder); len(copies) == catalog.MaxListLimit {
					return copies
				}
			}
		}
	}
	return copies
}

// hidesLockedVersion reports whether marker is the latest entry of a key with a locked version, which would be current without it.
func (s *purgeStep) hidesLockedVersion(marker *schema.HistoryRecord) bool {
	return s.bucket.HasLocks && s.FindLatestEntry(s.bucket.Name, marker.Key).Sequence == marker.Sequence &&
		slices.ContainsFunc(s.listHistory(s.bucket, marker.Key), func(entry *schema.HistoryRecord) bool { return s.isLocked(entry.Object) })
}
