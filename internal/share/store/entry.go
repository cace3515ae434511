package store

import (
	"time"
	"unique"

	"github.com/tinmoor/coset/internal/coding/segment"
)

const (
	// maxCachedEntryCount is the size of Store.entries above which entries of sealed logs are evicted.
	maxCachedEntryCount = 1 << 18
	// maxNewIDCount bounds Store.newIDs if nobody takes them.
	maxNewIDCount = 1 << 18
)

// entry locates and describes a durable share. Entries are comparable: a changed entry means that the share changed.
type entry struct {
	log          *logFile
	recordOffset uint32
	recordLength uint32
	shareLength  int64
	// fileNumber names the file of a large share. It is zero if the share ends its record.
	fileNumber uint64
	// owner is the descriptor without uploadEpoch and nonce, which many shares have in common.
	owner       unique.Handle[segment.Descriptor]
	uploadEpoch uint64
	nonce       [16]byte
	// unverifiedSince is in Unix seconds, or 0.
	unverifiedSince int64
}

func (e *entry) setDescriptor(descriptor segment.Descriptor) {
	e.uploadEpoch, e.nonce = descriptor.UploadEpoch, descriptor.Nonce
	descriptor.UploadEpoch, descriptor.Nonce = 0, [16]byte{}
	e.owner = unique.Make(descriptor)
}

func (e *entry) getDescriptor() segment.Descriptor {
	descriptor := e.owner.Value()
	descriptor.UploadEpoch, descriptor.Nonce = e.uploadEpoch, e.nonce
	return descriptor
}

// getPosition orders records by the time of their writing.
func (e *entry) getPosition() uint64 { return e.log.number<<32 | uint64(e.recordOffset) }

func (e *entry) getInfo() Info {
	info := Info{Descriptor: e.getDescriptor(), Length: e.shareLength, Generation: e.getPosition()}
	if e.unverifiedSince != 0 {
		info.UnverifiedSince = time.Unix(e.unverifiedSince, 0)
	}
	return info
}

// recordCounts sums live records. The index stores it for each sealed log.
type recordCounts struct {
	_                                                    struct{} `cbor:",toarray"`
	ShareCount, ShareBytes, RecordBytes, UnverifiedCount int64
}

// countEntry adds entry to the counts, or with a sign of -1 subtracts it. The caller holds entryMutex.
func (s *Store) countEntry(entry *entry, sign int64) {
	counts := recordCounts{ShareCount: sign, ShareBytes: sign * entry.shareLength, RecordBytes: sign * int64(entry.recordLength)}
	if entry.unverifiedSince != 0 {
		counts.UnverifiedCount = sign
	}
	s.totals.add(counts)
	entry.log.counts.add(counts)
}

func (c *recordCounts) add(other recordCounts) {
	c.ShareCount += other.ShareCount
	c.ShareBytes += other.ShareBytes
	c.RecordBytes += other.RecordBytes
	c.UnverifiedCount += other.UnverifiedCount
}

// addRecord indexes a record in memory. The caller holds entryMutex, and must retire an earlier record of the share.
func (s *Store) addRecord(added *record) {
	s.entries[added.id] = added.entry
	s.countEntry(&added.entry, +1)
	if log := added.entry.log; !log.isSealed {
		log.ids = append(log.ids, added.id)
	}
}

// Stat returns the description of a durable share, and whether there is one. Unless IsCached, it may wait for the disk.
// A share whose entry cannot be read counts as absent.
func (s *Store) Stat(id segment.ID) (Info, bool) {
	entry, found, _ := s.findEntry(id)
	if !found {
		return Info{}, false
	}
	return entry.getInfo(), true
}

// IsCached reports whether Stat answers for id from memory.
func (s *Store) IsCached(id segment.ID) bool {
	_, found := s.findCachedEntry(id)
	return found || s.index.Load() == nil
}

func (s *Store) findCachedEntry(id segment.ID) (entry, bool) {
	s.entryMutex.RLock()
	defer s.entryMutex.RUnlock()
	entry, found := s.entries[id]
	return entry, found
}

func (s *Store) findEntry(id segment.ID) (entry, bool, error) {
	for {
		s.entryMutex.RLock()
		current, found := s.entries[id]
		_, isRetired := s.retired[id]
		version := s.indexVersion
		s.entryMutex.RUnlock()
		index := s.index.Load()
		if found || isRetired || index == nil {
			return current, found, nil
		}
		current, found, err := s.readIndexEntry(index, id)
		if err != nil || s.acceptLookup(id, current, version) {
			return current, found && err == nil, err
		}
	}
}

// acceptLookup caches an entry that was read from the index at version, unless it has no log, which means that there was
// none. It returns false if the result may be outdated.
func (s *Store) acceptLookup(id segment.ID, read entry, version uint64) bool {
	s.entryMutex.Lock()
	defer s.entryMutex.Unlock()
	if _, exists := s.entries[id]; exists || s.indexVersion != version {
		return false
	}
	if read.log != nil {
		s.evictEntries(2)
		s.entries[id] = read
	}
	return true
}

// evictEntries examines up to count random entries while there are too many. The caller holds entryMutex.
func (s *Store) evictEntries(count int) {
	if len(s.entries) <= maxCachedEntryCount {
		return
	}
	for id, cached := range s.entries {
		if cached.log.isSealed {
			delete(s.entries, id)
		}
		if count--; count == 0 || len(s.entries) <= maxCachedEntryCount {
			return
		}
	}
}

// isCurrent reports whether expected is still the entry of id.
func (s *Store) isCurrent(id segment.ID, expected *entry) bool {
	current, _, _ := s.findEntry(id)
	return current == *expected
}

// addNewID needs entryMutex.
func (s *Store) addNewID(id segment.ID) {
	if len(s.newIDs) < maxNewIDCount {
		s.newIDs = append(s.newIDs, id)
	}
}

// TakeNewIDs returns the shares that were stored, indexed again, or renewed by their writer since the last call.
func (s *Store) TakeNewIDs() []segment.ID {
	s.entryMutex.Lock()
	defer s.entryMutex.Unlock()
	ids := s.newIDs
	s.newIDs = nil
	return ids
}

// findRecords returns the stored shares among ids, each once.
func (s *Store) findRecords(ids []segment.ID) (records []record, err error) {
	isListed := map[segment.ID]bool{}
	for _, id := range ids {
		entry, found, err := s.findEntry(id)
		if err != nil {
			return nil, err
		}
		if found && !isListed[id] {
			records, isListed[id] = append(records, record{id, entry}), true
		}
	}
	return records, nil
}

// removeEntries returns, by log, those of records that the index on disk has.
func (s *Store) removeEntries(records []record) map[*logFile][]record {
	sealed := map[*logFile][]record{}
	s.entryMutex.Lock()
	defer s.entryMutex.Unlock()
	for _, removed := range records {
		s.countEntry(&removed.entry, -1)
		// A copy or a replacement may have taken the entry.
		if s.entries[removed.id] == removed.entry {
			delete(s.entries, removed.id)
		}
		if log := removed.entry.log; log.isSealed {
			sealed[log], s.retired[removed.id] = append(sealed[log], removed), struct{}{}
			s.indexVersion++
		}
	}
	return sealed
}

// forgetLog removes log and its counts.
func (s *Store) forgetLog(log *logFile) {
	s.entryMutex.Lock()
	defer s.entryMutex.Unlock()
	delete(s.logs, log.number)
	counts := log.counts
	s.totals.add(recordCounts{
		ShareCount: -counts.ShareCount, ShareBytes: -counts.ShareBytes, RecordBytes: -counts.RecordBytes, UnverifiedCount: -counts.UnverifiedCount,
	})
}
