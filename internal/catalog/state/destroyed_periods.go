package state

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/tinmoor/coset/internal/catalog"
)

// A history does not show when a destroyed version was current. The catalog records those periods for the key and for its
// directories, so that an undelete can tell a destroyed version from a key that did not exist. For expiries and for buckets
// without versioning, which destroy versions all the time, it keeps only bucketRecord.DestroyedUntil.

const (
	// maxPeriodCount is the number of periods in one record. Beyond it, the two nearest ones are joined.
	maxPeriodCount = 32
	// maxDirectoryDepth is the number of a key's directories that have records. A deeper one uses its ancestor's.
	maxDirectoryDepth = 8
	// directoryHashLength is too short to confirm a guess of a purged name with certainty. A collision only adds periods.
	directoryHashLength = 3
)

// period is the wall-clock times from Start up to, but not including, End.
type period struct {
	_          struct{} `cbor:",toarray"`
	Start, End catalog.Timestamp
}

func makePeriodsKey(bucket, name string, hashLength int) []byte {
	hash := sha256.Sum256([]byte(name))
	return append(makeBucketPrefix(tableDestroyedPeriods, bucket), hash[:hashLength]...)
}

// listDirectories returns the empty prefix of key, and those that end in a slash.
func listDirectories(key string) []string {
	directories := []string{""}
	for index := 0; index < len(key) && len(directories) <= maxDirectoryDepth; index++ {
		if key[index] == '/' {
			directories = append(directories, key[:index+1])
		}
	}
	return directories
}

func makeDirectoryPrefix(key string) string {
	if key == "" || strings.HasSuffix(key, "/") {
		return key
	}
	return key + "/"
}

// HasDestroyedVersion reports whether what a selected key held at query.Time may have been destroyed.
func (v *View) HasDestroyedVersion(query *catalog.DestroyedVersionQuery) (bool, error) {
	bucket, err := v.getBucketRecord(query.Bucket)
	if err != nil {
		return false, err
	}
	// The audit log does not say which writes destroyed a version.
	if query.IsRecursive && bucket.Versioning != catalog.VersioningEnabled && v.NeedsAuditHistory(query) {
		return true, nil
	}
	// An unfinished purge has removed the key's periods and its newest versions.
	if query.EndTime != 0 && v.findPurgeMarker(bucket, query.Key, catalog.PurgeMarker) != nil {
		return true, nil
	}
	containsTime := func(name string, hashLength int) bool {
		var periods []period
		v.loadRecord(makePeriodsKey(bucket.Name, name, hashLength), &periods)
		return slices.ContainsFunc(periods, func(destroyed period) bool {
			return (destroyed.Start <= query.Time || destroyed.Start < query.EndTime || query.IncludesLaterTimes) && query.Time < destroyed.End
		})
	}
	directories := listDirectories(makeDirectoryPrefix(query.Key))
	return containsTime(query.Key, sha256.Size) ||
		query.IsRecursive && (query.Time < bucket.DestroyedUntil || containsTime(directories[len(directories)-1], directoryHashLength)), nil
}

// recordDestroyedEntry precedes the removal of a current version, and ignores a delete marker. The caller stores bucket.
func (t *transaction) recordDestroyedEntry(bucket *bucketRecord, entry *historyRecord, action catalog.AuditAction) {
	switch {
	case entry.Marker != nil:
	case bucket.Versioning == catalog.Unversioned:
		bucket.DestroyedUntil = max(bucket.DestroyedUntil, t.counters.Time)
	case action == catalog.AuditExpireVersion:
		bucket.DestroyedUntil = max(bucket.DestroyedUntil, cmp.Or(entry.ReplacedAt, t.counters.Time-catalog.Timestamp(bucket.VersionExpiry)))
	default:
		t.recordDestroyedPeriod(bucket, entry.Key, period{Start: entry.getStartTime(), End: t.findEndTime(bucket, entry)})
	}
	if action == catalog.AuditPurge && bucket.Versioning != catalog.Unversioned {
		t.deleteRecord(makePeriodsKey(bucket.Name, entry.Key, sha256.Size))
	}
}

// findEndTime returns when entry ceased to be the latest of its key. The entry of a current version has no Sequence.
func (t *transaction) findEndTime(bucket *bucketRecord, entry *historyRecord) catalog.Timestamp {
	if entry.ReplacedAt != 0 {
		return entry.ReplacedAt
	}
	endTime := t.getChangeTime(bucket, entry.Key)
	if entry.Sequence != 0 {
		for newer := range t.scanEntriesAbove(bucket.Name, entry.Key, entry.Sequence) {
			endTime = newer.getStartTime()
		}
	}
	return endTime
}

func (t *transaction) recordDestroyedPeriod(bucket *bucketRecord, key string, destroyed period) {
	if destroyed.Start >= destroyed.End {
		return
	}
	t.addPeriod(makePeriodsKey(bucket.Name, key, sha256.Size), destroyed)
	for _, directory := range listDirectories(key) {
		t.addPeriod(makePeriodsKey(bucket.Name, directory, directoryHashLength), destroyed)
	}
}

// addPeriod keeps the periods under recordKey sorted and disjoint.
func (t *transaction) addPeriod(recordKey []byte, added period) {
	var periods []period
	t.loadRecord(recordKey, &periods)
	periods = append(periods, added)
	slices.SortStableFunc(periods, func(a, b period) int { return cmp.Compare(a.Start, b.Start) })
	getGap := func(index int) catalog.Timestamp { return periods[index].Start - periods[index-1].End }
	for len(periods) > 1 {
		nearest := 1
		for index := 2; index < len(periods); index++ {
			if getGap(index) < getGap(nearest) {
				nearest = index
			}
		}
		if getGap(nearest) > 0 && len(periods) <= maxPeriodCount {
			break
		}
		periods[nearest-1].End = max(periods[nearest-1].End, periods[nearest].End)
		periods = slices.Delete(periods, nearest, nearest+1)
	}
	t.storeRecord(recordKey, periods)
}
