package storage

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tinmoor/coset/internal/consensus/quorum"
)

// The tail cache serves the applier and the followers that keep up.
const (
	maxCachedEntryCount = 2048
	maxCachedEntryBytes = 8 << 20
)

// Log is Raft's view of the durable state. The caller must serialize its methods, except WriteEntries.
type Log struct {
	State
	database *pebble.DB
	// Last is the position of the last durable entry, or truncated if the log is empty.
	Last quorum.LogPosition
	// tail holds the entries that end at last.
	tail      []*raftpb.Entry
	tailBytes int
}

// OpenLog reads the records and the end of the log.
func OpenLog(database *pebble.DB) (*Log, error) {
	state, err := ReadState(database)
	if err != nil {
		return nil, err
	}
	store := &Log{State: state, database: database, Last: state.Truncated}
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: makeLogKey(state.Truncated.Index + 1),
		UpperBound: makeLogKey(math.MaxUint64)})
	if err != nil {
		return nil, err
	}
	if iterator.Last() {
		var entry raftpb.Entry
		err = proto.Unmarshal(iterator.Value(), &entry)
		store.Last = GetEntryPosition(&entry)
	}
	if err := errors.Join(err, iterator.Close()); err != nil {
		return nil, err
	}
	if store.Last.Index < state.HardState.Commit {
		return nil, fmt.Errorf("log ends at index %d, before commit index %d", store.Last.Index, state.HardState.Commit)
	}
	return store, nil
}

// RecordAppend records that entries are durable and have replaced the log from their first index on.
func (s *Log) RecordAppend(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if entries[0].GetIndex() != s.Last.Index+1 {
		s.tail, s.tailBytes = nil, 0
	}
	s.Last = GetEntryPosition(entries[len(entries)-1])
	s.tail = append(s.tail, entries...)
	for _, entry := range entries {
		s.tailBytes += len(entry.GetData())
	}
	for len(s.tail) > maxCachedEntryCount || s.tailBytes > maxCachedEntryBytes {
		s.tailBytes -= len(s.tail[0].GetData())
		s.tail[0] = nil
		s.tail = s.tail[1:]
	}
}

// RecordSnapshot records that the database now holds exactly state.
func (s *Log) RecordSnapshot(state State) {
	*s = Log{State: state, database: s.database, Last: state.Truncated}
}

// InitialState implements raft.Storage.
func (s *Log) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.HardState
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, makeConfState(s.Applied.Membership), nil
}

// Entries implements raft.Storage.
func (s *Log) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= s.Truncated.Index {
		return nil, raft.ErrCompacted
	}
	if high > s.Last.Index+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	var size uint64
	addEntry := func(entry *raftpb.Entry) bool {
		if size += uint64(proto.Size(entry)); size > maxSize && len(entries) > 0 {
			return false
		}
		entries = append(entries, entry)
		return true
	}
	if tailStart := s.Last.Index + 1 - uint64(len(s.tail)); low >= tailStart {
		for _, entry := range s.tail[low-tailStart : high-tailStart] {
			if !addEntry(entry) {
				break
			}
		}
	} else if err := s.ScanEntries(low, high, addEntry); err != nil {
		// Raft cannot continue without its log. The caller turns the panic into a failure of the member.
		panic(LogReadError{Cause: ClassifyDamage(err)})
	}
	return slices.Clip(entries), nil
}

// LogReadError is the value of the panic with which Entries reports an unreadable log.
type LogReadError struct{ Cause error }

// ScanEntries reads the entries from low up to high, exclusive, from the database until visit returns false.
func (s *Log) ScanEntries(low, high uint64, visit func(*raftpb.Entry) bool) error {
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: makeLogKey(low), UpperBound: makeLogKey(high)})
	if err != nil {
		return err
	}
	defer iterator.Close()
	for index, valid := low, iterator.First(); index < high; index, valid = index+1, iterator.Next() {
		entry := new(raftpb.Entry)
		if !valid || proto.Unmarshal(iterator.Value(), entry) != nil || entry.GetIndex() != index {
			return errors.Join(fmt.Errorf("log entry %d is unreadable", index), iterator.Error())
		}
		if !visit(entry) {
			break
		}
	}
	return nil
}

// Term implements raft.Storage.
func (s *Log) Term(index uint64) (uint64, error) {
	switch index {
	case s.Truncated.Index:
		return s.Truncated.Term, nil
	case s.Last.Index:
		return s.Last.Term, nil
	}
	entries, err := s.Entries(index, index+1, 0)
	if err != nil {
		return 0, err
	}
	return entries[0].GetTerm(), nil
}

// FirstIndex implements raft.Storage.
func (s *Log) FirstIndex() (uint64, error) { return s.Truncated.Index + 1, nil }

// LastIndex implements raft.Storage.
func (s *Log) LastIndex() (uint64, error) { return s.Last.Index, nil }

// Snapshot implements raft.Storage. It returns metadata only; the member streams the state.
func (s *Log) Snapshot() (*raftpb.Snapshot, error) { return s.Applied.MakeSnapshot(), nil }
