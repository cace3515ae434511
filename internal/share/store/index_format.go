package store

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// The tables of the index. A key is the table's byte and the fields below; numbers have 8 big-endian bytes.
const (
	// commitTable has two keys without values: 0, and the number of the last commit, which deletes that of the one before.
	// Other keys remain if commits are lost. The table is optional in format 3, as is stampTable.
	commitTable = 'c'
	// erasureTable is only read. It marks a log whose erasure may be unfinished. Key: log number, start, end.
	erasureTable = 'e'
	// fileTable has the files of large shares. Key: file number. Value: segment ID.
	fileTable = 'f'
	// logTable has the sealed logs. Key: log number. Value: sealedLog.
	logTable = 'l'
	// stampTable has the modification time that a sealed log has if its entries are right. Key: log number. Value: logFile.stamp.
	stampTable = 'm'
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

// decodeEntry returns an entry without a log if that is removed or not sealed, which makes the entry void.
func (s *Store) decodeEntry(value []byte) (entry, error) {
	var stored storedEntry
	if err := codec.Unmarshal(value, &stored); err != nil {
		return entry{}, err
	}
	decoded := entry{
		log: s.findSealedLog(stored.LogNumber), recordOffset: stored.RecordOffset, recordLength: stored.RecordLength,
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

// setStamp needs entryMutex. A log that needs a rewrite gets none, so that Open scans it.
func (b indexBatch) setStamp(log *logFile) {
	if !log.needsRewrite {
		b.setValue(makeNumberKey(stampTable, log.number), appendNumbers(nil, uint64(log.stamp)))
	}
}

func (b indexBatch) deleteStamp(log *logFile) { b.deleteKey(makeNumberKey(stampTable, log.number)) }

func (b indexBatch) deleteLog(log *logFile) {
	b.deleteKey(makeNumberKey(logTable, log.number))
	b.deleteStamp(log)
}

func (b indexBatch) deleteTable(table byte) {
	_ = b.batch.DeleteRange([]byte{table}, []byte{table + 1}, nil)
}

func (b indexBatch) setCommitNumber(number uint64) {
	if number == 1 {
		b.setValue(makeNumberKey(commitTable, 0), nil)
	} else {
		b.deleteKey(makeNumberKey(commitTable, number-1))
	}
	b.setValue(makeNumberKey(commitTable, number), nil)
}
