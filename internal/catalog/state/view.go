package state

import (
	"errors"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/codec"
)

// View reads one consistent state of the catalog. After a storage error its reads find nothing, and
// Read discards whatever was computed from them.
type View struct {
	reader pebble.Reader
	cache  *counterCache // set only while a command is applied
	err    error
	// SparseRange is set by a scan that stepped over more than maxScannedRecordCount records. Such a scan
	// is slow because of deleted records, and stays so until the range is compacted.
	SparseRange *KeyRange
}

// KeyRange is the database keys from Start to End, inclusive.
type KeyRange struct{ Start, End []byte }

// maxScannedRecordCount is several times the records that the largest page or version has.
const maxScannedRecordCount = 3 * catalog.MaxPartCount

// Read runs query on the state that reader holds.
func Read[Value any](reader pebble.Reader, query func(*View) (*Value, error)) (*Value, error) {
	view := &View{reader: reader}
	value, err := query(view)
	if view.err != nil {
		return nil, view.err
	}
	return value, err
}

// recordError keeps the first error, and reports whether there has been none. It drops the error's
// code, because a damaged record is not the caller's fault.
func (v *View) recordError(key []byte, err error) bool {
	if err != nil && v.err == nil {
		v.err = fmt.Errorf("catalog table %q: %s", key[0], err.Error())
	}
	return v.err == nil
}

// loadRecord decodes the value of key into record, and reports whether the key exists.
func (v *View) loadRecord(key []byte, record any) bool {
	if cached := v.cache.findRecord(key); cached != nil {
		return cached.value != nil && v.recordError(key, codec.Unmarshal(cached.value, record))
	}
	value, closer, err := v.reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) || !v.recordError(key, err) {
		return false
	}
	defer closer.Close()
	return v.recordError(key, codec.Unmarshal(value, record))
}

// requireRecord is loadRecord for a key that another record refers to.
func (v *View) requireRecord(key []byte, record any) {
	if !v.loadRecord(key, record) {
		v.recordError(key, fmt.Errorf("the referenced key %x is missing", key))
	}
}

// useIterator calls use with an iterator over [lower, upper), unless that range is empty.
func (v *View) useIterator(lower, upper []byte, use func(*pebble.Iterator)) {
	if string(lower) >= string(upper) {
		return
	}
	iterator, err := v.reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if v.recordError(lower, err) {
		use(iterator)
		if iterator.Stats().InternalStats.PointCount > maxScannedRecordCount {
			v.SparseRange = &KeyRange{Start: lower, End: upper}
			if iterator.Valid() {
				v.SparseRange.End = makeNextKey(iterator.Key())
			}
		}
		v.recordError(lower, iterator.Close())
	}
}

// scanRecords yields the records with keys in [lower, upper). A key is valid until the next one.
func scanRecords[Record any](v *View, lower, upper []byte) iter.Seq2[[]byte, *Record] {
	return func(yield func([]byte, *Record) bool) {
		v.useIterator(lower, upper, func(iterator *pebble.Iterator) {
			for isValid := iterator.First(); isValid; isValid = iterator.Next() {
				record := new(Record)
				if !v.recordError(lower, codec.Unmarshal(iterator.Value(), record)) || !yield(iterator.Key(), record) {
					return
				}
			}
		})
	}
}

// scanAfter yields the records under prefix whose key ends in an integer above after.
func scanAfter[Record any](v *View, table byte, prefix, after uint64) iter.Seq2[[]byte, *Record] {
	return scanRecords[Record](v, makeNextKey(makeKey(table, prefix, after)), makePrefixEnd(makeKey(table, prefix)))
}

// clampLimit returns limit, or maximum if limit is not between 1 and maximum.
func clampLimit(limit, maximum int) int {
	if limit <= 0 {
		return maximum
	}
	return min(limit, maximum)
}
