package storage

import (
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/consensus/quorum"
)

// WriteEntries makes hardState and runs durable with one fsync. Each run is not empty, and replaces the log from its
// first index on. The caller must be the only one that changes Last, and must then call RecordAppend for each run.
func (s *Log) WriteEntries(runs [][]*raftpb.Entry, hardState HardState) error {
	batch, lastIndex := s.database.NewBatch(), s.Last.Index
	for _, entries := range runs {
		if first := entries[0].GetIndex(); first <= lastIndex {
			if err := batch.DeleteRange(makeLogKey(first), makeLogKey(lastIndex+1), nil); err != nil {
				return err
			}
		}
		for _, entry := range entries {
			value, err := proto.Marshal(entry)
			if err != nil {
				return err
			}
			if err := batch.Set(makeLogKey(entry.GetIndex()), value, nil); err != nil {
				return err
			}
			lastIndex = entry.GetIndex()
		}
	}
	return commitBatch(batch, pebble.Sync, batch.Set(hardStateKey, codec.Marshal(hardState), nil))
}

// CommitApplied commits and closes batch, which holds the effects of the last entryCount entries up to applied.
// It needs no fsync: the entries precede it in the same write-ahead log.
func CommitApplied(batch *pebble.Batch, applied Applied, entryCount int) error {
	return commitBatch(batch, pebble.NoSync,
		batch.Set(appliedKey, codec.Marshal(applied), nil), batch.Merge(entryCountKey, encodeCounter(uint64(entryCount)), nil))
}

// DeleteEntries deletes the log up to position, inclusive.
func DeleteEntries(database *pebble.DB, position quorum.LogPosition) error {
	batch := database.NewBatch()
	return commitBatch(batch, pebble.NoSync,
		batch.DeleteRange(makeLogKey(0), makeLogKey(position.Index+1), nil), batch.Set(truncatedKey, codec.Marshal(position), nil))
}

// CommitWithoutLog durably commits and closes batch, deletes the whole log, and replaces the records by state.
func CommitWithoutLog(batch *pebble.Batch, state State) error {
	errs := []error{
		batch.DeleteRange(makeLogKey(0), makeLogKey(math.MaxUint64), nil),
		batch.Set(entryCountKey, encodeCounter(state.Applied.Position.Index), nil),
	}
	for _, item := range state.listRecords() {
		errs = append(errs, batch.Set(item.key, codec.Marshal(item.record), nil))
	}
	return commitBatch(batch, pebble.Sync, errs...)
}

// commitBatch commits and closes batch unless one of the writes to it has failed.
func commitBatch(batch *pebble.Batch, options *pebble.WriteOptions, writeErrors ...error) error {
	if err := errors.Join(writeErrors...); err != nil {
		return err
	}
	return errors.Join(batch.Commit(options), batch.Close())
}
