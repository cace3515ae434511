// Package storage holds the durable state of one Raft member in Pebble: its records, its log, and the chunks that
// snapshots and backups carry. It starts no goroutine of its own.
package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/errcode"
)

// FormatVersion covers the records below, the log entries and the backup stream.
const FormatVersion = 1

// The database holds Raft's records under the prefix 0x00 and the state machine's keys after them:
//
//	00 'a'               Applied
//	00 'h'               HardState
//	00 'i'               Identity; a database without it holds no state
//	00 'l' index(8, BE)  raftpb.Entry
//	00 't'               quorum.LogPosition of the last truncated entry
//	00 'z'               number of applied entries; see CheckContinuity
var (
	appliedKey    = []byte{0, 'a'}
	hardStateKey  = []byte{0, 'h'}
	identityKey   = []byte{0, 'i'}
	truncatedKey  = []byte{0, 't'}
	entryCountKey = []byte{0, 'z'}
	stateStartKey = []byte{0x01}
	stateEndKey   = []byte{0xff}
)

func makeLogKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 10), 0, 'l'), index)
}

// Identity names the member that owns the database.
type Identity struct {
	FormatVersion int
	ClusterID     uint64
	Member        quorum.MemberID
}

// HardState is Raft's persistent state.
type HardState struct {
	Term, Vote, Commit uint64
}

// Applied describes the log up to the last applied entry.
type Applied struct {
	Position   quorum.LogPosition
	Membership quorum.Membership
	// HistoryID is drawn by a recovery that may have lost commits, and is zero before the first.
	HistoryID uint64 `cbor:",omitempty"`
	// CatalogID is that of the last recovery's lineage. Before the first, Identity.ClusterID serves as that.
	CatalogID uint64 `cbor:",omitempty"`
}

// GetEntryPosition returns the term and index of entry.
func GetEntryPosition(entry *raftpb.Entry) quorum.LogPosition {
	return quorum.LogPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

// State is the set of Raft records of one member.
type State struct {
	Applied   Applied
	HardState HardState
	Identity  Identity
	Truncated quorum.LogPosition
}

type keyedRecord struct {
	key    []byte
	record any
}

// listRecords returns pointers to the records, in key order.
func (s *State) listRecords() []keyedRecord {
	return []keyedRecord{{appliedKey, &s.Applied}, {hardStateKey, &s.HardState}, {identityKey, &s.Identity}, {truncatedKey, &s.Truncated}}
}

// ReadState returns the zero state if the database has no identity record.
func ReadState(reader pebble.Reader) (state State, err error) {
	if err := readRecord(reader, identityKey, &state.Identity); errors.Is(err, pebble.ErrNotFound) {
		return state, nil
	} else if err != nil {
		return state, err
	}
	if version := state.Identity.FormatVersion; version != FormatVersion {
		return state, errcode.New(errcode.Config, "catalog database has format version %d, but this program reads version %d", version,
			FormatVersion)
	}
	for _, item := range state.listRecords() {
		if err := readRecord(reader, item.key, item.record); err != nil {
			return state, err
		}
	}
	// The commit index is written only together with entries, so it can be behind the applied index.
	state.HardState.Commit = max(state.HardState.Commit, state.Applied.Position.Index)
	return state, nil
}

// ReadApplied returns the applied record of a database that holds state.
func ReadApplied(reader pebble.Reader) (applied Applied, err error) {
	err = readRecord(reader, appliedKey, &applied)
	return applied, err
}

func readRecord(reader pebble.Reader, key []byte, record any) error {
	value, closer, err := reader.Get(key)
	if err != nil {
		return fmt.Errorf("read Raft record %q: %w", key, err)
	}
	defer closer.Close()
	return codec.Unmarshal(value, record)
}

// MakeSnapshot returns the metadata of a snapshot of the applied state.
func (a Applied) MakeSnapshot() *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index:     new(a.Position.Index),
		Term:      new(a.Position.Term),
		ConfState: makeConfState(a.Membership),
	}}
}

// makeConfState converts a membership. Every joint configuration of this package is left automatically.
func makeConfState(membership quorum.Membership) *raftpb.ConfState {
	return &raftpb.ConfState{
		Voters:         convertIDs[uint64](membership.Voters),
		VotersOutgoing: convertIDs[uint64](membership.OutgoingVoters),
		Learners:       convertIDs[uint64](membership.Learners),
		AutoLeave:      new(membership.IsJoint()),
	}
}

// MakeMembership converts the configuration that the entry at index made.
func MakeMembership(index uint64, state *raftpb.ConfState) quorum.Membership {
	return quorum.Membership{
		Index:          index,
		Voters:         convertIDs[quorum.MemberID](state.GetVoters()),
		OutgoingVoters: convertIDs[quorum.MemberID](state.GetVotersOutgoing()),
		Learners:       convertIDs[quorum.MemberID](state.GetLearners()),
	}
}

// convertIDs returns a sorted copy of ids with another element type.
func convertIDs[To, From ~uint64](ids []From) []To {
	var converted []To
	for _, id := range ids {
		converted = append(converted, To(id))
	}
	slices.Sort(converted)
	return converted
}
