package store

import (
	"cmp"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/byterange"
	"github.com/tinmoor/coset/internal/share/store/staging"
)

// Origin separates the ranges that a client writes from those that repair rebuilds.
type Origin uint8

// The origins of a write.
const (
	FromClient Origin = iota
	FromRepair
	// FromReplacement is the origin of the RepairMode Replacement.
	FromReplacement
	fromQuarantine
	// fromAppend is the origin of an open extent.
	fromAppend
	originCount
)

func makeStagingKey(id segment.ID, origin Origin) staging.Key {
	return staging.Key{ID: id, Origin: uint8(origin)}
}

// isReplacing reports whether a share from o supersedes a stored one.
func (o Origin) isReplacing() bool { return o == FromReplacement || o == fromQuarantine }

// WaitMode is how long the caller of WriteRanges may be blocked.
type WaitMode uint8

// The wait modes.
const (
	// WaitNever executes the writes that stay in memory. They need TakeData.
	WaitNever WaitMode = iota
	// WaitForOneCommit executes the writes of whole small shares, which share a commit.
	WaitForOneCommit
	// WaitAsNeeded executes every write.
	WaitAsNeeded
)

// RangeWrite holds the arguments and the results of the write of one block-aligned range of a share.
// An empty range with an unknown length renews a share, complete or not; without one it gives errcode.ErrStale.
type RangeWrite struct {
	Descriptor *segment.Descriptor
	Origin     Origin
	// IsUnverified gives the share an UnverifiedSince, whatever its other ranges have.
	IsUnverified bool
	// RowHash is that of the rows' generation. A range discards the earlier ones of another.
	RowHash segment.RunHash
	// ShareLength is negative while it is unknown.
	Offset, ShareLength int64
	Data                []byte
	// TakeData, if it is set, transfers the buffer that holds Data to the store, which saves a copy.
	TakeData func() *buffer.Buffer
	// order is that of WriteRepairedBatch.
	order int64

	// IsExecuted is false if the write needs WaitAsNeeded. IsStored is true only if the whole share is durable.
	IsExecuted, IsStored bool
	// After an error other than errcode.ErrInvalid and errcode.ErrCorrupt, the earlier ranges may be lost.
	Err error
}

func (w *RangeWrite) setResult(isStored bool, err error) {
	w.IsExecuted, w.IsStored, w.Err = true, isStored && err == nil, err
}

// takeRange returns the range in a buffer that the caller owns.
func (w *RangeWrite) takeRange() staging.Range {
	if w.TakeData != nil && len(w.Data) > 0 {
		return staging.Range{Offset: w.Offset, Data: w.TakeData()}
	}
	copied := buffer.Get(len(w.Data))
	copy(copied.Bytes, w.Data)
	return staging.Range{Offset: w.Offset, Data: copied}
}

// WriteRanges verifies and stores those of writes that mode allows. Every share enters the store here. Ranges may come in
// any order and may repeat. A stored share changes only through a replacement, or by growing if it is an extent.
func (s *Store) WriteRanges(writes []RangeWrite, mode WaitMode) {
	var group commitGroup
	if mode == WaitForOneCommit {
		group = newCommitGroup(len(writes))
	}
	for index := range writes {
		write := &writes[index]
		isWhole := write.Offset == 0 && s.isWholeSmallShare(write, 0)
		if mode == WaitForOneCommit && !isWhole || mode == WaitNever && (write.ShareLength >= 0 || len(write.Data) == 0) {
			continue
		}
		key := makeStagingKey(write.Descriptor.ComputeID(), write.Origin)
		if !s.admitWrite(key, write, mode) || isWhole && s.joinGroup(&group, key.ID, write, nil) || mode == WaitForOneCommit {
			continue
		}
		s.commitGroup(&group) // A staging may wait for one of the group's commit locks.
		s.stageWrite(key, write, mode)
	}
	s.commitGroup(&group)
}

// isWholeSmallShare reports whether write, with keyLength further bytes, is a new share that fits in its record.
func (s *Store) isWholeSmallShare(write *RangeWrite, keyLength int) bool {
	return write.ShareLength == int64(keyLength+len(write.Data)) && write.ShareLength <= s.options.InlineLength &&
		!write.Origin.isReplacing() && !write.Descriptor.IsExtent
}

// Write is WriteRanges for one range, with WaitAsNeeded.
func (s *Store) Write(descriptor segment.Descriptor, origin Origin, offset int64, data []byte, shareLength int64) (isStored bool, err error) {
	return s.writeRange(RangeWrite{Descriptor: &descriptor, Origin: origin, Offset: offset, Data: data, ShareLength: shareLength})
}

func (s *Store) writeRange(write RangeWrite) (isStored bool, err error) {
	writes := []RangeWrite{write}
	s.WriteRanges(writes, WaitAsNeeded)
	return writes[0].IsStored, writes[0].Err
}

// admitWrite reports whether the range of write is valid and needed. Otherwise it sets the result.
func (s *Store) admitWrite(key staging.Key, write *RangeWrite, mode WaitMode) bool {
	err := cmp.Or(s.CheckHealth(), s.checkNotDead(key.ID))
	stored, isStored := s.findCachedEntry(key.ID)
	if err == nil && !isStored && mode == WaitAsNeeded {
		stored, isStored, err = s.findEntry(key.ID)
	}
	isStored = isStored && !write.Origin.isReplacing() && (!write.Descriptor.IsExtent || stored.shareLength >= write.ShareLength)
	switch isRenewal := len(write.Data) == 0 && write.ShareLength < 0; {
	case err != nil:
	case isStored && isRenewal:
		s.markNew(key.ID)
	case isStored:
		// The staging of an extent may belong to a plan with a higher length.
		if mode == WaitAsNeeded && !write.Descriptor.IsExtent {
			s.Abort(key.ID, write.Origin)
		}
	case isRenewal:
		err = s.stagings.RenewShare(key)
	default:
		if err = s.checkWrite(key.ID, write); err == nil {
			return true
		}
	}
	write.setResult(isStored, err)
	return false
}

func (s *Store) checkWrite(id segment.ID, write *RangeWrite) error {
	shareLength := write.ShareLength
	if write.Descriptor.IsExtent && shareLength != alignToRow(shareLength) {
		return errcode.New(errcode.Invalid, "share length %d of an extent is not a key block and whole rows", shareLength)
	}
	if shareLength < 0 {
		shareLength = MaxShareLength
	} else if shareLength < segment.KeyBlockSize || shareLength > MaxShareLength || shareLength%recordAlignment != 0 {
		return errcode.New(errcode.Invalid, "share length %d is not a multiple of %d from %d to %d",
			shareLength, recordAlignment, segment.KeyBlockSize, int64(MaxShareLength))
	}
	if err := checkRange(write.Offset, int64(len(write.Data)), shareLength); err != nil {
		return err
	}
	return s.options.VerifyBlocks(id, write.Descriptor.Dimension, write.Offset, write.Data)
}

// stageWrite adds an admitted range to its staging. With WaitNever it does so only if the range stays in memory.
func (s *Store) stageWrite(key staging.Key, write *RangeWrite, mode WaitMode) {
	staged, err := s.stagings.LockShare(key, mode != WaitNever)
	if staged == nil {
		write.IsExecuted, write.Err = err != nil, err
		return
	}
	defer staged.Unlock()
	if mode == WaitNever && (staged.Length >= 0 || !staged.CanDefer(len(write.Data))) {
		return
	}
	if staged.GetDescriptor() != nil && staged.RowHash != write.RowHash {
		s.finishStaging(staged)
		write.setResult(false, newChangedShareError(key.ID))
		return
	}
	if staged.RowHash = write.RowHash; write.Descriptor.IsExtent {
		if isNeeded, err := s.prepareExtentWrite(staged, write); !isNeeded {
			write.setResult(err == nil && write.ShareLength <= staged.KeptLength, classifyDiskError(err))
			return
		}
	}
	if err := staged.AddRange(write.Descriptor, byterange.New(write.Offset, write.Offset+int64(len(write.Data))), write.ShareLength); err != nil {
		write.setResult(false, err)
		return
	}
	staged.IsUnverified = staged.IsUnverified || write.IsUnverified
	err = s.stageRange(staged, write, mode)
	if write.setResult(staged.IsComplete(), classifyDiskError(err)); err != nil || write.IsStored {
		s.finishStaging(staged)
	}
}

// stageRange keeps the latest range of a staging, and commits the share if that is complete.
func (s *Store) stageRange(staged *staging.Share, write *RangeWrite, mode WaitMode) error {
	isInline := staged.File.Number == 0 && !write.Descriptor.IsExtent && max(staged.Length, staged.GetEnd()) <= s.options.InlineLength
	if mode == WaitNever || isInline && !staged.IsComplete() && staged.CanDefer(len(write.Data)) {
		staged.DeferRange(write.takeRange())
		return nil
	}
	ranges := append(staged.ListDeferred(), staging.Range{Offset: write.Offset, Data: buffer.Wrap(write.Data)})
	if isInline && staged.IsComplete() {
		return s.commitStaging(staged, ranges, write.order)
	}
	if err := s.writeToFile(staged, ranges); err != nil {
		return err
	}
	if staged.IsComplete() {
		return s.commitStaging(staged, nil, write.order)
	}
	return s.startWriteback(staged, write.order)
}
