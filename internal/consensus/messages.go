package consensus

import (
	"context"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/transport"
)

// methodRaft carries one Raft message. The header is the cluster ID (8 bytes, big-endian) and the raftpb.Message.
const methodRaft transport.Method = 0x300

var (
	probeEndpoint    = transport.Endpoint[probeRequest, probeResponse]{Method: 0x301, Priority: transport.Interactive}
	joinEndpoint     = transport.Endpoint[joinRequest, joinResponse]{Method: 0x302, Priority: transport.Interactive}
	pollEndpoint     = transport.Endpoint[struct{}, peerReport]{Method: 0x304, Priority: transport.Interactive}
	surveyEndpoint   = transport.Endpoint[struct{}, surveyResponse]{Method: 0x305, Priority: transport.Interactive}
	fenceEndpoint    = transport.Endpoint[recoveryRequest, surveyResponse]{Method: 0x306, Priority: transport.Interactive}
	rebuildEndpoint  = transport.Endpoint[recoveryRequest, struct{}]{Method: 0x307, Priority: transport.Interactive}
	signEndpoint     = transport.Endpoint[uint64, signResponse]{Method: 0x309, Priority: transport.Interactive}
	snapshotEndpoint = transport.Endpoint[snapshotRequest, struct{}]{Method: 0x303, Priority: transport.Bulk}
)

// peerMessageTypes are the types that members send to each other through methodRaft.
var peerMessageTypes = []raftpb.MessageType{
	raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp,
	raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp,
	raftpb.MsgReadIndex, raftpb.MsgReadIndexResp, raftpb.MsgTimeoutNow,
}

func encodeMessage(clusterID uint64, message *raftpb.Message) []byte {
	header := binary.BigEndian.AppendUint64(make([]byte, 0, 8+proto.Size(message)), clusterID)
	header, err := proto.MarshalOptions{}.MarshalAppend(header, message)
	if err != nil {
		panic(err)
	}
	return header
}

// decodeMessage refuses what the Raft library would answer with a panic regardless of its state.
func decodeMessage(header []byte) (clusterID uint64, message *raftpb.Message, err error) {
	message = new(raftpb.Message)
	if len(header) < 8 || proto.Unmarshal(header[8:], message) != nil {
		return 0, nil, errcode.New(errcode.Invalid, "Raft message of %d bytes is malformed", len(header))
	}
	isValid := slices.Contains(peerMessageTypes, message.GetType()) && message.GetFrom() != message.GetTo()
	switch message.GetType() {
	case raftpb.MsgReadIndex:
		isValid = isValid && len(message.GetEntries()) == 1 && message.GetTerm() == 0
	case raftpb.MsgHeartbeatResp:
		isValid = isValid && (len(message.GetContext()) == 0 || len(message.GetContext()) == 8)
	case raftpb.MsgApp:
		for offset, entry := range message.GetEntries() {
			isValid = isValid && entry.GetIndex() == message.GetIndex()+1+uint64(offset)
		}
	}
	if !isValid || message.GetTerm() == 0 && message.GetType() != raftpb.MsgReadIndex {
		return 0, nil, errcode.New(errcode.Invalid, "Raft message of type %s is not valid between members", message.GetType())
	}
	return binary.BigEndian.Uint64(header), message, nil
}

// sendMessages never blocks. Raft tolerates the loss of any message.
func (n *node) sendMessages(messages []*raftpb.Message) {
	for _, message := range messages {
		request := transport.Message{Method: methodRaft, Priority: transport.Interactive, Header: encodeMessage(n.identity.ClusterID, message)}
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
	clusterID, message, err := decodeMessage(request.Header)
	if err != nil {
		return transport.Response{}, err
	}
	return transport.Response{}, n.withLock(func() error {
		if n.checkSenderLocked(request.Peer, clusterID, message) == nil && n.admitMessageLocked(message) && !n.repeatsProbeLocked(message) {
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
	if n.contacts.admitsProbe(sender, n.options.TickInterval/2) {
		return false
	}
	progress, isMember := n.getProgressLocked(sender)
	return isMember && progress.State == tracker.StateProbe
}

// checkSenderLocked verifies that message is for this member and from a member whose certificate peer holds.
func (n *node) checkSenderLocked(peer *identity.Peer, clusterID uint64, message *raftpb.Message) error {
	sender := quorum.MemberID(message.GetFrom())
	if !peer.IsServer() || peer.Server != sender.GetServer() {
		return errcode.New(errcode.Permission, "the certificate of %s does not match catalog member %s", peer.Name, sender)
	}
	if clusterID != n.identity.ClusterID || message.GetTo() != uint64(n.identity.Member) {
		return errcode.New(errcode.Unavailable, "%s does not run catalog member %s", n.options.Self, quorum.MemberID(message.GetTo()))
	}
	if !n.knownMembership.HasMember(sender) {
		// If the sender has joined since, runMonitor learns that from the known members.
		return errcode.New(errcode.Unavailable, "%s does not know catalog member %s", n.options.Self, sender)
	}
	n.contacts.recordMessage(message, n.getElectionTimeout())
	n.consumeTimestampLocked(message)
	return nil
}
