package queries

import (
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
)

// versionListing merges a bucket's current versions with their histories.
type versionListing struct {
	*View
	request *catalog.ListVersionsRequest
	// position is nil unless the listing starts within the key request.StartAfter.
	position         *catalog.VersionPosition
	objects, history *pebble.Iterator
	response         catalog.ListVersionsResponse
	// previousKey is the key of the previous entry, so the next is the latest of its key if it has another.
	previousKey string
	// resumed is the request's position if that is a timedPosition. undeleted then holds the versions that
	// an undelete has moved ahead of it, in the order of those undeletes.
	resumed   timedPosition
	undeleted []*schema.HistoryRecord
	// resumedLatest is the latest entry of the key of resumed, or nil.
	resumedLatest   *schema.HistoryRecord
	newerEntryCount int
}

// ListVersions returns one page of a bucket's versions and delete markers.
func (v *View) ListVersions(request *catalog.ListVersionsRequest) (*catalog.ListVersionsResponse, error) {
	if _, err := v.GetBucketRecord(request.Bucket); err != nil {
		return nil, err
	}
	l := &versionListing{View: v, request: request, position: request.Position}
	if request.AfterVersion != nil && l.position == nil {
		if l.position = v.findPositionAfter(request.Bucket, request.StartAfter, *request.AfterVersion); l.position == nil {
			return nil, errcode.New(errcode.Invalid, "the listing cannot continue after version %x of key %q, which no longer exists; "+
				"pass the markers that the previous page returned", *request.AfterVersion, request.StartAfter)
		}
	}
	objectPrefix, historyPrefix := schema.MakeObjectKey(request.Bucket, request.Prefix), schema.MakeNameBound(schema.TableHistory, request.Bucket, request.Prefix)
	v.useIterator(objectPrefix, schema.MakePrefixEnd(objectPrefix), func(objects *pebble.Iterator) {
		v.useIterator(historyPrefix, schema.MakePrefixEnd(historyPrefix), func(history *pebble.Iterator) {
			l.objects, l.history = objects, history
			l.seekStart()
			l.fillPage()
		})
	})
	if l.newerEntryCount > MaxScannedRecordCount {
		return nil, errcode.New(errcode.Invalid, "key %q has got more than %d versions and delete markers since the previous page; start the listing again",
			request.StartAfter, MaxScannedRecordCount)
	}
	return &l.response, nil
}

// findPositionAfter returns nil if key has no version or delete marker id.
func (v *View) findPositionAfter(bucket, key string, id catalog.Tag) *catalog.VersionPosition {
	if current, entry := v.FindVersion(bucket, key, id); current != nil {
		return &catalog.VersionPosition{Sequence: math.MaxUint64}
	} else if entry != nil {
		return &catalog.VersionPosition{Sequence: entry.Sequence - 1}
	}
	return nil
}

func (l *versionListing) seekStart() {
	bucket, key := l.request.Bucket, l.request.StartAfter
	if commonPrefix := findCommonPrefix(&l.request.ListRequest, key); commonPrefix != "" {
		l.skipCommonPrefix(commonPrefix)
		return
	}
	if position, isTimed := decodeTimedPosition(l.request.Position); isTimed {
		l.seekTimedPosition(position)
		return
	}
	objectStart, historyStart := schema.MakeNextKey(schema.MakeObjectKey(bucket, key)), schema.MakePrefixEnd(schema.MakeNamePrefix(schema.TableHistory, bucket, key))
	if l.position != nil {
		historyStart = schema.MakeHistoryKey(bucket, key, l.position.Sequence)
		current, newest := l.FindObject(bucket, key), l.FindNewestHistoryEntry(bucket, key)
		if current != nil && catalog.GetTag(current.Head) == l.position.ID {
			objectStart = schema.MakeObjectKey(bucket, key)
		} else if current != nil || newest != nil && newest.Sequence > l.position.Sequence {
			l.previousKey = key
		}
	}
	l.objects.SeekGE(objectStart)
	l.history.SeekGE(historyStart)
}

func (l *versionListing) skipCommonPrefix(commonPrefix string) {
	l.objects.SeekGE(schema.MakePrefixEnd(schema.MakeObjectKey(l.request.Bucket, commonPrefix)))
	l.history.SeekGE(schema.MakePrefixEnd(schema.MakeNameBound(schema.TableHistory, l.request.Bucket, commonPrefix)))
}

func (l *versionListing) fillPage() {
	response := &l.response
	for remainingCount := clampLimit(l.request.Limit, catalog.MaxListLimit); len(l.undeleted) > 0 || l.objects.Valid() || l.history.Valid(); remainingCount-- {
		if response.IsTruncated = remainingCount == 0; response.IsTruncated {
			if response.NextAfterVersion != nil {
				response.NextPosition = l.findNextPosition()
			}
			return
		}
		entry := l.takeEntry()
		if l.Err != nil {
			return
		}
		if commonPrefix := findCommonPrefix(&l.request.ListRequest, entry.Key); commonPrefix != "" {
			response.CommonPrefixes = append(response.CommonPrefixes, commonPrefix)
			response.NextStartAfter, response.NextAfterVersion = commonPrefix, nil
			l.skipCommonPrefix(commonPrefix)
			continue
		}
		version := catalog.ListedVersion{
			ListedObject: catalog.ListedObject{Key: entry.Key, VersionSummary: entry.GetSummary()}, IsLatest: entry.Key != l.previousKey,
		}
		if l.resumedLatest != nil && entry.Key == l.resumedLatest.Key {
			version.IsLatest = entry.Sequence == l.resumedLatest.Sequence
		}
		if version.ReplacedAt, version.IsAlias = entry.ReplacedAt, entry.Alias != nil; entry.Object != nil {
			version.RestoredAt = entry.Object.RestoredAt
		} else if entry.Alias != nil {
			version.RestoredAt = entry.Alias.EarlierTimes
		}
		response.Versions, l.previousKey = append(response.Versions, version), entry.Key
		response.NextStartAfter, response.NextAfterVersion = entry.Key, &version.ID
	}
	response.NextStartAfter, response.NextAfterVersion = "", nil
}

// takeEntry returns the next entry of undeleted or of either iterator, which must exist. A current version precedes its history.
func (l *versionListing) takeEntry() *schema.HistoryRecord {
	if len(l.undeleted) > 0 {
		entry := l.undeleted[0]
		l.undeleted, l.resumed.listedUntil = l.undeleted[1:], entry.GetStartTime()
		return entry
	}
	entry := new(schema.HistoryRecord)
	if l.history.Valid() {
		l.decodeRecord(l.history.Key(), l.history.Value(), entry)
	}
	if l.objects.Valid() {
		if key := schema.GetObjectName(l.request.Bucket, l.objects.Key()); !l.history.Valid() || key <= entry.Key {
			entry = &schema.HistoryRecord{Key: key, Object: new(schema.ObjectRecord)}
			l.decodeRecord(l.objects.Key(), l.objects.Value(), entry.Object)
			l.objects.Next()
			return entry
		}
	}
	l.history.Next()
	return entry
}
