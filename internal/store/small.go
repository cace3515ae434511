package store

import (
	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/segment"
)

// TryReadAt is ReadAt for a range that is in the page cache, of a file that was read recently. It never waits for the disk.
// It returns false in every other case, errors included, which ReadAt then handles.
func (s *Store) TryReadAt(id segment.ID, destination []byte, offset int64) bool {
	entry, found := s.findCachedEntry(id)
	if !found || len(destination) == 0 || checkRange(offset, int64(len(destination)), entry.shareLength) != nil ||
		!s.readCachedEntry(&entry, destination, offset) || s.options.VerifyBlocks(id, entry.owner.Value().Dimension, offset, destination) != nil {
		return false
	}
	// A deletion may have erased the bytes during the read.
	current, _ := s.findCachedEntry(id)
	return current == entry
}

func (s *Store) readCachedEntry(entry *entry, destination []byte, offset int64) bool {
	file, _ := s.files.findFile(entry.getFileKey())
	if file == nil {
		return false
	}
	defer s.files.releaseFile(file)
	return readCached(file.Fd(), destination, entry.getShareOffset()+offset)
}

// WholeShare is an argument and a result of WriteWholeShares.
type WholeShare struct {
	Descriptor *segment.Descriptor
	Data       []byte
	// IsStored is set if the share is durable. If neither it nor Err is set, the share needs Write.
	IsStored bool
	Err      error
}

// WriteWholeShares is Write for many small shares, with one commit.
func (s *Store) WriteWholeShares(shares []WholeShare) {
	var records []inlineRecord
	var pending []*WholeShare
	var unlocks []func()
	if s.CheckHealth() != nil {
		return
	}
	for index := range shares {
		share := &shares[index]
		id, length := share.Descriptor.ComputeID(), int64(len(share.Data))
		if share.Err = s.checkWrite(id, share.Descriptor.Dimension, 0, share.Data, length); share.Err != nil || length > s.options.InlineLength {
			continue
		}
		unlock, _ := s.tryLockCommit(id)
		if unlock == nil {
			continue
		}
		unlocks = append(unlocks, unlock)
		if _, share.IsStored, share.Err = s.findEntry(id); !share.IsStored && share.Err == nil {
			records = append(records, inlineRecord{newRecord(id, share.Descriptor, length, 0), []shareRange{{0, buffer.Wrap(share.Data)}}})
			pending = append(pending, share)
		}
	}
	if len(records) > 0 {
		err := classifyDiskError(s.commitRecords(records...))
		for _, share := range pending {
			share.IsStored, share.Err = err == nil, err
		}
	}
	for _, unlock := range unlocks {
		unlock()
	}
}
