package store

import (
	"time"
	"unique"

	"github.com/tinmoor/coset/internal/coding/segment"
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
	info := Info{Descriptor: e.getDescriptor(), Length: e.shareLength, VerifiedLength: e.shareLength, Generation: e.getPosition()}
	if e.unverifiedSince != 0 {
		info.UnverifiedSince, info.VerifiedLength = time.Unix(e.unverifiedSince, 0), 0
	}
	return info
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

func (s *Store) findEntry(id segment.ID) (entry, bool, error) {
	for {
		s.entryMutex.RLock()
		current, found := s.entries[id]
		_, isRetired := s.retired[id]
		version := s.indexVersion
		s.entryMutex.RUnlock()
		database := s.index.Load()
		if found || isRetired || database == nil {
			return current, found, nil
		}
		current, found, err := s.readIndexEntry(database, id)
		if err != nil || s.acceptLookup(id, current, version) {
			return current, found && err == nil, err
		}
	}
}

// isCurrent reports whether expected is still the entry of id.
func (s *Store) isCurrent(id segment.ID, expected *entry) bool {
	current, _, _ := s.findEntry(id)
	return current == *expected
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
