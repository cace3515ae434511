package queries

import (
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

// A history does not show when a destroyed version was current. The catalog records those periods for the key and for its
// directories, so that an undelete can tell a destroyed version from a key that did not exist. For expiries and for buckets
// without versioning, which destroy versions all the time, it keeps only BucketRecord.DestroyedUntil.

const (
	// MaxPeriodCount is the number of periods in one record. Beyond it, the two nearest ones are joined.
	MaxPeriodCount = 32
	// maxDirectoryDepth is the number of a key's directories that have records. A deeper one uses its ancestor's.
	maxDirectoryDepth = 8
	// DirectoryHashLength is too short to confirm a guess of a purged name with certainty. A collision only adds periods.
	DirectoryHashLength = 3
)

// ListDirectories returns the empty prefix of key, and those that end in a slash.
func ListDirectories(key string) []string {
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
	bucket, err := v.GetBucketRecord(query.Bucket)
	if err != nil {
		return false, err
	}
	// The audit log does not say which writes destroyed a version.
	if query.IsRecursive && bucket.Versioning != catalog.VersioningEnabled && v.NeedsAuditHistory(query) {
		return true, nil
	}
	// An unfinished purge has removed the key's periods and its newest versions.
	if query.EndTime != 0 && v.FindPurgeMarker(bucket, query.Key, catalog.PurgeMarker) != nil {
		return true, nil
	}
	containsTime := func(name string, hashLength int) bool {
		var periods []schema.Period
		v.LoadRecord(schema.MakePeriodsKey(bucket.Name, name, hashLength), &periods)
		return slices.ContainsFunc(periods, func(destroyed schema.Period) bool {
			return (destroyed.Start <= query.Time || destroyed.Start < query.EndTime || query.IncludesLaterTimes) && query.Time < destroyed.End
		})
	}
	directories := ListDirectories(makeDirectoryPrefix(query.Key))
	return containsTime(query.Key, sha256.Size) ||
		query.IsRecursive && (query.Time < bucket.DestroyedUntil || containsTime(directories[len(directories)-1], DirectoryHashLength)), nil
}
