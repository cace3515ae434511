package store

import (
	"time"
	"unique"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/attributes"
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
	// attributes is the zero handle for the zero value.
	attributes unique.Handle[attributes.Attributes]
}

func (e *entry) setAttributes(value attributes.Attributes) {
	if e.attributes = (unique.Handle[attributes.Attributes]{}); value != (attributes.Attributes{}) {
		e.attributes = unique.Make(value)
	}
}

func (e *entry) getAttributes() attributes.Attributes {
	if e.attributes == (unique.Handle[attributes.Attributes]{}) {
		return attributes.Attributes{}
	}
	return e.attributes.Value()
}

func (e *entry) isExtent() bool { return e.owner.Value().IsExtent }

// hasRecord is false for an extent that is open, or that was closed recently.
func (e *entry) hasRecord() bool { return e.log.number != unrecordedLogNumber }

func (e *entry) getVerifiedLength() int64 {
	if e.unverifiedSince == 0 {
		return e.shareLength
	}
	return e.getAttributes().VerifiedLength
}

// setVerifiedLength gives the entry a mark with the time since, unless length covers the share.
func (e *entry) setVerifiedLength(length, since int64) {
	changed := e.getAttributes()
	if changed.VerifiedLength, e.unverifiedSince = length, since; length >= e.shareLength {
		changed.VerifiedLength, e.unverifiedSince = 0, 0
	}
	e.setAttributes(changed)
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
	info := Info{Descriptor: e.getDescriptor(), Length: e.shareLength, VerifiedLength: e.getVerifiedLength(), Generation: e.getPosition(), RowHash: e.getAttributes().RowHash}
	if e.unverifiedSince != 0 {
		info.UnverifiedSince = time.Unix(e.unverifiedSince, 0)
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
	return s.describeEntry(id, &entry), true
}

func (s *Store) describeEntry(id segment.ID, described *entry) Info {
	info := described.getInfo()
	info.IsOpen = !described.hasRecord() && s.stagings.FindShare(makeStagingKey(id, fromAppend)) != nil
	return info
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
