package state

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
)

// keyTerminator is in no UTF-8 text. A key followed by it is a prefix that selects only that key.
const keyTerminator = "\xff"

// purgeTombstone is the last purge of one key or prefix. It is permanent and outlasts its bucket.
type purgeTombstone struct {
	Position catalog.Position  `cbor:"1,keyasint"`
	Time     catalog.Timestamp `cbor:"2,keyasint"`
}

func makePurgeLengthKey(bucket string, length int) []byte {
	return binary.BigEndian.AppendUint64(makeBucketPrefix(tablePurgeTombstone, bucket), uint64(length))
}

func makePurgeTombstoneKey(bucket, prefix string) []byte {
	hash := hashName(bucket, prefix)
	return append(makePurgeLengthKey(bucket, len(prefix)), hash[:]...)
}

func (t *transaction) storePurgeTombstone(request *catalog.PurgeRequest) {
	if !t.hasFormat5() {
		return
	}
	prefix := request.Key
	if !request.IsPrefix {
		prefix += keyTerminator
	}
	t.storeRecord(makePurgeTombstoneKey(request.Bucket, prefix), &purgeTombstone{t.counters.Position, t.counters.Time})
	t.counters.LastPurgePosition = t.counters.Position
}

// findLastPurge returns the last purge of key or of one of its prefixes, or the zero value.
func (v *View) findLastPurge(bucket, key string) purgeTombstone {
	return v.findLastPrefixPurge(bucket, key+keyTerminator)
}

// findLastPrefixPurge returns the last purge of a prefix of name, or the zero value. It reads one record for each length
// that a purged key or prefix of the bucket has.
func (v *View) findLastPrefixPurge(bucket, name string) (last purgeTombstone) {
	firstKey := makePurgeLengthKey(bucket, 0)
	v.useIterator(firstKey, makePurgeLengthKey(bucket, len(name)+1), func(iterator *pebble.Iterator) {
		for length := 0; length <= len(name) && iterator.SeekGE(makePurgeLengthKey(bucket, length)); length++ {
			length = int(getLastNumber(iterator.Key()[:len(firstKey)]))
			if found := (purgeTombstone{}); v.loadRecord(makePurgeTombstoneKey(bucket, name[:length]), &found) && found.Position > last.Position {
				last = found
			}
		}
	})
	return last
}
