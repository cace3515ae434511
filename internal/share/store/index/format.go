package index

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/attributes"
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
	// logTable has the sealed logs. Key: log number. Value: Log.
	logTable = 'l'
	// stampTable has the modification time that a sealed log has if its entries are right. Key: log number. Value: Unix nanoseconds.
	stampTable = 'm'
	// shareTable has the entries. Key: segment ID. Value: Entry.
	shareTable = 's'
)

// Counts sums live records. The index stores it for each sealed log.
type Counts struct {
	_                                                    struct{} `cbor:",toarray"`
	ShareCount, ShareBytes, RecordBytes, UnverifiedCount int64
}

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	c.ShareCount += other.ShareCount
	c.ShareBytes += other.ShareBytes
	c.RecordBytes += other.RecordBytes
	c.UnverifiedCount += other.UnverifiedCount
}

// Log describes a sealed log.
type Log struct {
	_    struct{} `cbor:",toarray"`
	Salt uint32
	// Length is that of the file when it was sealed.
	Length int64
	Counts Counts
}

// Entry locates and describes a share.
type Entry struct {
	_                          struct{} `cbor:",toarray"`
	LogNumber                  uint64
	RecordOffset, RecordLength uint32
	ShareLength                int64
	FileNumber                 uint64
	UnverifiedSince            int64
	Descriptor                 segment.Descriptor
	// Attributes follow the array.
	Attributes attributes.Attributes `cbor:"-"`
}

func (e *Entry) decode(value []byte) (err error) {
	e.Attributes, err = attributes.Decode(value, e)
	return err
}

func makeShareKey(id segment.ID) []byte { return append([]byte{shareTable}, id[:]...) }

func makeNumberKey(table byte, numbers ...uint64) []byte {
	return appendNumbers([]byte{table}, numbers...)
}

func appendNumbers(key []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// Batch collects changes of the index. Pebble's Set and Delete fail only on an indexed batch, which this is not.
type Batch struct{ batch *pebble.Batch }

func (b Batch) setValue(key, value []byte) { _ = b.batch.Set(key, value, nil) }

func (b Batch) deleteKey(key []byte) { _ = b.batch.Delete(key, nil) }

// SetEntry adds or replaces the entry of a share.
func (b Batch) SetEntry(id segment.ID, entry *Entry) {
	b.setValue(makeShareKey(id), entry.Attributes.Append(codec.Marshal(entry)))
	if entry.FileNumber != 0 {
		b.setValue(makeNumberKey(fileTable, entry.FileNumber), id[:])
	}
}

// DeleteEntry deletes the entry of a share. fileNumber is 0 if it has no file.
func (b Batch) DeleteEntry(id segment.ID, fileNumber uint64) {
	b.deleteKey(makeShareKey(id))
	if fileNumber != 0 {
		b.deleteKey(makeNumberKey(fileTable, fileNumber))
	}
}

// SetLog adds or replaces the description of a log.
func (b Batch) SetLog(number uint64, log *Log) {
	b.setValue(makeNumberKey(logTable, number), codec.Marshal(log))
}

// SetStamp records the modification time at which a log's entries are right.
func (b Batch) SetStamp(number uint64, stamp int64) {
	b.setValue(makeNumberKey(stampTable, number), appendNumbers(nil, uint64(stamp)))
}

// DeleteStamp makes a log stale.
func (b Batch) DeleteStamp(number uint64) { b.deleteKey(makeNumberKey(stampTable, number)) }

// DeleteLog deletes a log's description and stamp.
func (b Batch) DeleteLog(number uint64) {
	b.deleteKey(makeNumberKey(logTable, number))
	b.DeleteStamp(number)
}

// DeleteErasures deletes the marks of unfinished erasures.
func (b Batch) DeleteErasures() {
	_ = b.batch.DeleteRange([]byte{erasureTable}, []byte{erasureTable + 1}, nil)
}

func (b Batch) setCommitNumber(number uint64) {
	if number == 1 {
		b.setValue(makeNumberKey(commitTable, 0), nil)
	} else {
		b.deleteKey(makeNumberKey(commitTable, number-1))
	}
	b.setValue(makeNumberKey(commitTable, number), nil)
}
