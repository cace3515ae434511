package raftadapter_test

import (
	"bytes"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/consensus/raftadapter"
)

const electionTickCount = 10

// testCluster holds three members in memory. Member 1 leads.
type testCluster struct {
	test     *testing.T
	nodes    map[uint64]*raft.RawNode
	storages map[uint64]*raft.MemoryStorage
	reads    []raft.ReadState
	log      bytes.Buffer
}

func newTestCluster(t *testing.T) *testCluster {
	c := &testCluster{test: t, nodes: map[uint64]*raft.RawNode{}, storages: map[uint64]*raft.MemoryStorage{}}
	for id := uint64(1); id <= 3; id++ {
		c.storages[id] = raft.NewMemoryStorage()
		require.NoError(t, c.storages[id].ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
			Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}},
		}}))
		node, err := raft.NewRawNode(&raft.Config{
			ID: id, ElectionTick: electionTickCount, HeartbeatTick: 1, Storage: c.storages[id], MaxSizePerMsg: math.MaxUint64, MaxInflightMsgs: 16,
			CheckQuorum: true, PreVote: true, DisableProposalForwarding: true, Logger: raftadapter.NewLogger(slog.New(slog.NewTextHandler(&c.log, nil))),
		})
		require.NoError(t, err)
		c.nodes[id] = node
	}
	require.NoError(t, c.nodes[1].Campaign())
	c.deliverMessages(nil)
	require.Equal(t, raft.StateLeader, c.nodes[1].BasicStatus().RaftState)
	return c
}

// takeMessages stores the output of the member id, and returns its messages.
func (c *testCluster) takeMessages(id uint64) (messages []*raftpb.Message) {
	for node := c.nodes[id]; node.HasReady(); {
		ready := node.Ready()
		require.NoError(c.test, c.storages[id].Append(ready.Entries))
		messages, c.reads = append(messages, ready.Messages...), append(c.reads, ready.ReadStates...)
		node.Advance(ready)
	}
	return messages
}

// deliverMessages passes each message to edit, unless that is nil, and then to its receiver, until none is left.
func (c *testCluster) deliverMessages(edit func(*raftpb.Message)) {
	for isIdle := false; !isIdle; {
		isIdle = true
		for id := uint64(1); id <= 3; id++ {
			for _, message := range c.takeMessages(id) {
				if isIdle = false; edit != nil {
					edit(message)
				}
				_, decoded, err := raftadapter.DecodeMessage(raftadapter.EncodeMessage(1, message))
				require.NoError(c.test, err)
				require.NoError(c.test, c.nodes[message.GetTo()].Step(decoded))
			}
		}
	}
}

func TestAdoptTermDeposesALeaderWithoutAVote(t *testing.T) {
	c := newTestCluster(t)
	term := c.nodes[1].BasicStatus().GetTerm()
	require.False(t, raftadapter.AdoptTerm(c.nodes[1], term))
	require.Equal(t, raft.StateLeader, c.nodes[1].BasicStatus().RaftState)
	require.True(t, raftadapter.AdoptTerm(c.nodes[1], term+5))
	status := c.nodes[1].BasicStatus()
	require.Equal(t, []any{raft.StateFollower, term + 5, raft.None, raft.None}, []any{status.RaftState, status.GetTerm(), status.Lead, status.GetVote()})
	require.Equal(t, term+5, c.nodes[1].Ready().GetTerm(), "the term must become durable")
}

func TestQueueHeartbeatsAdvancesNoTimer(t *testing.T) {
	c := newTestCluster(t)
	for range 10 * electionTickCount {
		raftadapter.QueueHeartbeats(c.nodes[1])
		messages := c.takeMessages(1)
		require.Len(t, messages, 2)
		require.Equal(t, raftpb.MsgHeartbeat, messages[0].GetType())
	}
	require.Equal(t, raft.StateLeader, c.nodes[1].BasicStatus().RaftState)
}

func TestLastHeartbeatConfirmsAllReads(t *testing.T) {
	c := newTestCluster(t)
	const readCount = 3
	for index := range byte(readCount) {
		c.nodes[1].ReadIndex([]byte{index})
	}
	heartbeats := raftadapter.DropEarlierHeartbeats(c.takeMessages(1))
	require.Len(t, heartbeats, 2)
	require.Empty(t, c.reads)
	require.NoError(t, c.nodes[heartbeats[0].GetTo()].Step(heartbeats[0]))
	c.deliverMessages(nil)
	require.Len(t, c.reads, readCount)
}

func TestProposeBatchSendsOneMessagePerFollower(t *testing.T) {
	c := newTestCluster(t)
	require.ErrorIs(t, raftadapter.ProposeBatch(c.nodes[2], 2, []*raftpb.Entry{{Data: []byte("a")}}), raft.ErrProposalDropped)
	require.NoError(t, raftadapter.ProposeBatch(c.nodes[1], 1, []*raftpb.Entry{{Data: []byte("a")}, {Data: []byte("b")}}))
	messages := c.takeMessages(1)
	require.Len(t, messages, 2)
	require.Len(t, messages[0].GetEntries(), 2)
}

func TestRaftNeitherSetsNorReadsTheFieldOfVoteTokens(t *testing.T) {
	c, tokenCounts := newTestCluster(t), map[raftpb.MessageType]int{}
	for id := range c.nodes {
		raftadapter.AdoptTerm(c.nodes[id], 9)
	}
	require.NoError(t, c.nodes[2].Campaign())
	c.deliverMessages(func(message *raftpb.Message) {
		if messageType := message.GetType(); messageType == raftpb.MsgPreVoteResp || messageType == raftpb.MsgVote {
			require.Zero(t, raftadapter.GetVoteToken(message))
			require.False(t, raftadapter.IsHandoverVote(message))
			raftadapter.SetVoteToken(message, math.MaxUint64)
			tokenCounts[messageType]++
		}
	})
	require.Equal(t, map[raftpb.MessageType]int{raftpb.MsgPreVoteResp: 2, raftpb.MsgVote: 2}, tokenCounts)
	require.Equal(t, raft.StateLeader, c.nodes[2].BasicStatus().RaftState)
}

func TestVoteRequestsOfAHandoverAreMarked(t *testing.T) {
	c, markedCount := newTestCluster(t), 0
	c.nodes[1].TransferLeader(2)
	c.deliverMessages(func(message *raftpb.Message) {
		if message.GetType() == raftpb.MsgVote && raftadapter.IsHandoverVote(message) {
			markedCount++
		}
	})
	require.Equal(t, 2, markedCount)
}

func TestTimedHeartbeatIsEchoedAndConfirmsNoRead(t *testing.T) {
	c := newTestCluster(t)
	before := c.nodes[2].BasicStatus()
	require.NoError(t, c.nodes[2].Step(raftadapter.NewTimedHeartbeat(1, 2, before.GetTerm(), time.Hour)))
	require.Equal(t, before.GetCommit(), c.nodes[2].BasicStatus().GetCommit())
	response := c.takeMessages(2)[0]
	c.nodes[1].ReadIndex([]byte("read"))
	timestamp, isFound := raftadapter.TakeTimestamp(response)
	require.True(t, isFound)
	require.Equal(t, time.Hour, timestamp)
	require.NoError(t, c.nodes[1].Step(response))
	heartbeat := c.takeMessages(1)[0]
	require.Empty(t, c.reads)

	require.NoError(t, c.nodes[heartbeat.GetTo()].Step(heartbeat))
	c.deliverMessages(func(message *raftpb.Message) {
		_, isFound := raftadapter.TakeTimestamp(message)
		require.False(t, isFound, "Raft's own context looks like a timestamp")
	})
	require.Len(t, c.reads, 1)
}

func TestHeartbeatBeyondTheLogPanicsUnlessItsCommitIndexIsDropped(t *testing.T) {
	c := newTestCluster(t)
	heartbeat := raftadapter.NewTimedHeartbeat(1, 2, c.nodes[2].BasicStatus().GetTerm(), 0)
	heartbeat.Commit = new(uint64(100))
	require.Panics(t, func() { _ = c.nodes[2].Step(heartbeat) })
	raftadapter.DropCommitIndex(heartbeat)
	require.NoError(t, c.nodes[2].Step(heartbeat))
}

// The restart gate drops pre-votes to keep a member from campaigning.
func TestMemberWhosePreVotesAreDroppedKeepsItsTerm(t *testing.T) {
	c := newTestCluster(t)
	term := c.nodes[2].BasicStatus().GetTerm()
	for range 10 * electionTickCount {
		c.nodes[2].Tick()
		for _, message := range c.takeMessages(2) {
			require.Equal(t, raftpb.MsgPreVote, message.GetType())
		}
	}
	require.Equal(t, term, c.nodes[2].BasicStatus().GetTerm())
}

// A member that has lost acknowledged entries must therefore rejoin under a new ID.
func TestLeaderNeverLowersAMatchIndex(t *testing.T) {
	c := newTestCluster(t)
	before := c.nodes[1].Status()
	require.NoError(t, c.nodes[1].Step(&raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(before.GetTerm()),
		Index: new(before.Progress[2].Match), Reject: new(true), RejectHint: new(uint64(1)),
	}))
	require.Equal(t, before.Progress[2].Match, c.nodes[1].Status().Progress[2].Match)
}

func TestWarningsReachTheLogAtTheirLevel(t *testing.T) {
	c := newTestCluster(t)
	require.Empty(t, c.log.String())
	for range 2 * electionTickCount {
		c.nodes[1].Tick()
	}
	require.Regexp(t, `level=WARN .*stepped down to follower since quorum is not active`, c.log.String())
	require.NoError(t, c.nodes[2].Step(&raftpb.Message{Type: raftpb.MsgReadIndexResp.Enum(), From: new(uint64(1)), To: new(uint64(2))}))
	require.Regexp(t, `level=ERROR .*invalid format of MsgReadIndexResp`, c.log.String())
}
