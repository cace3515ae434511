// Package queries reads the catalog's records, for requests and for the rules of commands. It never writes to the database.
package queries

import (
	"errors"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// View reads one consistent state of the catalog. After a storage error its reads find nothing, and
// Read discards whatever was computed from them.
type View struct {
	Reader pebble.Reader
	Cache  *CounterCache // set only while a command is applied
	Err    error
	// SparseRange is set by a scan that stepped over more than MaxScannedRecordCount records. Such a scan
	// is slow because of deleted records, and stays so until the range is compacted.
	SparseRange *KeyRange
	Work        Work
	// referenceCache is nil unless cacheReferences was called.
	referenceCache map[segment.ID][]Reference
	isFormat6Known bool
	// skippedCount counts the deleted records that all scans have stepped over. sparsestScan has stepped over the most.
	skippedCount             int
	sparsestScan             *KeyRange
	sparsestScanSkippedCount int
}

// Work counts what a View has read. It is equal on voters of one release with equal states, so a query may end its page by it.
// A command must not depend on it, because another release may read other records for the same result.
type Work struct {
	// ReadCount counts lookups, seeks and steps. A scan is counted at its end.
	ReadCount int
	// DecodedBytes counts the values that were decoded.
	DecodedBytes int
}

// maxPageReadCount is the number of reads after which a query whose entries differ in cost ends its page.
const maxPageReadCount = 10_000

// KeyRange is the database keys from Start to End, inclusive.
type KeyRange struct{ Start, End []byte }

// MaxScannedRecordCount is several times the records that the largest page or version has.
const MaxScannedRecordCount = 3 * catalog.MaxPartCount

// Read runs query on the state that reader holds.
func Read[Value any](reader pebble.Reader, query func(*View) (*Value, error)) (*Value, error) {
	view := &View{Reader: reader}
	value, err := query(view)
	if view.Err != nil {
		return nil, view.Err
	}
	return value, err
}

// RecordError keeps the first error, and reports whether there has been none. It drops the error's
// code, because a damaged record is not the caller's fault.
func (v *View) RecordError(key []byte, err error) bool {
	if err != nil && v.Err == nil {
		v.Err = fmt.Errorf("catalog table %q: %s", key[0], err.Error())
	}
	return v.Err == nil
}

// LoadRecord decodes the value of key into record, and reports whether the key exists.
func (v *View) LoadRecord(key []byte, record any) bool {
	v.Work.ReadCount++
	if cached := v.Cache.findRecord(key); cached != nil {
		return cached.value != nil && v.decodeRecord(key, cached.value, record)
	}
	value, closer, err := v.Reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) || !v.RecordError(key, err) {
		return false
	}
	defer closer.Close()
	return v.decodeRecord(key, value, record)
}

// decodeRecord reports whether the view has had no error, including that of decoding value.
func (v *View) decodeRecord(key, value []byte, record any) bool {
	v.Work.DecodedBytes += len(value)
	return v.RecordError(key, codec.Unmarshal(value, record))
}

// RequireRecord is LoadRecord for a key that another record refers to.
func (v *View) RequireRecord(key []byte, record any) {
	if !v.LoadRecord(key, record) {
		v.RecordError(key, fmt.Errorf("the referenced key %x is missing", key))
	}
}

// useIterator calls use with an iterator over [lower, upper), unless that range is empty.
func (v *View) useIterator(lower, upper []byte, use func(*pebble.Iterator)) {
	if string(lower) >= string(upper) {
		return
	}
	iterator, err := v.Reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if v.RecordError(lower, err) {
		use(iterator)
		stats := iterator.Stats()
		readCount := stats.ForwardSeekCount[pebble.InterfaceCall] + stats.ReverseSeekCount[pebble.InterfaceCall] +
			stats.ForwardStepCount[pebble.InterfaceCall] + stats.ReverseStepCount[pebble.InterfaceCall]
		v.Work.ReadCount += readCount
		skippedCount := max(0, int(stats.InternalStats.PointCount)-readCount)
		v.skippedCount += skippedCount
		if stats.InternalStats.PointCount > MaxScannedRecordCount {
			v.SparseRange = getScannedRange(iterator, lower, upper)
		}
		if skippedCount > v.sparsestScanSkippedCount {
			v.sparsestScanSkippedCount = skippedCount
			v.sparsestScan = getScannedRange(iterator, lower, upper)
		}
		v.RecordError(lower, iterator.Close())
	}
}

// getScannedRange returns the part of [lower, upper) up to the position of iterator.
func getScannedRange(iterator *pebble.Iterator, lower, upper []byte) *KeyRange {
	if iterator.Valid() {
		upper = schema.MakeNextKey(iterator.Key())
	}
	return &KeyRange{Start: lower, End: upper}
}

// maxSkippedRecordCount is about 0.1 s of steps over deleted records.
const maxSkippedRecordCount = 1 << 20

// FindRepeatedSparseRange returns the range with the most deleted records if all scans together have stepped over too many, or nil.
// A command that deletes the newest versions of a key steps over the earlier ones once for each.
func (v *View) FindRepeatedSparseRange() *KeyRange {
	if v.skippedCount < maxSkippedRecordCount {
		return nil
	}
	return v.sparsestScan
}

// ScanRecords yields the records with keys in [lower, upper). A key is valid until the next one.
func ScanRecords[Record any](v *View, lower, upper []byte) iter.Seq2[[]byte, *Record] {
	return func(yield func([]byte, *Record) bool) {
		v.useIterator(lower, upper, func(iterator *pebble.Iterator) {
			for isValid := iterator.First(); isValid; isValid = iterator.Next() {
				record := new(Record)
				if !v.decodeRecord(lower, iterator.Value(), record) || !yield(iterator.Key(), record) {
					return
				}
			}
		})
	}
}

// scanValues is ScanRecords that leaves the values encoded. A value is valid until the next one.
func scanValues(v *View, lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func([]byte, []byte) bool) {
		v.useIterator(lower, upper, func(iterator *pebble.Iterator) {
			for isValid := iterator.First(); isValid && yield(iterator.Key(), iterator.Value()); {
				isValid = iterator.Next()
			}
		})
	}
}

// CountKeys returns the number of records whose key starts with prefix.
func (v *View) CountKeys(prefix []byte) (count int) {
	for range scanValues(v, prefix, schema.MakePrefixEnd(prefix)) {
		count++
	}
	return count
}

// scanRecordsBackward is ScanRecords in descending order.
func scanRecordsBackward[Record any](v *View, lower, upper []byte) iter.Seq2[[]byte, *Record] {
	return func(yield func([]byte, *Record) bool) {
		v.useIterator(lower, upper, func(iterator *pebble.Iterator) {
			for isValid := iterator.Last(); isValid; isValid = iterator.Prev() {
				record := new(Record)
				if !v.decodeRecord(lower, iterator.Value(), record) || !yield(iterator.Key(), record) {
					return
				}
			}
		})
	}
}

// ScanAfter yields the records under prefix whose key ends in an integer above after.
func ScanAfter[Record any](v *View, table byte, prefix, after uint64) iter.Seq2[[]byte, *Record] {
	return ScanRecords[Record](v, schema.MakeNextKey(schema.MakeKey(table, prefix, after)), schema.MakePrefixEnd(schema.MakeKey(table, prefix)))
}

// clampLimit returns limit, or maximum if limit is not between 1 and maximum.
func clampLimit(limit, maximum int) int {
	if limit <= 0 {
		return maximum
	}
	return min(limit, maximum)
}
