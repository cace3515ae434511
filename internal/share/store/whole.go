package store

import (
	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/coding/segment"
)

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
		if share.Err = s.checkNotDead(id); share.Err != nil {
			continue
		}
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
