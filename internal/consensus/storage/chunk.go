package storage

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
)

// Snapshots and backups carry the state machine's keys in ascending order, in chunks:
//
//	chunk = { uvarint key length, key, uvarint value length, value }
const (
	ChunkSize     = 1 << 20
	tableFileSize = 64 << 20
)

// ScanChunks passes the state machine's keys to visit, which owns each chunk. A chunk exceeds ChunkSize only if it
// holds a single key.
func ScanChunks(reader pebble.Reader, visit func(chunk []byte) error) error {
	return ScanChunksAfter(reader, nil, visit)
}

// ScanChunksAfter is ScanChunks for the keys above lastKey, which may be empty.
func ScanChunksAfter(reader pebble.Reader, lastKey []byte, visit func(chunk []byte) error) error {
	startKey := slices.Concat(lastKey, []byte{0})
	if bytes.Compare(startKey, stateStartKey) < 0 {
		startKey = stateStartKey
	}
	if bytes.Compare(startKey, stateEndKey) >= 0 {
		return errcode.New(errcode.Invalid, "lastKey is above the keys of the catalog")
	}
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: startKey, UpperBound: stateEndKey})
	if err != nil {
		return err
	}
	defer iterator.Close()
	var chunk []byte
	for valid := iterator.First(); valid; valid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		if len(chunk) > 0 && len(chunk)+len(iterator.Key())+len(value)+2*binary.MaxVarintLen32 > ChunkSize {
			if err := visit(chunk); err != nil {
				return err
			}
			chunk = make([]byte, 0, ChunkSize)
		}
		chunk = AppendRecord(chunk, iterator.Key(), value)
	}
	if err := iterator.Error(); err != nil || len(chunk) == 0 {
		return err
	}
	return visit(chunk)
}

// AppendRecord appends one key and its value to a chunk.
func AppendRecord(chunk, key, value []byte) []byte {
	return appendField(appendField(chunk, key), value)
}

func appendField(chunk, field []byte) []byte {
	return append(binary.AppendUvarint(chunk, uint64(len(field))), field...)
}

func cutField(chunk []byte) (field, rest []byte, ok bool) {
	length, size := binary.Uvarint(chunk)
	if size <= 0 || length > uint64(len(chunk)-size) {
		return nil, nil, false
	}
	return chunk[size : size+int(length)], chunk[size+int(length):], true
}

// TableBuilder turns chunks into table files that replace the whole database in one atomic ingestion: each file holds
// a range deletion of its part of the key space, which does not affect the file's own keys.
type TableBuilder struct {
	options   *pebble.Options
	directory string
	paths     []string
	writer    *sstable.Writer
	// startKey begins the part of the key space that writer covers.
	startKey []byte
	lastKey  []byte
}

// NewTableBuilder starts a build in directory, which it empties. options are those of the database.
func NewTableBuilder(options *pebble.Options, directory string) (*TableBuilder, error) {
	fs, builder := options.FS, &TableBuilder{options: options, directory: directory}
	if err := errors.Join(fs.RemoveAll(builder.directory), fs.MkdirAll(builder.directory, 0o700)); err != nil {
		return nil, err
	}
	return builder, builder.startTable(stateStartKey)
}

func (b *TableBuilder) startTable(startKey []byte) error {
	path := b.options.FS.PathJoin(b.directory, fmt.Sprintf("%06d.sst", len(b.paths)))
	file, err := b.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Periodic syncs keep a large table from delaying the log's fsync.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: b.options.BytesPerSync})
	options := b.options.MakeWriterOptions(0, b.options.FormatMajorVersion.MaxTableFormat())
	b.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	b.paths, b.startKey = append(b.paths, path), bytes.Clone(startKey)
	return nil
}

func (b *TableBuilder) finishTable(endKey []byte) error {
	writer := b.writer
	b.writer = nil
	return errors.Join(writer.DeleteRange(b.startKey, endKey), writer.Close())
}

// AddChunk returns errcode.ErrInvalid for a malformed chunk.
func (b *TableBuilder) AddChunk(chunk []byte) error {
	for isFirst := true; len(chunk) > 0; isFirst = false {
		key, rest, hasKey := cutField(chunk)
		value, rest, hasValue := cutField(rest)
		if !hasKey || !hasValue || bytes.Compare(key, b.lastKey) <= 0 || key[0] < stateStartKey[0] || key[0] >= stateEndKey[0] {
			return errcode.New(errcode.Invalid, "catalog chunk is malformed %d bytes before its end", len(chunk))
		}
		if isFirst && b.writer.Raw().EstimatedSize() >= tableFileSize {
			if err := errors.Join(b.finishTable(key), b.startTable(key)); err != nil {
				return err
			}
		}
		if err := b.writer.Set(key, value); err != nil {
			return err
		}
		b.lastKey, chunk = append(b.lastKey[:0], key...), rest
	}
	return nil
}

// Ingest replaces the contents of database by the chunks and state, atomically and durably.
func (b *TableBuilder) Ingest(database *pebble.DB, state State) error {
	if err := b.finishTable(stateEndKey); err != nil {
		return err
	}
	if err := b.startTable([]byte{0}); err != nil {
		return err
	}
	for _, item := range state.listRecords() {
		if err := b.writer.Set(item.key, codec.Marshal(item.record)); err != nil {
			return err
		}
	}
	if err := errors.Join(b.writer.Set(entryCountKey, encodeCounter(state.Applied.Position.Index)), b.finishTable(stateStartKey)); err != nil {
		return err
	}
	return database.Ingest(context.Background(), b.paths)
}

// Discard removes the staging directory.
func (b *TableBuilder) Discard() {
	if b.writer != nil {
		_ = b.writer.Close()
		b.writer = nil
	}
	_ = b.options.FS.RemoveAll(b.directory) // The next build or restart removes what is left.
}
