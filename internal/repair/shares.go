package repair

import (
	"cmp"
	"errors"
	"iter"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store"
)

// storeConcurrency is the number of ranges that a target writes at once. Those that complete a share have one fsync.
const storeConcurrency = 32

// itemRange is an item's key block and data blocks in a buffer that covers the whole job. Either may be empty.
type itemRange struct{ key, data []byte }

// splitRanges iterates over the items' positions and their parts of symbols.
func (a *attempt) splitRanges(symbols []byte) iter.Seq2[int, itemRange] {
	return func(yield func(int, itemRange) bool) {
		keys, data := symbols[:a.plan.KeyBytes], symbols[a.plan.KeyBytes:]
		for position := range a.items {
			keyBytes := a.items[position].getKeyBytes()
			dataBytes := int(a.items[position].Length) - keyBytes
			if !yield(position, itemRange{keys[:keyBytes], data[:dataBytes]}) {
				return
			}
			keys, data = keys[keyBytes:], data[dataBytes:]
		}
	}
}

// checkStoredShares rejects a plan whose dimension or lengths differ from this holder's shares.
// A pad or mask of a lower dimension would not hide the share.
func (a *attempt) checkStoredShares() error {
	for position := range a.items {
		if _, err := a.checkStoredShare(&a.items[position]); err != nil {
			return err
		}
	}
	return nil
}

func (a *attempt) checkStoredShare(item *Item) (store.Info, error) {
	info, isStored := a.participant.options.Store.Stat(item.ID)
	if !isStored {
		return info, errcode.New(errcode.NotFound, "no share of segment %s", item.ID)
	}
	if info.Descriptor.Dimension != a.plan.Dimension || info.Length != item.ShareLength {
		return info, newPlanError("the share of segment %s has dimension %d and length %d, not %d and %d",
			item.ID, info.Descriptor.Dimension, info.Length, a.plan.Dimension, item.ShareLength)
	}
	return info, nil
}

// readShares fills a.ranges and a.storedShares. The store checks the fingerprints and drops a corrupt share.
// It reads on after a failure, so that one attempt finds all corrupt shares.
func (a *attempt) readShares() error {
	var firstErr error
	reader := a.participant.options.Store.NewBatchReader()
	defer reader.DropDamaged()
	a.storedShares = make([]store.Info, len(a.items))
	for position, parts := range a.splitRanges(a.ranges.Bytes) {
		firstErr = cmp.Or(firstErr, a.readShare(reader, position, parts))
	}
	return firstErr
}

// maxReadCount limits the reads of a share whose generation changes meanwhile, as it does in a compaction.
const maxReadCount = 3

func (a *attempt) readShare(reader *store.BatchReader, position int, parts itemRange) error {
	for range maxReadCount {
		if hasChanged, err := a.tryReadShare(reader, position, parts); err != nil || !hasChanged {
			return err
		}
	}
	return errcode.New(errcode.NotFound, "the share of segment %s changed while it was read", a.items[position].ID)
}

func (a *attempt) tryReadShare(reader *store.BatchReader, position int, parts itemRange) (hasChanged bool, err error) {
	item, shares := &a.items[position], a.participant.options.Store
	before, err := a.checkStoredShare(item)
	if err == nil && len(parts.key) > 0 {
		err = reader.ReadAt(item.ID, parts.key, 0)
	}
	if err == nil && len(parts.data) > 0 {
		err = reader.ReadAt(item.ID, parts.data, item.Offset+int64(len(parts.key)))
	}
	// The mark that this holder reports, and the one that it may clear, must belong to the bytes that it has read.
	after, _ := shares.Stat(item.ID)
	a.storedShares[position] = before
	return after.Generation != before.Generation, err
}

// storeShares writes every range whose fingerprints the store accepts, each in its mode, and returns the first failure.
func (a *attempt) storeShares(modes []store.RepairMode) error {
	var writes errgroup.Group
	writes.SetLimit(storeConcurrency)
	for position, parts := range a.splitRanges(a.ranges.Bytes) {
		item := &a.items[position]
		writeRange := func(offset int64, data []byte) (err error) {
			if len(data) > 0 {
				_, err = a.participant.options.Store.WriteRepaired(a.descriptors[position], offset, data, item.ShareLength, modes[position])
			}
			if errors.Is(err, store.ErrDead) {
				return nil // The segment has died during the job.
			}
			return err
		}
		writes.Go(func() error {
			if err := writeRange(0, parts.key); err != nil {
				return err
			}
			return writeRange(item.Offset+int64(len(parts.key)), parts.data)
		})
	}
	return writes.Wait()
}
