package raftadapter

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tinmoor/coset/internal/errcode"
)

// peerMessageTypes are the types that members send to each other.
var peerMessageTypes = []raftpb.MessageType{
	raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp,
	raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp,
	raftpb.MsgReadIndex, raftpb.MsgReadIndexResp, raftpb.MsgTimeoutNow,
}

// EncodeMessage returns the cluster ID (8 bytes, big-endian) and message.
func EncodeMessage(clusterID uint64, message *raftpb.Message) []byte {
	header := binary.BigEndian.AppendUint64(make([]byte, 0, 8+proto.Size(message)), clusterID)
	header, err := proto.MarshalOptions{}.MarshalAppend(header, message)
	if err != nil {
		panic(err)
	}
	return header
}

// DecodeMessage refuses what the Raft library would answer with a panic regardless of its state.
func DecodeMessage(header []byte) (clusterID uint64, message *raftpb.Message, err error) {
	message = new(raftpb.Message)
	if len(header) < 8 || proto.Unmarshal(header[8:], message) != nil {
		return 0, nil, errcode.New(errcode.Invalid, "Raft message of %d bytes is malformed", len(header))
	}
	isValid := slices.Contains(peerMessageTypes, message.GetType()) && message.GetFrom() != message.GetTo()
	switch message.GetType() {
	case raftpb.MsgReadIndex:
		isValid = isValid && len(message.GetEntries()) == 1 && message.GetTerm() == 0
	case raftpb.MsgHeartbeatResp:
		isValid = isValid && (len(message.GetContext()) == 0 || len(message.GetContext()) == contextSize)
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
