package repair

import (
	"cmp"
	"iter"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/store"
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

// checkStoredShares rejects a plan whose dimension or lengths differ from this helper's shares.
// A pad of a lower dimension would not hide the share.
func (a *attempt) checkStoredShares() error {
	for _, item := range a.items {
		info, isStored := a.participant.options.Store.Stat(item.ID)
		if !isStored {
			return errcode.New(errcode.NotFound, "no share of segment %s", item.ID)
		}
		if info.Descriptor.Dimension != a.plan.Dimension || info.Length != item.ShareLength {
			return newPlanError("the share of segment %s has dimension %d and length %d, not %d and %d",
				item.ID, info.Descriptor.Dimension, info.Length, a.plan.Dimension, item.ShareLength)
		}
	}
	return nil
}

// readShares fills symbols with the items' ranges. The store checks the fingerprints and drops a corrupt share.
// It reads on after a failure, so that one attempt finds all corrupt shares.
func (a *attempt) readShares(symbols []byte) error {
	var firstErr error
	for position, parts := range a.splitRanges(symbols) {
		item := &a.items[position]
		if len(parts.key) > 0 {
			firstErr = cmp.Or(firstErr, a.participant.options.Store.ReadAt(item.ID, parts.key, 0))
		}
		if len(parts.data) > 0 {
			firstErr = cmp.Or(firstErr, a.participant.options.Store.ReadAt(item.ID, parts.data, item.Offset+int64(len(parts.key))))
		}
	}
	return firstErr
}

// storeShares writes every range whose fingerprints the store accepts, and returns the first failure.
func (a *attempt) storeShares(symbols []byte) error {
	var writes errgroup.Group
	writes.SetLimit(storeConcurrency)
	for position, parts := range a.splitRanges(symbols) {
		item := &a.items[position]
		writeRange := func(offset int64, data []byte) (err error) {
			if len(data) > 0 {
				_, err = a.participant.options.Store.Write(a.descriptors[position], store.FromRepair, offset, data, item.ShareLength)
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
