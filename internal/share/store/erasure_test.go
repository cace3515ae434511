package store

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
)

func requireErasedAfterRestarts(t *testing.T, fs vfs.FS, deleted testShare) {
	for range 2 {
		store := openStore(t, fs)
		require.NoError(t, store.Delete(deleted.id))
		require.NoError(t, store.Compact())
		require.NoError(t, store.Close())
	}
	require.False(t, bytes.Contains(readAllFiles(t, fs), deleted.data), "the whole deleted share is still in a log")
}

func TestFailedCompactionCopyIsErased(t *testing.T) {
	fs, isArmed, syncCount := vfs.NewMem(), false, 0
	store := openStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isArmed && operation.Kind == errorfs.OpFileSyncData {
			syncCount++
		}
		if isArmed && syncCount == 1 && operation.Kind == errorfs.OpFileWriteAt {
			isArmed = false
			return syscall.ENOSPC
		}
		return nil
	})))
	var shares []testShare
	for seed := range 500 {
		shares = append(shares, newShare(seed, segment.KeyBlockSize+16*segment.BlockSize))
		shares[seed].requireWritten(t, store)
	}
	for _, share := range shares[200:] {
		require.NoError(t, store.Delete(share.id))
	}
	isArmed = true
	require.ErrorIs(t, store.Compact(), syscall.ENOSPC)
	require.NoError(t, sealLogs(store))
	require.NoError(t, store.Close())
	requireErasedAfterRestarts(t, fs, shares[0])
}

func TestFailedBatchIsErased(t *testing.T) {
	fs, isArmed, isFailing := vfs.NewMem(), false, false
	store := openStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing = isArmed && (isFailing || operation.Kind == errorfs.OpFileSyncData); isFailing {
			return syscall.EIO
		}
		return nil
	})))
	const length = segment.KeyBlockSize + 100*segment.BlockSize
	newShare(1, length).requireWritten(t, store)
	deleted := newShare(2, length)
	isArmed = true
	_, err := deleted.write(store)
	require.Error(t, err)
	isArmed = false
	deleted.requireWritten(t, store)
	require.NoError(t, sealLogs(store))
	require.NoError(t, store.Close())
	requireErasedAfterRestarts(t, fs, deleted)
}
