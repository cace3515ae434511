package store

import (
	"os"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

func TestWholeSharesAreDurableAndIndependent(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store := openStore(t, fs)
	first, second, existing, wrong := newShare(1, smallLength), newShare(2, smallLength), newShare(3, smallLength), newShare(4, smallLength)
	existing.requireWritten(t, store)
	shares := []RangeWrite{
		first.newWrite(),
		{Descriptor: &wrong.descriptor, ShareLength: smallLength, Data: first.data},
		first.newWrite(),
		existing.newWrite(),
		second.newWrite(),
	}
	store.WriteRanges(shares, WaitForOneCommit)
	require.ErrorIs(t, shares[1].Err, errcode.ErrCorrupt)
	for index, isStored := range []bool{true, false, false, true, true} {
		require.Equal(t, isStored, shares[index].IsStored, "share %d", index)
	}
	require.NoError(t, shares[2].Err, "a repeated share is left to Write")

	reopened := openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	require.Len(t, reopened.ListIDs(), 3)
	first.requireReadable(t, reopened)
	second.requireReadable(t, reopened)
}

func TestOneBatchHoldsCopiedAndBorrowedShares(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store := openStore(t, fs)
	var shares []testShare
	var arguments []RangeWrite
	for seed, length := range []int{smallLength, mediumLength, mediumLength, smallLength, smallLength, mediumLength} {
		share := newShare(seed, length)
		shares, arguments = append(shares, share), append(arguments, share.newWrite())
	}
	store.WriteRanges(arguments, WaitForOneCommit)
	reopened := openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	for _, share := range shares {
		share.requireReadable(t, store)
		share.requireReadable(t, reopened)
	}
}

func TestCachedReadReturnsOnlyVerifiedBytes(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("cached reads need Linux")
	}
	options := openStore(t, vfs.NewMem()).options
	options.FS, options.Directory = vfs.Default, t.TempDir()
	store, err := Open(options)
	require.NoError(t, err)
	defer store.Close()
	share, data := newShare(1, smallLength), make([]byte, smallLength)
	require.False(t, store.TryReadRanges(share.id, ReadRange{0, data}), "absent share")
	share.requireWritten(t, store)
	share.requireReadable(t, store)
	if !store.TryReadRanges(share.id, ReadRange{0, data}) {
		t.Skip("the file system of the temporary directory does not support RWF_NOWAIT")
	}
	require.Equal(t, share.data, data)
	require.False(t, store.TryReadRanges(share.id, ReadRange{0, data[:8]}), "partial block")
	store.activeLog.holeMutex.Lock()
	require.False(t, store.TryReadRanges(share.id, ReadRange{0, data}), "a miss would wait for the hole that is being punched")
	store.activeLog.holeMutex.Unlock()

	large, block := newShare(2, largeLength), make([]byte, segment.BlockSize)
	large.requireWritten(t, store)
	require.False(t, store.TryReadRanges(large.id, ReadRange{segment.KeyBlockSize, block}), "the opening of a file may wait for the disk")
	large.requireReadable(t, store)
	require.True(t, store.TryReadRanges(large.id, ReadRange{segment.KeyBlockSize, block}))
	require.Equal(t, large.data[segment.KeyBlockSize:][:segment.BlockSize], block)

	near := []ReadRange{{0, make([]byte, segment.KeyBlockSize)}, {segment.GetRowOffset(9), block}}
	store.recordCacheResult(false)
	for range maxRequiredCacheHitCount {
		require.False(t, store.TryReadRanges(large.id, near...), "after a miss, the ranges are read together")
		require.NoError(t, store.ReadRanges(large.id, near...))
	}
	require.True(t, store.TryReadRanges(large.id, near...))

	entry := getEntry(t, store, share.id)
	flipBit(t, vfs.Default, entry.log.path, entry.getInlineOffset()+100)
	require.False(t, store.TryReadRanges(share.id, ReadRange{0, data}), "corrupt share")

	path := store.getPath(shareNameFormat, getEntry(t, store, large.id).fileNumber)
	tail := ReadRange{segment.GetRowOffset(5), make([]byte, largeLength-segment.GetRowOffset(5))}
	require.True(t, store.TryReadRanges(large.id, tail))
	flipBit(t, vfs.Default, path, largeLength-1)
	require.False(t, store.TryReadRanges(large.id, tail), "corrupt share file")

	// The buffer holds the right bytes, so only the short read can fail this call.
	copy(tail.Destination, large.data[tail.Offset:])
	require.NoError(t, os.Truncate(path, segment.KeyBlockSize))
	require.False(t, store.TryReadRanges(large.id, tail), "truncated share file")
	require.ErrorIs(t, store.ReadRanges(large.id, tail), errcode.ErrCorrupt)
}
