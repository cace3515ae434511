package store

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// The tables of the index. A key is the table's byte and the fields below; numbers have 8 big-endian bytes.
const (
	// erasureTable has the ranges that may not be zeroed yet. Key: log number, start, end.
	erasureTable = 'e'
	// fileTable has the files of large shares. Key: file number. Value: segment ID.
	fileTable = 'f'
	// logTable has the sealed logs. Key: log number. Value: sealedLog.
	logTable = 'l'
	// shareTable has the entries. Key: segment ID. Value: storedEntry.
	shareTable = 's'
)

type sealedLog struct {
	_    struct{} `cbor:",toarray"`
	Salt uint32
	// Length is that of the file when it was sealed.
	Length int64
	Counts recordCounts
}

type storedEntry struct {
	_                          struct{} `cbor:",toarray"`
	LogNumber                  uint64
	RecordOffset, RecordLength uint32
	ShareLength                int64
	FileNumber                 uint64
	UnverifiedSince            int64
	Descriptor                 segment.Descriptor
}

func makeShareKey(id segment.ID) []byte { return append([]byte{shareTable}, id[:]...) }

func makeNumberKey(table byte, numbers ...uint64) []byte {
	return appendNumbers([]byte{table}, numbers...)
}

// decodeEntry returns an entry without a log if a compaction has removed that since value was read.
func (s *Store) decodeEntry(value []byte) (entry, error) {
	var stored storedEntry
	if err := codec.Unmarshal(value, &stored); err != nil {
		return entry{}, err
	}
	decoded := entry{
		log: s.findLog(stored.LogNumber), recordOffset: stored.RecordOffset, recordLength: stored.RecordLength,
		shareLength: stored.ShareLength, fileNumber: stored.FileNumber, unverifiedSince: stored.UnverifiedSince,
	}
	decoded.setDescriptor(stored.Descriptor)
	return decoded, nil
}

// indexBatch collects changes of the index. Set and Delete fail only on an indexed batch, which this is not.
type indexBatch struct{ batch *pebble.Batch }

func (b indexBatch) setValue(key, value []byte) { _ = b.batch.Set(key, value, nil) }

func (b indexBatch) deleteKey(key []byte) { _ = b.batch.Delete(key, nil) }

func (b indexBatch) setRecord(added *record) {
	entry := &added.entry
	b.setValue(makeShareKey(added.id), codec.Marshal(&storedEntry{
		LogNumber: entry.log.number, RecordOffset: entry.recordOffset, RecordLength: entry.recordLength, ShareLength: entry.shareLength,
		FileNumber: entry.fileNumber, UnverifiedSince: entry.unverifiedSince, Descriptor: entry.getDescriptor(),
	}))
	if entry.fileNumber != 0 {
		b.setValue(makeNumberKey(fileTable, entry.fileNumber), added.id[:])
	}
}

func (b indexBatch) deleteRecord(deleted *record) {
	b.deleteKey(makeShareKey(deleted.id))
	if deleted.entry.fileNumber != 0 {
		b.deleteKey(makeNumberKey(fileTable, deleted.entry.fileNumber))
	}
}

// setLog needs maintenanceMutex, without which the counts of a closed log do not change.
func (b indexBatch) setLog(log *logFile) {
	b.setValue(makeNumberKey(logTable, log.number), codec.Marshal(&sealedLog{Salt: log.salt, Length: log.length, Counts: log.counts}))
}

func makeErasureKey(log *logFile, erased extent) []byte {
	return makeNumberKey(erasureTable, log.number, uint64(erased.start), uint64(erased.end))
}
