package pending

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

func TestProposalsEndWithTheirResultOrWithTheLeadership(t *testing.T) {
	table := NewProposals()
	addProposal := func() *Proposal {
		added, err := table.AddProposal(make([]byte, MaxProposalBytes/3), nil)
		require.NoError(t, err)
		return added
	}
	applied, replicating := addProposal(), addProposal()
	appliedID, _, _ := DecodeProposal(table.Queued[0])
	table.Queued = nil
	queued := addProposal()
	_, err := table.AddProposal(make([]byte, ProposalIDSize), nil)
	require.ErrorIs(t, err, errcode.ErrOverloaded)

	table.CompleteProposals([]Result{{appliedID, "result"}, {appliedID - 1, "another member's"}})
	table.AbandonProposals(topology.ServerID{}, errcode.ErrNotLeader)
	require.Equal(t, "result", applied.Result)
	require.NoError(t, applied.Err)
	require.ErrorIs(t, replicating.Err, errcode.ErrOutcomeUnknown)
	require.ErrorIs(t, queued.Err, errcode.ErrNotLeader)
	require.Zero(t, table.byteCount)
}

func TestReadNeverJoinsARequestThatWasSent(t *testing.T) {
	var requests [][]byte
	table := NewReads(topology.ServerID{}, func(request []byte) { requests = append(requests, request) }, make(chan struct{}, 1))
	var batches []*ReadBatch
	for range maxReadBatchCount + 1 {
		require.False(t, slices.Contains(batches, table.JoinBatch()))
		batches = append(batches, table.JoinBatch())
		table.FlushBatch()
	}
	require.Len(t, requests, maxReadBatchCount)
	require.Same(t, batches[maxReadBatchCount], table.JoinBatch())

	table.CompleteBatches([]raft.ReadState{{Index: 7, RequestCtx: requests[0]}})
	require.EqualValues(t, 7, batches[0].Index)
	for range readTimeoutTickCount {
		table.AdvanceTick()
	}
	require.Len(t, requests, maxReadBatchCount+readTimeoutTickCount/readRetryTickCount-1)
	require.ErrorIs(t, batches[1].Err, errcode.ErrUnavailable)
}
