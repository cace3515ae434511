package consensus

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

func TestShutDownWaitsForTheUsersOfTheDatabase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member, startTime := newLifetime(topology.ServerID{}), time.Now()
		go func() { _ = member.useDatabase(func() error { time.Sleep(time.Minute); return nil }) }()
		synctest.Wait()
		require.NoError(t, member.shutDown(errClosed, func() error { return nil }))
		require.Equal(t, time.Minute, time.Since(startTime))
		require.ErrorIs(t, member.useDatabase(func() error { return nil }), errcode.ErrUnavailable)
		require.ErrorIs(t, context.Cause(member.ctx), errClosed)
	})
}

func TestProposalsEndWithTheirResultOrWithTheLeadership(t *testing.T) {
	table := newProposalTable()
	addProposal := func() *proposal {
		added, err := table.addProposal(make([]byte, maxProposalBytes/3), nil)
		require.NoError(t, err)
		return added
	}
	applied, replicating := addProposal(), addProposal()
	appliedID, _, _ := decodeProposal(table.queued[0])
	table.queued = nil
	queued := addProposal()
	_, err := table.addProposal(make([]byte, proposalIDSize), nil)
	require.ErrorIs(t, err, errcode.ErrOverloaded)

	table.completeProposals([]proposalResult{{appliedID, "result"}, {appliedID - 1, "another member's"}})
	table.abandonProposals(topology.ServerID{}, errcode.ErrNotLeader)
	require.Equal(t, "result", applied.result)
	require.NoError(t, applied.err)
	require.ErrorIs(t, replicating.err, errcode.ErrOutcomeUnknown)
	require.ErrorIs(t, queued.err, errcode.ErrNotLeader)
	require.Zero(t, table.byteCount)
}

func TestReadNeverJoinsARequestThatWasSent(t *testing.T) {
	var requests [][]byte
	table := newReadTable(topology.ServerID{}, func(request []byte) { requests = append(requests, request) }, make(signal, 1))
	var batches []*readBatch
	for range maxReadBatchCount + 1 {
		require.False(t, slices.Contains(batches, table.joinBatch()))
		batches = append(batches, table.joinBatch())
		table.flushBatch()
	}
	require.Len(t, requests, maxReadBatchCount)
	require.Same(t, batches[maxReadBatchCount], table.joinBatch())

	table.completeBatches([]raft.ReadState{{Index: 7, RequestCtx: requests[0]}})
	require.EqualValues(t, 7, batches[0].index)
	for range readTimeoutTickCount {
		table.advanceTick()
	}
	require.Len(t, requests, maxReadBatchCount+readTimeoutTickCount/readRetryTickCount-1)
	require.ErrorIs(t, batches[1].err, errcode.ErrUnavailable)
}

func TestRestartVoidsTheVoteTokenOfACandidate(t *testing.T) {
	const voterID = 2
	voter, candidate, restarted := newVoteTokens(), newVoteTokens(), topology.ServerID{Slot: 3}
	requestVote := func() *raftpb.Message {
		candidate.recordPreVoteResponse(voter.addToken(&raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), From: new(uint64(voterID))}))
		return candidate.addToken(&raftpb.Message{Type: raftpb.MsgVote.Enum(), To: new(uint64(voterID))})
	}
	earlier := requestVote()
	voter.recordRestart(restarted, 1)
	later := requestVote()
	voter.recordRestart(restarted, 1)
	require.False(t, voter.admitsRequest(earlier))
	require.True(t, voter.admitsRequest(later))
}

func TestLogIsKeptForAMemberAfterItsSnapshot(t *testing.T) {
	retention := logRetention{retainedCount: 100, snapshotIndexes: map[quorum.MemberID]uint64{2: 500}}
	planTruncation := func(truncatedIndex, appliedIndex, matchIndex uint64) uint64 {
		return retention.planTruncation(truncatedIndex, appliedIndex, func(quorum.MemberID) (tracker.Progress, bool) {
			return tracker.Progress{Match: matchIndex}, true
		})
	}
	require.Zero(t, planTruncation(0, 110, 0))
	require.EqualValues(t, 500, planTruncation(0, 1000, 0))
	require.EqualValues(t, 10_400, planTruncation(500, 10_500, 0), "the member is too far behind")
	require.EqualValues(t, 900, planTruncation(500, 1000, 990))
	require.Empty(t, retention.snapshotIndexes)
}

func TestVoterIsSlowOnlyIfMostOthersReportIt(t *testing.T) {
	table, voters := newPeerTable(), []quorum.MemberID{1, 2, 3, 4, 5}
	var progress []Progress
	recordReport := func(member quorum.MemberID, slowPeers ...quorum.MemberID) {
		table.states[member] = new(peerState)
		table.recordReport(table.states[member], &peerReport{Member: member, IsGateOpen: true, SlowPeers: slowPeers}, time.Duration(member), voters)
	}
	for _, member := range voters[1:] {
		recordReport(member)
		progress = append(progress, Progress{Member: member, IsResponsive: true})
	}
	recordReport(3, 2)
	recordReport(4, 2)
	require.EqualValues(t, 2, table.selectSuccessor(slices.Clone(progress), voters))
	recordReport(5, 2)
	require.Contains(t, table.slowSince, quorum.MemberID(2))
	require.EqualValues(t, 3, table.selectSuccessor(slices.Clone(progress), voters))
}

func TestSnapshotReceiverTakesOnlyTheNextChunkOfTheLatestTransfer(t *testing.T) {
	options := &Options{Logger: slog.New(slog.DiscardHandler), FS: vfs.NewMem()}
	receiver := snapshotReceiver{member: newLifetime(options.Self), database: newDatabase(options, "catalog", func(error) {})}
	var installedIDs []uint64
	receiveChunk := func(transferID uint64, sequence int, chunk []byte) error {
		return receiver.receiveChunk(&snapshotRequest{TransferID: transferID, Sequence: sequence, Chunk: chunk}, func(transfer *incomingSnapshot) error {
			installedIDs = append(installedIDs, transfer.transferID)
			return nil
		})
	}
	chunk := storage.AppendRecord(nil, []byte("key"), []byte("value"))
	require.NoError(t, receiveChunk(1, 0, chunk))
	require.NoError(t, receiveChunk(2, 0, chunk))
	require.ErrorIs(t, receiveChunk(1, 1, nil), errcode.ErrStale)
	require.ErrorIs(t, receiveChunk(2, 2, nil), errcode.ErrStale)
	require.NoError(t, receiveChunk(2, 1, nil))
	require.Equal(t, []uint64{2}, installedIDs)
	require.Nil(t, receiver.transfer)
}
