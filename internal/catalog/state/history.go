package state

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"iter"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
)

// The history of a key holds its kept versions and its delete markers, from the newest to the oldest. The current
// version, if there is one, is newer than all of them and is in tableObject alone, so its lookup reads no history.

// historyRecord is a kept version, a delete marker or an alias.
type historyRecord struct {
	Key string `cbor:"1,keyasint"`
	// Exactly one of Object, Marker and Alias is set.
	Object *objectRecord           `cbor:"2,keyasint,omitempty"`
	Marker *catalog.VersionSummary `cbor:"3,keyasint,omitempty"`
	Alias  *aliasRecord            `cbor:"6,keyasint,omitempty"`
	// Sequence orders the entries of a bucket by KeptAt, the catalog time at which they entered the history.
	Sequence uint64        `cbor:"4,keyasint"`
	KeptAt   time.Duration `cbor:"5,keyasint"`
	// ReplacedAt is when a version ceased to be current, or 0 before format 3.
	ReplacedAt catalog.Timestamp `cbor:"7,keyasint,omitempty"`
}

func (r *historyRecord) getSummary() catalog.VersionSummary {
	if r.Marker != nil {
		return *r.Marker
	} else if r.Alias != nil {
		return r.Alias.Summary
	}
	return r.Object.getSummary()
}

// listIDs returns the IDs that select the entry.
func (r *historyRecord) listIDs() []catalog.Tag {
	summary := r.getSummary()
	if summary.IsVersioned {
		return []catalog.Tag{summary.ID}
	}
	return []catalog.Tag{summary.ID, catalog.NullVersion}
}

func makeHistoryKey(bucket, key string, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(makeNamePrefix(tableHistory, bucket, key), ^sequence)
}

func makeVersionIDKey(bucket, key string, id catalog.Tag) []byte {
	return append(makeNamePrefix(tableVersionID, bucket, key), id[:]...)
}

func makeExpiryKey(bucket string, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(makeBucketPrefix(tableExpiry, bucket), sequence)
}

func (v *View) requireHistoryEntry(bucket, key string, sequence uint64) *historyRecord {
	entry := &historyRecord{Key: key}
	if v.requireRecord(makeHistoryKey(bucket, key, sequence), entry); v.err != nil {
		entry.Marker = new(catalog.VersionSummary) // Keeps the caller's reads valid until it returns the error.
	}
	return entry
}

func (v *View) findHistoryEntry(bucket, key string, id catalog.Tag) *historyRecord {
	var sequence uint64
	if !v.loadRecord(makeVersionIDKey(bucket, key, id), &sequence) {
		return nil
	}
	return v.requireHistoryEntry(bucket, key, sequence)
}

func (v *View) findNewestHistoryEntry(bucket, key string) *historyRecord {
	prefix := makeNamePrefix(tableHistory, bucket, key)
	for _, entry := range scanRecords[historyRecord](v, prefix, makePrefixEnd(prefix)) {
		return entry
	}
	return nil
}

// scanEntriesAbove yields the current version of key, as an entry without a Sequence, and then its history down to,
// but not including, sequence.
func (v *View) scanEntriesAbove(bucket, key string, sequence uint64) iter.Seq[*historyRecord] {
	return func(yield func(*historyRecord) bool) {
		if current := v.findObject(bucket, key); current != nil && !yield(&historyRecord{Key: key, Object: current}) {
			return
		}
		for _, entry := range scanRecords[historyRecord](v, makeNamePrefix(tableHistory, bucket, key), makeHistoryKey(bucket, key, sequence)) {
			if !yield(entry) {
				return
			}
		}
	}
}

// findLatestEntry returns the first entry of scanEntriesAbove, or nil.
func (v *View) findLatestEntry(bucket, key string) *historyRecord {
	for entry := range v.scanEntriesAbove(bucket, key, 0) {
		return entry
	}
	return nil
}

// addHistoryEntry makes entry the newest of its key. The caller stores bucket.
func (t *transaction) addHistoryEntry(bucket *bucketRecord, entry *historyRecord) {
	entry.Sequence, entry.KeptAt = t.allocateSequence(), t.counters.Clock
	if entry.Object != nil {
		entry.ReplacedAt = t.getChangeTime(bucket, entry.Key)
	}
	t.storeHistoryEntry(bucket, entry)
}

// storeHistoryEntry is the inverse of removeHistoryEntry.
func (t *transaction) storeHistoryEntry(bucket *bucketRecord, entry *historyRecord) {
	t.storeRecord(makeHistoryKey(bucket.Name, entry.Key, entry.Sequence), entry)
	t.storeRecord(makeExpiryKey(bucket.Name, entry.Sequence), entry.Key)
	for _, id := range entry.listIDs() {
		t.storeRecord(makeVersionIDKey(bucket.Name, entry.Key, id), entry.Sequence)
	}
	t.countHistoryEntry(bucket, entry, +1)
}

// removeHistoryEntry leaves the entry's segments registered. The caller stores bucket.
func (t *transaction) removeHistoryEntry(bucket *bucketRecord, entry *historyRecord) {
	t.deleteRecord(makeHistoryKey(bucket.Name, entry.Key, entry.Sequence))
	t.deleteRecord(makeExpiryKey(bucket.Name, entry.Sequence))
	for _, id := range entry.listIDs() {
		t.deleteRecord(makeVersionIDKey(bucket.Name, entry.Key, id))
	}
	t.countHistoryEntry(bucket, entry, -1)
}

func (t *transaction) countHistoryEntry(bucket *bucketRecord, entry *historyRecord, sign int64) {
	if bucket.KeptCount += sign; entry.Object != nil {
		bucket.KeptBytes += sign * entry.Object.Size
		t.chargeObject(entry.Object, sign)
	}
}

func (t *transaction) destroyHistoryEntry(bucket *bucketRecord, entry *historyRecord, action catalog.AuditAction) {
	t.recordDestroyedEntry(bucket, entry, action)
	t.removeHistoryEntry(bucket, entry)
	if entry.Object != nil {
		t.retireSegments(bucket.Name, entry.Key, entry.Object.Head, entry.Object.PartList)
	}
	t.appendVersionAudit(action, bucket.Name, entry.Key, entry.getSummary().ID)
}

// keepObject moves the current version of key to the history. The caller replaces or deletes its record in tableObject.
func (t *transaction) keepObject(bucket *bucketRecord, key string, object *objectRecord) {
	t.countObject(bucket, object, -1)
	t.addHistoryEntry(bucket, &historyRecord{Key: key, Object: object})
}

// releaseNullVersion frees catalog.NullVersion for a write or delete in a suspended bucket. S3 destroys a kept null version
// then. Here it stays under its own ID, because a write grant must not destroy a kept version.
func (t *transaction) releaseNullVersion(bucket *bucketRecord, key string) {
	if bucket.Versioning != catalog.VersioningSuspended {
		return
	}
	switch entry := t.findHistoryEntry(bucket.Name, key, catalog.NullVersion); {
	case entry == nil:
	case entry.Marker != nil && t.findObject(bucket.Name, key) == nil &&
		t.findNewestHistoryEntry(bucket.Name, key).Sequence == entry.Sequence:
		t.removeHistoryEntry(bucket, entry)
	default:
		if entry.Marker != nil {
			entry.Marker.IsVersioned = true
		} else {
			entry.Object.IsVersioned = true
		}
		t.storeRecord(makeHistoryKey(bucket.Name, key, entry.Sequence), entry)
		t.deleteRecord(makeVersionIDKey(bucket.Name, key, catalog.NullVersion))
	}
}

// addDeleteMarker requires that key has no current version. The caller stores bucket.
func (t *transaction) addDeleteMarker(bucket *bucketRecord, key string) *catalog.VersionSummary {
	previous := t.findNewestHistoryEntry(bucket.Name, key)
	t.releaseNullVersion(bucket, key)
	// The request's nonce is random, and the sequence tells its markers apart.
	id := sha256.Sum256(binary.BigEndian.AppendUint64(t.request.Mutation.RequestID.Nonce[:], t.counters.Sequence))
	marker := &catalog.VersionSummary{
		ID: catalog.GetTag(id), ModifiedAt: t.getChangeTime(bucket, key), IsDeleteMarker: true, IsVersioned: bucket.Versioning == catalog.VersioningEnabled,
	}
	// A marker that replaces another keeps its time. Otherwise the gap would look like a destroyed version.
	if previous != nil && previous.Marker != nil && t.findHistoryEntry(bucket.Name, key, previous.Marker.ID) == nil {
		marker.ModifiedAt = previous.Marker.ModifiedAt
	}
	t.addHistoryEntry(bucket, &historyRecord{Key: key, Marker: marker})
	return marker
}

// promoteNewestVersion makes the newest entry of a key without a current version current, unless it is a delete marker.
// It keeps its time, as in S3. destroyed is the entry whose destruction precedes the promotion.
func (t *transaction) promoteNewestVersion(bucket *bucketRecord, key string, destroyed *historyRecord) {
	if entry := t.findNewestHistoryEntry(bucket.Name, key); entry != nil && entry.Object != nil && t.findObject(bucket.Name, key) == nil {
		replacedAt := cmp.Or(entry.ReplacedAt, destroyed.getStartTime())
		t.recordDestroyedPeriod(bucket, key, period{Start: replacedAt, End: t.getChangeTime(bucket, key)})
		t.removeHistoryEntry(bucket, entry)
		if replacedAt/dateResolution <= entry.Object.ModifiedAt/dateResolution {
			entry.Object.HasAmbiguousDate = true
		}
		t.recordCurrentVersion(bucket.Name, key, nil, entry.Object)
		t.storeCurrentObject(bucket, key, entry.Object)
	}
}

func (t *transaction) appendVersionAudit(action catalog.AuditAction, bucket, key string, id catalog.Tag) {
	t.appendAudit(action, bucket, key, hex.EncodeToString(id[:]))
}
