package objectrules

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/changelog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

// addHistoryEntry makes entry the newest of its key. The caller stores bucket.
func (t *Rules) addHistoryEntry(bucket *schema.BucketRecord, entry *schema.HistoryRecord) {
	entry.Sequence, entry.KeptAt = t.AllocateSequence(), t.Counters.Clock
	if entry.Object != nil {
		entry.ReplacedAt = t.getChangeTime(bucket, entry.Key)
	}
	t.storeHistoryEntry(bucket, entry)
}

// storeHistoryEntry is the inverse of removeHistoryEntry.
func (t *Rules) storeHistoryEntry(bucket *schema.BucketRecord, entry *schema.HistoryRecord) {
	t.StoreRecord(schema.MakeHistoryKey(bucket.Name, entry.Key, entry.Sequence), entry)
	t.StoreRecord(schema.MakeExpiryKey(bucket.Name, entry.Sequence), entry.Key)
	for _, id := range entry.ListIDs() {
		t.StoreRecord(schema.MakeVersionIDKey(bucket.Name, entry.Key, id), entry.Sequence)
	}
	t.countHistoryEntry(bucket, entry, +1)
}

// removeHistoryEntry leaves the entry's segments registered. The caller stores bucket.
func (t *Rules) removeHistoryEntry(bucket *schema.BucketRecord, entry *schema.HistoryRecord) {
	t.DeleteRecord(schema.MakeHistoryKey(bucket.Name, entry.Key, entry.Sequence))
	t.DeleteRecord(schema.MakeExpiryKey(bucket.Name, entry.Sequence))
	for _, id := range entry.ListIDs() {
		t.DeleteRecord(schema.MakeVersionIDKey(bucket.Name, entry.Key, id))
	}
	t.countHistoryEntry(bucket, entry, -1)
	t.markVersionChanged(bucket.Name, entry.Key, entry.Object, true)
	if t.Request != nil && entry.Object != nil {
		t.resumeExpiry(bucket, entry)
	}
}

func (t *Rules) countHistoryEntry(bucket *schema.BucketRecord, entry *schema.HistoryRecord, sign int64) {
	if bucket.KeptCount += sign; entry.Object != nil {
		bucket.KeptBytes += sign * entry.Object.Size
		t.chargeObject(entry.Object, sign)
	}
}

// destroyHistoryEntry is called only by destroyVersion.
func (t *Rules) destroyHistoryEntry(bucket *schema.BucketRecord, entry *schema.HistoryRecord, action catalog.AuditAction) {
	t.recordDestroyedEntry(bucket, entry, action)
	t.removeHistoryEntry(bucket, entry)
	if entry.Object != nil {
		t.retireVersion(bucket.Name, entry.Key, entry.Object)
	}
	t.appendVersionAudit(action, bucket.Name, entry.Key, entry.GetSummary().ID)
}

// keepObject moves the current version of key to the history. The caller replaces or deletes its record in TableObject.
func (t *Rules) keepObject(bucket *schema.BucketRecord, key string, object *schema.ObjectRecord) {
	t.countObject(bucket, object, -1)
	t.addHistoryEntry(bucket, &schema.HistoryRecord{Key: key, Object: object})
	t.markVersionChanged(bucket.Name, key, object, false)
}

// releaseNullVersion frees catalog.NullVersion for a write or delete in a suspended bucket. S3 destroys a kept null version
// then. Here it stays under its own ID, because a write grant must not destroy a kept version.
func (t *Rules) releaseNullVersion(bucket *schema.BucketRecord, key string) {
	if bucket.Versioning != catalog.VersioningSuspended {
		return
	}
	switch entry := t.FindHistoryEntry(bucket.Name, key, catalog.NullVersion); {
	case entry == nil:
	case entry.Marker != nil && t.FindObject(bucket.Name, key) == nil &&
		t.FindNewestHistoryEntry(bucket.Name, key).Sequence == entry.Sequence:
		t.removeHistoryEntry(bucket, entry)
	default:
		if entry.Marker != nil {
			entry.Marker.IsVersioned = true
		} else {
			entry.Object.IsVersioned = true
		}
		t.StoreRecord(schema.MakeHistoryKey(bucket.Name, key, entry.Sequence), entry)
		t.DeleteRecord(schema.MakeVersionIDKey(bucket.Name, key, catalog.NullVersion))
	}
}

// addDeleteMarker requires that key has no current version. The caller stores bucket.
func (t *Rules) addDeleteMarker(bucket *schema.BucketRecord, key string) *catalog.VersionSummary {
	previous := t.FindNewestHistoryEntry(bucket.Name, key)
	t.releaseNullVersion(bucket, key)
	// A request's nonce is random and an expiry's position is unique. The sequence tells their markers apart.
	nonce := binary.BigEndian.AppendUint64(nil, uint64(t.Counters.Position))
	if t.Request != nil {
		nonce = t.Request.Mutation.RequestID.Nonce[:]
	}
	id := sha256.Sum256(binary.BigEndian.AppendUint64(nonce, t.Counters.Sequence))
	marker := &catalog.VersionSummary{
		ID: catalog.GetTag(id), ModifiedAt: t.getChangeTime(bucket, key), IsDeleteMarker: true, IsVersioned: bucket.Versioning == catalog.VersioningEnabled,
	}
	// A marker that replaces another keeps its time. Otherwise the gap would look like a destroyed version.
	if previous != nil && previous.Marker != nil && t.FindHistoryEntry(bucket.Name, key, previous.Marker.ID) == nil {
		marker.ModifiedAt = previous.Marker.ModifiedAt
	}
	t.addHistoryEntry(bucket, &schema.HistoryRecord{Key: key, Marker: marker})
	return marker
}

// promoteNewestVersion makes the newest entry of a key without a current version current, unless it is a delete marker.
// It keeps its time, as in S3. destroyed is the entry whose destruction precedes the promotion.
func (t *Rules) promoteNewestVersion(bucket *schema.BucketRecord, key string, destroyed *schema.HistoryRecord) {
	if entry := t.FindNewestHistoryEntry(bucket.Name, key); entry != nil && entry.Object != nil && t.FindObject(bucket.Name, key) == nil {
		replacedAt := cmp.Or(entry.ReplacedAt, destroyed.GetStartTime())
		t.recordDestroyedPeriod(bucket, key, schema.Period{Start: replacedAt, End: t.getChangeTime(bucket, key)})
		if !t.isMerging {
			t.markReinstatedVersion(bucket.Name, key, destroyed.Object, entry.Object)
		}
		t.removeHistoryEntry(bucket, entry)
		if replacedAt/dateResolution <= entry.Object.ModifiedAt/dateResolution {
			entry.Object.HasAmbiguousDate = true
		}
		t.recordCurrentVersion(bucket.Name, key, nil, entry.Object)
		t.storeCurrentObject(bucket, changelog.Write, key, entry.Object)
	}
}

func (t *Rules) appendVersionAudit(action catalog.AuditAction, bucket, key string, id catalog.Tag) {
	t.AppendAudit(action, bucket, key, hex.EncodeToString(id[:]))
}
