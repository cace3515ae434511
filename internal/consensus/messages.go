package consensus

import (
	"context"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tinmoor/coset/internal/consensus/gate"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/raftadapter"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/transport"
)

// methodRaft carries one Raft message. The header is the output of raftadapter.EncodeMessage.
const methodRaft transport.Method = 0x300

var (
	probeEndpoint    = transport.Endpoint[probeRequest, gate.MemberState]{Method: 0x301, Priority: transport.Interactive}
	joinEndpoint     = transport.Endpoint[joinRequest, joinResponse]{Method: 0x302, Priority: transport.Interactive}
	pollEndpoint     = transport.Endpoint[struct{}, peerReport]{Method: 0x304, Priority: transport.Interactive}
	signEndpoint     = transport.Endpoint[uint64, signResponse]{Method: 0x309, Priority: transport.Interactive}
	snapshotEndpoint = transport.Endpoint[snapshotRequest, storage.SnapshotProgress]{Method: 0x303, Priority: transport.Bulk}
)

// sendMessages never blocks. Raft tolerates the loss of any message.
func (n *node) sendMessages(messages []*raftpb.Message) {
	for _, message := range messages {
		request := transport.Message{Method: methodRaft, Priority: transport.Interactive, Header: raftadapter.EncodeMessage(n.identity.ClusterID, message)}
		err := n.options.Client.Send(quorum.MemberID(message.GetTo()).GetServer(), request)
		if err != nil && message.GetType() == raftpb.MsgApp {
			_ = n.withLock(func() error { n.raw.ReportUnreachable(message.GetTo()); return nil })
		}
	}
}

func (h *Host) handleRaftMessage(_ context.Context, request *transport.Request) (transport.Response, error) {
	n, err := h.getNode()
	if err != nil {
		return transport.Response{}, nil // The leader notices the silence and probes this server.
	}
	clusterID, message, err := raftadapter.DecodeMessage(request.Header)
	if err != nil {
		return transport.Response{}, err
	}
	return transport.Response{}, n.withLock(func() error {
		if n.checkSenderLocked(request.Peer, clusterID, message) == nil && n.admitMessageLocked(message) && !n.repeatsProbeLocked(message) {
			if n.isLeader && n.backgroundReads.HoldRequest(message) {
				return nil
			}
			_ = n.raw.Step(message) // Fails only for a response of a member that has since been removed.
			n.wakeReadyLoop.notify()
		}
		return nil
	})
}

// repeatsProbeLocked reports whether message would make the leader send a probe again within half a tick. Raft answers
// each heartbeat response of a follower whose log position it does not know with up to 512 KiB of entries. When a
// partition heals, the responses to all delayed heartbeats arrive at once, and those probes would stall commits for seconds.
func (n *node) repeatsProbeLocked(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgHeartbeatResp || !n.isLeader || message.GetTerm() != n.term {
		return false
	}
	sender := quorum.MemberID(message.GetFrom())
	if n.contacts.AdmitsProbe(sender, n.options.TickInterval/2) {
		return false
	}
	progress, isMember := n.getProgressLocked(sender)
	return isMember && progress.State == tracker.StateProbe
}

// checkSenderLocked verifies that message is for this member and from a member whose certificate peer holds.
func (n *node) checkSenderLocked(peer *identity.Peer, clusterID uint64, message *raftpb.Message) error {
	sender := quorum.MemberID(message.GetFrom())
	if !peer.IsServer() || peer.GetMachine() != sender.GetServer() {
		return errcode.New(errcode.Permission, "the certificate of %s does not match catalog member %s", peer.Name, sender)
	}
	if clusterID != n.identity.ClusterID || message.GetTo() != uint64(n.identity.Member) {
		return errcode.New(errcode.Unavailable, "%s does not run catalog member %s", n.options.Self, quorum.MemberID(message.GetTo()))
	}
	if !n.knownMembership.HasMember(sender) {
		// If the sender has joined since, runMonitor learns that from the known members.
		return errcode.New(errcode.Unavailable, "%s does not know catalog member %s", n.options.Self, sender)
	}
	n.contacts.RecordMessage(message, n.getElectionTimeout())
	n.consumeTimestampLocked(message)
	return nil
}
