package consensus

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/raftadapter"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/transport"
)

func TestMessagesNeedTheCertificateOfAMember(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		const forgedTerm = 1 << 30
		target, other, outsider := c.getStatus(0), c.getStatus(1).Member, c.servers[10]
		labClient := c.network.NewClient(transport.ClientOptions{Credentials: c.identities.NewAdministratorCredentials()})
		sendHeartbeat := func(client *transport.Client, clusterID uint64, sender quorum.MemberID) {
			message := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(sender)), To: new(uint64(target.Member)),
				Term: new(uint64(forgedTerm))}
			_, err := client.Call(context.Background(), c.servers[0].id,
				transport.Message{Method: methodRaft, Header: raftadapter.EncodeMessage(clusterID, message)})
			require.NoError(t, err)
		}
		sendHeartbeat(outsider.client, target.ClusterID, other)
		sendHeartbeat(outsider.client, target.ClusterID, quorum.NewMemberID(outsider.id, 1))
		sendHeartbeat(labClient, target.ClusterID, other)
		sendHeartbeat(c.servers[1].client, target.ClusterID+1, other)
		c.write("key", "value")
		c.waitUntilHealthy()
		require.Less(t, c.getStatus(0).Term, uint64(forgedTerm))
		_, err := probeEndpoint.Call(context.Background(), labClient, c.servers[0].id, &probeRequest{})
		require.ErrorIs(t, err, errcode.ErrPermission)

		sendHeartbeat(c.servers[1].client, target.ClusterID, other)
		c.waitUntil("the member's own message is accepted", func() bool { return c.getStatus(0).Term >= forgedTerm })
	})
}

func TestGateFiltersMessages(t *testing.T) {
	newMessage := func(messageType raftpb.MessageType, logTerm, index, commit uint64) *raftpb.Message {
		return &raftpb.Message{Type: messageType.Enum(), Term: new(uint64(5)), LogTerm: &logTerm, Index: &index, Commit: &commit}
	}
	// The log ends with entry 10 of term 3, and the leader of term 5 has overwritten that entry.
	n := newNode(&Options{Logger: slog.New(slog.DiscardHandler), FS: vfs.NewMem(), Lineage: newCluster(t, "").newAdministratorTracker()}, nil, "")
	n.log = &storage.Log{Last: quorum.LogPosition{Term: 3, Index: 10}}
	n.term = 5
	require.False(t, n.admitMessageLocked(newMessage(raftpb.MsgHeartbeat, 0, 0, 0)), "the gate is still probing")
	n.gate.RequirePosition(quorum.LogPosition{Term: 4, Index: 12})
	vote := newMessage(raftpb.MsgVote, 4, 12, 0)
	require.False(t, n.admitMessageLocked(vote), "the candidate lacks the vote token")
	vote.RejectHint = new(n.tokens.Own)
	require.True(t, n.admitMessageLocked(vote))
	vote.Index = new(uint64(11))
	require.False(t, n.admitMessageLocked(vote))

	heartbeat := newMessage(raftpb.MsgHeartbeat, 0, 0, 10)
	require.True(t, n.admitMessageLocked(heartbeat))
	require.Zero(t, heartbeat.GetCommit(), "an unverified entry must not be committed")
	require.True(t, n.admitMessageLocked(newMessage(raftpb.MsgApp, 5, 11, 10)))
	require.False(t, n.admitMessageLocked(newMessage(raftpb.MsgApp, 5, 10, 10)))
	require.True(t, n.isRolledBackLocked())
	n.term = 6
	require.False(t, n.isRolledBackLocked(), "a new leader has no match index yet")
}

func TestDelayedHeartbeatResponsesCauseOneProbe(t *testing.T) {
	synctest.Test(t, checkDelayedHeartbeatResponses)
}

func checkDelayedHeartbeatResponses(t *testing.T) {
	const leader, replicating, probed = 1, 2, 3
	storage := raft.NewMemoryStorage()
	require.NoError(t, storage.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{leader, replicating, probed}},
	}}))
	n := newNode(&Options{Logger: slog.New(slog.DiscardHandler), FS: vfs.NewMem(), TickInterval: time.Hour}, nil, "")
	var err error
	n.raw, err = raft.NewRawNode(&raft.Config{
		ID: leader, ElectionTick: electionTickCount, HeartbeatTick: 1, Storage: storage, MaxInflightMsgs: 1, Logger: raftadapter.NewLogger(n.logger),
	})
	require.NoError(t, err)
	newResponse := func(messageType raftpb.MessageType, sender uint64) *raftpb.Message {
		return &raftpb.Message{Type: messageType.Enum(), From: &sender, Term: new(uint64(1)), Index: new(uint64(2))}
	}
	require.NoError(t, n.raw.Campaign())
	require.NoError(t, n.raw.Step(newResponse(raftpb.MsgVoteResp, replicating)))
	require.NoError(t, n.raw.Step(newResponse(raftpb.MsgVoteResp, probed)))
	require.NoError(t, n.raw.Step(newResponse(raftpb.MsgAppResp, replicating)))
	n.isLeader, n.term = true, 1

	for index := range 3 {
		require.Equal(t, index > 0, n.repeatsProbeLocked(newResponse(raftpb.MsgHeartbeatResp, probed)))
		require.False(t, n.repeatsProbeLocked(newResponse(raftpb.MsgHeartbeatResp, replicating)), "reads wait for these responses")
	}
	require.False(t, n.repeatsProbeLocked(newResponse(raftpb.MsgAppResp, probed)))
	time.Sleep(n.options.TickInterval)
	require.False(t, n.repeatsProbeLocked(newResponse(raftpb.MsgHeartbeatResp, probed)), "a lost probe must be sent again")
}
