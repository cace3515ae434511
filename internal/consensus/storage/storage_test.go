package storage

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/errcode"
)

func TestLogIsKeptForAMemberAfterItsSnapshot(t *testing.T) {
	retention := LogRetention{RetainedCount: 100, SnapshotIndexes: map[quorum.MemberID]uint64{2: 500}}
	planTruncation := func(truncatedIndex, appliedIndex, matchIndex uint64) uint64 {
		return retention.PlanTruncation(truncatedIndex, appliedIndex, func(quorum.MemberID) (tracker.Progress, bool) {
			return tracker.Progress{Match: matchIndex}, true
		})
	}
	require.Zero(t, planTruncation(0, 110, 0))
	require.EqualValues(t, 500, planTruncation(0, 1000, 0))
	require.EqualValues(t, 10_400, planTruncation(500, 10_500, 0), "the member is too far behind")
	require.EqualValues(t, 900, planTruncation(500, 1000, 990))
	require.Empty(t, retention.SnapshotIndexes)
}

func TestSnapshotReceiverTakesOnlyTheNextChunkOfTheLatestTransfer(t *testing.T) {
	receiver := SnapshotReceiver{Database: NewDatabase(vfs.NewMem(), "catalog", MaxMemTableSize, slog.New(slog.DiscardHandler), func(error) {})}
	var installedIDs []uint64
	receiveChunk := func(transferID uint64, sequence int, chunk []byte) error {
		_, err := receiver.ReceiveChunk(t.Context(), &SnapshotChunk{TransferID: transferID, Sequence: sequence, Chunk: chunk}, func(transfer *IncomingSnapshot) error {
			installedIDs = append(installedIDs, transfer.transferID)
			return nil
		})
		return err
	}
	chunk := AppendRecord(nil, []byte("key"), []byte("value"))
	require.NoError(t, receiveChunk(1, 0, chunk))
	require.NoError(t, receiveChunk(2, 0, chunk))
	require.ErrorIs(t, receiveChunk(1, 1, nil), errcode.ErrStale)
	require.ErrorIs(t, receiveChunk(2, 2, nil), errcode.ErrStale)
	require.NoError(t, receiveChunk(2, 1, nil))
	require.Equal(t, []uint64{2}, installedIDs)
	require.Nil(t, receiver.transfer)
}

func TestSnapshotChunkWaitsOnlyWithinTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		receiver := SnapshotReceiver{Database: NewDatabase(vfs.NewMem(), "catalog", MaxMemTableSize, slog.New(slog.DiscardHandler), func(error) {})}
		defer receiver.DiscardTransfer()
		receiveChunk := func(ctx context.Context, transferID uint64, sequence int) error {
			request := &SnapshotChunk{TransferID: transferID, Sequence: sequence, Chunk: AppendRecord(nil, []byte{'k', byte(sequence)}, nil)}
			if err := receiver.WaitForEarlierChunks(ctx, t.Context(), request); err != nil {
				return err
			}
			_, err := receiver.ReceiveChunk(t.Context(), request, nil)
			return err
		}
		results := make(chan error, SnapshotWindowLength)
		startChunk := func(ctx context.Context, sequence int) {
			go func() { results <- receiveChunk(ctx, 1, sequence) }()
			synctest.Wait()
		}
		require.NoError(t, receiveChunk(t.Context(), 1, 0))
		require.ErrorIs(t, receiveChunk(t.Context(), 1, SnapshotWindowLength+1), errcode.ErrStale)
		for sequence := SnapshotWindowLength; sequence > 0; sequence-- {
			require.Empty(t, results)
			startChunk(t.Context(), sequence)
		}
		for range SnapshotWindowLength {
			require.NoError(t, <-results)
		}

		cancelled, cancel := context.WithCancel(t.Context())
		startChunk(cancelled, SnapshotWindowLength+2)
		cancel()
		require.ErrorIs(t, <-results, context.Canceled)

		startChunk(t.Context(), SnapshotWindowLength+2)
		require.NoError(t, receiveChunk(t.Context(), 2, 0))
		require.ErrorIs(t, <-results, errcode.ErrStale, "another transfer has begun")
	})
}
