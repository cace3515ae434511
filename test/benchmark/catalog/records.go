package main

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/test/benchmark/synthetic"
)

// The tables in which a syntheticObject has records.
const (
	objectTable = iota
	segmentTable
	indexTable
	partTable
	auditTable
	syntheticTableCount
)

// syntheticObject describes the lasting records of one commit, in the format of "Catalog" in docs/formats.md. Writing
// them as sorted tables is much faster than applying tens of millions of commits.
type syntheticObject struct {
	// number counts from 1.
	number uint64
	key    string
	head   catalog.SegmentRecord
	// shareLength and the head's DataLength are also those of each part.
	shareLength int64
	partCount   int
}

// countRecords returns the number of the object's records in table.
func (o *syntheticObject) countRecords(table int) int {
	switch table {
	case segmentTable, indexTable:
		return o.partCount + 1
	case partTable:
		return o.partCount
	}
	return 1
}

func (o *syntheticObject) getSize() int64 { return int64(o.partCount+1) * o.head.DataLength }

// nullVersion is a record of the table o, for a key that has had no other version.
type nullVersion struct {
	Fields    []any            `cbor:"1,keyasint"`
	IsNull    bool             `cbor:"5,keyasint"`
	ChangedAt catalog.Position `cbor:"7,keyasint"`
}

// bucketCounters is a record of the table b.
type bucketCounters struct {
	catalog.Bucket
	UploadCount int64                  `cbor:"16,keyasint"`
	Changes     schema.ChangeLogBounds `cbor:"120,keyasint"`
}

func makeNumberKey(table string, numbers ...uint64) []byte {
	key := []byte(table)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// makeRecord returns the key and the value of the object's record at position in table. The parts precede the head. The
// sequences continue from counters.
func (o *syntheticObject) makeRecord(counters *schema.Counters, table, position int) (key []byte, record any) {
	stored, headSequence := o.head, counters.Sequence+o.number*uint64(o.partCount+1)
	if position < o.partCount && table != objectTable && table != auditTable {
		stored.PartNumber, stored.Upload = position+1, o.head.Descriptor.Nonce
		binary.LittleEndian.PutUint64(stored.Descriptor.Nonce[8:], (headSequence+uint64(position))*synthetic.Multiplier)
	}
	descriptor, sequence := stored.Descriptor, headSequence-uint64(o.partCount-position)
	id, partList := descriptor.ComputeID(), headSequence*uint64(min(1, o.partCount))
	switch table {
	case objectTable:
		charges := []any{[]any{descriptor.Writer, o.getSize()}}
		fields := []any{id, o.getSize(), counters.Time, o.partCount, partList, charges}
		return []byte("o" + descriptor.Bucket + "\x00" + o.key), &nullVersion{fields, true, counters.Position + catalog.Position(o.number)}
	case segmentTable:
		return append([]byte("s"), id[:]...), []any{stored, sequence, o.shareLength, 0}
	case indexTable:
		return makeNumberKey("i", uint64(stored.Placement), sequence), []any{descriptor, o.shareLength, 0}
	case partTable:
		return makeNumberKey("p", partList, uint64(stored.PartNumber)), []any{id, counters.Time, []any{descriptor.Writer, stored.DataLength}}
	default:
		tag := catalog.GetTag(id)
		return makeNumberKey("a", counters.AuditSequence+o.number), &catalog.AuditRecord{
			Time: counters.Time, Caller: descriptor.Writer, Action: catalog.AuditWrite, Bucket: descriptor.Bucket, Key: o.key,
			Detail: hex.EncodeToString(tag[:]),
		}
	}
}

// readRecord returns the zero Record if key does not exist.
func readRecord[Record any](batch *pebble.Batch, key []byte) (*Record, error) {
	record := new(Record)
	value, closer, err := batch.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return record, nil
	} else if err != nil {
		return nil, err
	}
	return record, cmp.Or(codec.Unmarshal(value, record), closer.Close())
}

func updateRecord[Record any](batch *pebble.Batch, key []byte, update func(*Record)) error {
	record, err := readRecord[Record](batch, key)
	if err != nil {
		return err
	}
	update(record)
	return batch.Set(key, codec.Marshal(record), nil)
}

// countObjects enters the objects from 1 to last.number into the counters of a catalog without objects. They must
// differ from last only in their keys and nonces.
func countObjects(batch *pebble.Batch, last *syntheticObject) error {
	descriptor, objectCount := last.head.Descriptor, int64(last.number)
	logicalBytes, segmentCount, lastSequence := objectCount*last.getSize(), objectCount*int64(last.partCount+1), uint64(0)
	return cmp.Or(
		updateRecord(batch, []byte("N"), func(counters *schema.Counters) {
			counters.Sequence += uint64(segmentCount)
			counters.AuditSequence += last.number
			counters.Position += catalog.Position(last.number)
			counters.MaxCreationTime = counters.Time
			counters.Totals.ObjectCount, counters.Totals.LogicalBytes, lastSequence = objectCount, logicalBytes, counters.Sequence
		}),
		updateRecord(batch, []byte("b"+descriptor.Bucket), func(bucket *bucketCounters) {
			bucket.ObjectCount, bucket.LogicalBytes = objectCount, logicalBytes
			bucket.Changes.Start, bucket.Changes.End = last.number, last.number
		}),
		updateRecord(batch, []byte("l"+descriptor.Writer), func(usage *catalog.Usage) {
			usage.Lab, usage.ObjectCount, usage.ObjectBytes = descriptor.Writer, objectCount, logicalBytes
		}),
		updateRecord(batch, makeNumberKey("I", uint64(last.head.Placement)), func(totals *catalog.PlacementTotals) {
			totals.SegmentCount, totals.ShareBytes, totals.LastSequence = segmentCount, segmentCount*last.shareLength, lastSequence
			totals.SegmentCounts = map[int]int64{descriptor.Dimension: segmentCount}
		}))
}
