package consensus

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

// logStore is Raft's view of the durable state. node.mutex guards it.
type logStore struct {
	storedState
	database *pebble.DB
	// last is the position of the last durable entry, or truncated if the log is empty.
	last quorum.LogPosition
	// tail holds the entries that end at last.
	tail      []*raftpb.Entry
	tailBytes int
}

func openLogStore(database *pebble.DB) (*logStore, error) {
	state, err := readStoredState(database)
	if err != nil {
		return nil, err
	}
	store := &logStore{storedState: state, database: database, last: state.truncated}
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: makeLogKey(state.truncated.Index + 1), UpperBound: makeLogKey(math.MaxUint64)})
	if err != nil {
		return nil, err
	}
	if iterator.Last() {
		var entry raftpb.Entry
		err = proto.Unmarshal(iterator.Value(), &entry)
		store.last = getEntryPosition(&entry)
	}
	if err := errors.Join(err, iterator.Close()); err != nil {
		return nil, err
	}
	if store.last.Index < state.hardState.Commit {
		return nil, fmt.Errorf("log ends at index %d, before commit index %d", store.last.Index, state.hardState.Commit)
	}
	return store, nil
}

// recordAppend records that entries are durable and have replaced the log from their first index on.
func (s *logStore) recordAppend(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if entries[0].GetIndex() != s.last.Index+1 {
		s.tail, s.tailBytes = nil, 0
	}
	s.last = getEntryPosition(entries[len(entries)-1])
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

// recordSnapshot records that the database now holds exactly state.
func (s *logStore) recordSnapshot(state storedState) {
	*s = logStore{storedState: state, database: s.database, last: state.truncated}
}

// InitialState implements raft.Storage.
func (s *logStore) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.hardState
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, makeConfState(s.applied.Membership), nil
}

// Entries implements raft.Storage.
func (s *logStore) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= s.truncated.Index {
		return nil, raft.ErrCompacted
	}
	if high > s.last.Index+1 {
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
	if tailStart := s.last.Index + 1 - uint64(len(s.tail)); low >= tailStart {
		for _, entry := range s.tail[low-tailStart : high-tailStart] {
			if !addEntry(entry) {
				break
			}
		}
	} else if err := s.scanEntries(low, high, addEntry); err != nil {
		// Raft cannot continue without its log. node.withLock turns the panic into a failure of the member.
		panic(logReadError{classifyDamage(err)})
	}
	return slices.Clip(entries), nil
}

type logReadError struct{ error }

// scanEntries reads the entries from low up to high, exclusive, from the database until visit returns false.
func (s *logStore) scanEntries(low, high uint64, visit func(*raftpb.Entry) bool) error {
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
func (s *logStore) Term(index uint64) (uint64, error) {
	switch index {
	case s.truncated.Index:
		return s.truncated.Term, nil
	case s.last.Index:
		return s.last.Term, nil
	}
	entries, err := s.Entries(index, index+1, 0)
	if err != nil {
		return 0, err
	}
	return entries[0].GetTerm(), nil
}

// FirstIndex implements raft.Storage.
func (s *logStore) FirstIndex() (uint64, error) { return s.truncated.Index + 1, nil }

// LastIndex implements raft.Storage.
func (s *logStore) LastIndex() (uint64, error) { return s.last.Index, nil }

// Snapshot implements raft.Storage. It returns metadata only; sendSnapshot streams the state.
func (s *logStore) Snapshot() (*raftpb.Snapshot, error) { return s.applied.makeSnapshot(), nil }
