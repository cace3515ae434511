package state

import (
	"encoding/hex"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
)

// SyntheticTableCount is the number of tables in which a SyntheticObject has a record.
const SyntheticTableCount = 4

// SyntheticObject describes the lasting records of one commit. A benchmark writes them as sorted
// tables, which is much faster than applying tens of millions of commits.
type SyntheticObject struct {
	// Number counts from 1.
	Number      uint64
	Key         string
	Head        catalog.SegmentRecord
	ShareLength int64
}

// MakeRecord returns the object's key and record in a table from 0 to SyntheticTableCount-1. The
// sequences continue from those of m.
func (m *Machine) MakeRecord(object *SyntheticObject, table int) (key []byte, record any) {
	descriptor, sequence := object.Head.Descriptor, m.counters.Sequence+object.Number
	switch table {
	case 0:
		return makeObjectKey(descriptor.Bucket, object.Key), newObjectRecord(&object.Head)
	case 1:
		return makeSegmentKey(descriptor.ComputeID()), &segmentRecord{Record: object.Head, Sequence: sequence, ShareLength: object.ShareLength}
	case 2:
		return makeIndexKey(object.Head.Placement, sequence), &indexRecord{Descriptor: descriptor, ShareLength: object.ShareLength}
	default:
		tag := catalog.GetTag(descriptor.ComputeID())
		return makeKey(tableAudit, m.counters.AuditSequence+object.Number), &catalog.AuditRecord{
			Time: m.counters.Time, Caller: descriptor.Writer, Action: catalog.AuditWrite, Bucket: descriptor.Bucket, Key: object.Key, Detail: hex.EncodeToString(tag[:]),
		}
	}
}

// CountSyntheticObjects adds the objects from 1 to last.Number to the counters. They must differ from
// last only in their keys and nonces.
func (m *Machine) CountSyntheticObjects(batch *pebble.Batch, last *SyntheticObject) error {
	m.tallies = tallyCache{} // This transaction bypasses it.
	t := &transaction{View: View{reader: batch}, Machine: m, batch: batch}
	bucket, err := t.getBucketRecord(last.Head.Descriptor.Bucket)
	if err != nil {
		return err
	}
	m.counters.Sequence += last.Number
	m.counters.AuditSequence += last.Number
	t.countObject(bucket, newObjectRecord(&last.Head), int64(last.Number))
	t.countSegment(&segmentRecord{Record: last.Head, Sequence: m.counters.Sequence, ShareLength: last.ShareLength}, int64(last.Number))
	t.storeBucket(bucket)
	t.storeRecord(countersKey, &m.counters)
	return t.err
}
