package index

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	pebblerecord "github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/pebblefs"
)

// CheckManifest fails if the index has tables, and its MANIFEST lacks the second record, which holds the last sequence
// number. Pebble would use sequence numbers again, and later panic in a goroutine of its own.
func CheckManifest(files vfs.FS, directory string) error {
	names, err := files.List(directory)
	if err != nil || !slices.ContainsFunc(names, pebblefs.IsTableName) {
		return err
	}
	description, err := pebble.Peek(directory, files)
	if err != nil || !description.Exists {
		return cmp.Or(err, errors.New("the index has tables but no MANIFEST"))
	}
	file, err := files.Open(description.ManifestFilename)
	if err != nil {
		return err
	}
	defer file.Close()
	records := pebblerecord.NewReader(file, 0)
	for range 2 {
		contents, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, contents)
		}
		if err != nil {
			return fmt.Errorf("read %s: %w", description.ManifestFilename, err)
		}
	}
	return nil
}

// LoadCommitNumber fails if the index has lost commits other than its last ones. Pebble opens such a database without an
// error after damage to its MANIFEST.
func (i *Index) LoadCommitNumber() error {
	var numbers []uint64
	if err := i.visitTable(commitTable, nil, func(key, _ []byte) (bool, error) {
		numbers = append(numbers, binary.BigEndian.Uint64(key))
		return true, nil
	}); err != nil || len(numbers) == 0 {
		return err
	}
	if len(numbers) != 2 || numbers[0] != 0 {
		return fmt.Errorf("the commit numbers %d show a gap", numbers)
	}
	i.commitNumber = numbers[1]
	return nil
}

// HasCommitNumbers is false for an index of an earlier release, which has no stamps either. It needs LoadCommitNumber.
func (i *Index) HasCommitNumbers() bool { return i.commitNumber > 0 }

// checkRead returns err, after it has invalidated an index that is at fault.
func (i *Index) checkRead(err error) error {
	if err == nil {
		return nil
	}
	if pebble.IsCorruptionError(err) || errors.Is(err, errcode.ErrInvalid) || i.options.IsDamage(err) {
		i.invalidate(err)
	}
	return errcode.New(errcode.Unavailable, "read the share index: %w", err)
}

// FindEntry returns the entry of a share, and whether there is one.
func (i *Index) FindEntry(id segment.ID) (entry Entry, found bool, err error) {
	// Get ignores the filters of the last level, so each lookup of an absent share would read a block of it.
	iterator, err := i.database.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return entry, false, i.checkRead(err)
	}
	if found = iterator.SeekPrefixGE(makeShareKey(id)); found {
		err = entry.decode(iterator.Value())
	}
	err = errors.Join(err, iterator.Close())
	return entry, found && err == nil, i.checkRead(err)
}

// visitTable calls visit, until it returns false, for the keys of a table from table+start on, without the table's byte.
func (i *Index) visitTable(table byte, start []byte, visit func(key, value []byte) (bool, error)) error {
	if i == nil {
		return nil
	}
	iterator, err := i.database.NewIter(&pebble.IterOptions{LowerBound: append([]byte{table}, start...), UpperBound: []byte{table + 1}})
	if err != nil {
		return err
	}
	for proceeds := iterator.First(); proceeds; proceeds = proceeds && err == nil && iterator.Next() {
		proceeds, err = visit(iterator.Key()[1:], iterator.Value())
	}
	return i.checkRead(errors.Join(err, iterator.Close()))
}

// VisitEntries calls visit, until it returns false, for the entries whose IDs are start or above. A nil index has none.
func (i *Index) VisitEntries(start []byte, visit func(segment.ID, *Entry) bool) error {
	return i.visitTable(shareTable, start, func(key, value []byte) (bool, error) {
		var entry Entry
		err := entry.decode(value)
		return err == nil && visit(segment.ID(key), &entry), err
	})
}

// VisitFiles calls visit, until it returns false, for the files whose numbers are start or above. A nil index has none.
func (i *Index) VisitFiles(start uint64, visit func(fileNumber uint64, id segment.ID) bool) error {
	return i.visitTable(fileTable, appendNumbers(nil, start), func(key, value []byte) (bool, error) {
		return visit(binary.BigEndian.Uint64(key), segment.ID(value)), nil
	})
}

// VisitLogs calls visit for each sealed log.
func (i *Index) VisitLogs(visit func(number uint64, log *Log)) error {
	return i.visitTable(logTable, nil, func(key, value []byte) (bool, error) {
		var log Log
		err := codec.Unmarshal(value, &log)
		visit(binary.BigEndian.Uint64(key), &log)
		return true, err
	})
}

// ReadLogStates returns, by log number, the stamps and the logs whose erasure may be unfinished.
func (i *Index) ReadLogStates() (stamps map[uint64]int64, isBeingErased map[uint64]bool, err error) {
	stamps, isBeingErased = map[uint64]int64{}, map[uint64]bool{}
	return stamps, isBeingErased, errors.Join(i.visitTable(stampTable, nil, func(key, value []byte) (bool, error) {
		stamps[binary.BigEndian.Uint64(key)] = int64(binary.BigEndian.Uint64(value))
		return true, nil
	}), i.visitTable(erasureTable, nil, func(key, _ []byte) (bool, error) {
		isBeingErased[binary.BigEndian.Uint64(key)] = true
		return true, nil
	}))
}
