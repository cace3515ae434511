package queries

import (
	"encoding/binary"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

// timedPositionFlag marks the Sequence of a catalog.VersionPosition that encodes a timedPosition.
const timedPositionFlag = 1 << 63

// timedPosition is where a listing continues within a key. Between two pages, a promotion or an undelete can
// move an unlisted version ahead of sequence. The times of a key's entries are in order, and so identify those versions.
type timedPosition struct {
	// sequence and startTime are those of the first entry that has not been listed.
	sequence  uint64
	startTime catalog.Timestamp
	// listedUntil is the start time of the latest entry that the listing has considered.
	listedUntil catalog.Timestamp
}

func (p timedPosition) encode() *catalog.VersionPosition {
	position := &catalog.VersionPosition{Sequence: p.sequence | timedPositionFlag}
	binary.BigEndian.PutUint64(position.ID[:8], uint64(p.startTime))
	binary.BigEndian.PutUint64(position.ID[8:], uint64(p.listedUntil))
	return position
}

func decodeTimedPosition(position *catalog.VersionPosition) (_ timedPosition, isTimed bool) {
	if position == nil || position.Sequence&timedPositionFlag == 0 {
		return timedPosition{}, false
	}
	return timedPosition{
		sequence:    position.Sequence &^ timedPositionFlag,
		startTime:   catalog.Timestamp(binary.BigEndian.Uint64(position.ID[:8])),
		listedUntil: catalog.Timestamp(binary.BigEndian.Uint64(position.ID[8:])),
	}, true
}

// seekTimedPosition continues within the key request.StartAfter.
func (l *versionListing) seekTimedPosition(position timedPosition) {
	bucket, key := l.request.Bucket, l.request.StartAfter
	objectStart := schema.MakeNextKey(schema.MakeObjectKey(bucket, key))
	// A promotion takes the newest entry, so while that at sequence exists, no unlisted one has been promoted.
	if !l.LoadRecord(schema.MakeHistoryKey(bucket, key, position.sequence), new(schema.HistoryRecord)) {
		position.sequence = l.findSequenceOfPromoted(key, position)
		if current := l.FindObject(bucket, key); current != nil && (&schema.HistoryRecord{Object: current}).GetStartTime() <= position.startTime {
			objectStart = schema.MakeObjectKey(bucket, key)
		}
	}
	l.resumed, l.resumedLatest = position, l.FindLatestEntry(bucket, key)
	for entry := range l.ScanEntriesAbove(bucket, key, position.sequence) {
		if entry.GetStartTime() <= position.listedUntil || !l.countNewerEntry() {
			break
		}
		if entry.Object != nil && len(entry.Object.Aliases) > 0 && l.wasUnlisted(entry.Object.Aliases) {
			l.undeleted = append(l.undeleted, entry)
		}
	}
	slices.Reverse(l.undeleted)
	l.objects.SeekGE(objectStart)
	l.history.SeekGE(schema.MakeHistoryKey(bucket, key, position.sequence))
}

// countNewerEntry reports whether the listing may read another entry that its key has got since the previous page.
func (l *versionListing) countNewerEntry() bool {
	l.newerEntryCount++
	return l.newerEntryCount <= MaxScannedRecordCount
}

// wasUnlisted reports whether the version with aliases may have been behind the position. Its oldest aliases may have been dropped.
func (l *versionListing) wasUnlisted(aliases []uint64) bool {
	return aliases[0] <= l.resumed.sequence || len(aliases) == catalog.MaxRestoreTimeCount
}

// findSequenceOfPromoted returns the highest sequence of the unlisted entries of key. A version that was promoted and
// replaced again has a new sequence, but its old time.
func (l *versionListing) findSequenceOfPromoted(key string, position timedPosition) uint64 {
	for isValid := l.history.SeekLT(schema.MakeHistoryKey(l.request.Bucket, key, position.sequence)); isValid; isValid = l.history.Prev() {
		var entry schema.HistoryRecord
		if !l.decodeRecord(l.history.Key(), l.history.Value(), &entry) || entry.Key != key || entry.GetStartTime() > position.startTime || !l.countNewerEntry() {
			break
		}
		position.sequence = entry.Sequence
	}
	return position.sequence
}

// findNextPosition returns the position after the page, which has ended with a version or a delete marker.
func (l *versionListing) findNextPosition() *catalog.VersionPosition {
	if len(l.undeleted) > 0 {
		return l.resumed.encode()
	}
	next := l.takeEntry()
	if l.Err != nil || next.Key != l.response.NextStartAfter {
		return new(catalog.VersionPosition)
	}
	latest := l.FindLatestEntry(l.request.Bucket, next.Key)
	if latest == nil {
		return &catalog.VersionPosition{Sequence: next.Sequence, ID: next.GetSummary().ID}
	}
	return timedPosition{next.Sequence, next.GetStartTime(), latest.GetStartTime()}.encode()
}
