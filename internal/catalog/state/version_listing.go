package state

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/codec"
)

// versionListing merges a bucket's current versions with their histories.
type versionListing struct {
	*View
	request          *catalog.ListVersionsRequest
	objects, history *pebble.Iterator
	response         catalog.ListVersionsResponse
	// previousKey is the key of the previous entry, so the next is the latest of its key if it has another.
	previousKey string
}

// ListVersions returns one page of a bucket's versions and delete markers.
func (v *View) ListVersions(request *catalog.ListVersionsRequest) (*catalog.ListVersionsResponse, error) {
	if _, err := v.getBucketRecord(request.Bucket); err != nil {
		return nil, err
	}
	l := &versionListing{View: v, request: request}
	objectPrefix, historyPrefix := makeObjectKey(request.Bucket, request.Prefix), makeNameBound(tableHistory, request.Bucket, request.Prefix)
	v.useIterator(objectPrefix, makePrefixEnd(objectPrefix), func(objects *pebble.Iterator) {
		v.useIterator(historyPrefix, makePrefixEnd(historyPrefix), func(history *pebble.Iterator) {
			l.objects, l.history = objects, history
			l.seekStart()
			l.fillPage()
		})
	})
	return &l.response, nil
}

func (l *versionListing) seekStart() {
	bucket, key := l.request.Bucket, l.request.StartAfter
	if commonPrefix := findCommonPrefix(&l.request.ListRequest, key); commonPrefix != "" {
		l.skipCommonPrefix(commonPrefix)
		return
	}
	objectStart, historyStart := makeNextKey(makeObjectKey(bucket, key)), makeNamePrefix(tableHistory, bucket, key)
	if l.request.AfterVersion == nil {
		historyStart = makePrefixEnd(historyStart)
	} else if current, entry := l.findVersion(bucket, key, *l.request.AfterVersion); current != nil {
		l.previousKey = key
	} else if entry != nil {
		l.previousKey, historyStart = key, makeNextKey(makeHistoryKey(bucket, key, entry.Sequence))
	} else {
		objectStart = makeObjectKey(bucket, key)
	}
	l.objects.SeekGE(objectStart)
	l.history.SeekGE(historyStart)
}

func (l *versionListing) skipCommonPrefix(commonPrefix string) {
	l.objects.SeekGE(makePrefixEnd(makeObjectKey(l.request.Bucket, commonPrefix)))
	l.history.SeekGE(makePrefixEnd(makeNameBound(tableHistory, l.request.Bucket, commonPrefix)))
}

func (l *versionListing) fillPage() {
	response := &l.response
	for remainingCount := clampLimit(l.request.Limit, catalog.MaxListLimit); l.objects.Valid() || l.history.Valid(); remainingCount-- {
		if response.IsTruncated = remainingCount == 0; response.IsTruncated {
			return
		}
		entry := l.takeEntry()
		if l.err != nil {
			return
		}
		if commonPrefix := findCommonPrefix(&l.request.ListRequest, entry.Key); commonPrefix != "" {
			response.CommonPrefixes = append(response.CommonPrefixes, commonPrefix)
			response.NextStartAfter, response.NextAfterVersion = commonPrefix, nil
			l.skipCommonPrefix(commonPrefix)
			continue
		}
		version := catalog.ListedVersion{
			ListedObject: catalog.ListedObject{Key: entry.Key, VersionSummary: entry.getSummary()}, IsLatest: entry.Key != l.previousKey,
		}
		if entry.Object != nil {
			version.RestoredAt = entry.Object.RestoredAt
		}
		response.Versions, l.previousKey = append(response.Versions, version), entry.Key
		response.NextStartAfter, response.NextAfterVersion = entry.Key, &version.ID
	}
	response.NextStartAfter, response.NextAfterVersion = "", nil
}

// takeEntry returns the next entry of either iterator, one of which must be valid. A current version precedes its history.
func (l *versionListing) takeEntry() *historyRecord {
	entry := new(historyRecord)
	if l.history.Valid() {
		l.recordError(l.history.Key(), codec.Unmarshal(l.history.Value(), entry))
	}
	if l.objects.Valid() {
		if key := getObjectName(l.request.Bucket, l.objects.Key()); !l.history.Valid() || key <= entry.Key {
			entry = &historyRecord{Key: key, Object: new(objectRecord)}
			l.recordError(l.objects.Key(), codec.Unmarshal(l.objects.Value(), entry.Object))
			l.objects.Next()
			return entry
		}
	}
	l.history.Next()
	return entry
}
