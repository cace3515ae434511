package readlog

import (
	"crypto/sha256"
	"hash/maphash"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
)

// matchWindow is the least time for which a commit is remembered, and the most by which the times of two matching records differ.
const matchWindow = 30 * time.Second

// matchKey identifies a request. It is zero without a CallID. It covers the record's names, so that neither a client that repeats an
// ID nor a voter that commits a false record can hide the read of another key.
type matchKey [sha256.Size / 2]byte

func newMatchKey(record *catalog.AuditRecord, id catalog.CallID) matchKey {
	if id == (catalog.CallID{}) {
		return matchKey{}
	}
	text := append(make([]byte, 0, 256), id[:]...)
	for _, field := range []string{record.Caller, string(record.Action), record.Bucket, record.Key} {
		text = append(append(text, field...), 0)
	}
	digest := sha256.Sum256(text)
	return matchKey(digest[:])
}

// hashDisclosure identifies what record discloses to whom. The seed is secret, so no caller can construct a collision.
func hashDisclosure(record *catalog.AuditRecord) uint64 {
	return maphash.Comparable(detailSeed, [...]string{record.Caller, string(record.Action), record.Bucket, record.Key, record.Detail})
}

type committedRecord struct {
	time       catalog.Timestamp
	detailHash uint64
}

var detailSeed = maphash.MakeSeed()

// committedSet holds the records that were committed in the current matchWindow and in the previous one.
type committedSet struct {
	windowStart       time.Time
	current, previous map[matchKey]committedRecord
	// currentDisclosures and previousDisclosures map a hashDisclosure to the time of its last record.
	currentDisclosures, previousDisclosures map[uint64]catalog.Timestamp
}

func (s *committedSet) addRecord(key matchKey, record *catalog.AuditRecord) {
	if now := time.Now(); now.Sub(s.windowStart) >= matchWindow {
		s.windowStart, s.current, s.previous = now, map[matchKey]committedRecord{}, s.current
		s.currentDisclosures, s.previousDisclosures = map[uint64]catalog.Timestamp{}, s.currentDisclosures
	}
	s.currentDisclosures[hashDisclosure(record)] = record.Time
	if key != (matchKey{}) {
		s.current[key] = committedRecord{record.Time, maphash.String(detailSeed, record.Detail)}
	}
}

// covers reports whether a committed record makes entry redundant.
func (s *committedSet) covers(key matchKey, entry *Entry) bool {
	committed, exists := s.current[key]
	if !exists {
		committed, exists = s.previous[key]
	}
	return exists && isWithinWindow(committed.time, entry.Record.Time) &&
		(entry.IsCopy || committed.detailHash == maphash.String(detailSeed, entry.Record.Detail))
}

// hasDisclosure reports whether a committed record differs from record only in its time, by at most matchWindow.
func (s *committedSet) hasDisclosure(record *catalog.AuditRecord) bool {
	hash := hashDisclosure(record)
	lastTime, exists := s.currentDisclosures[hash]
	if !exists {
		lastTime, exists = s.previousDisclosures[hash]
	}
	return exists && isWithinWindow(lastTime, record.Time)
}

func isWithinWindow(a, b catalog.Timestamp) bool {
	return a.ToTime().Sub(b.ToTime()).Abs() <= matchWindow
}
