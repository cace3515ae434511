package raftadapter

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func FuzzDecodeMessage(f *testing.F) {
	f.Add(EncodeMessage(1, &raftpb.Message{Type: raftpb.MsgApp.Enum(), From: new(uint64(1)), Term: new(uint64(1)),
		Entries: []*raftpb.Entry{{Index: new(uint64(1))}}}))
	f.Fuzz(func(t *testing.T, header []byte) {
		if _, message, err := DecodeMessage(header); err == nil {
			require.Contains(t, peerMessageTypes, message.GetType())
		}
	})
}
