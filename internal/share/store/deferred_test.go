package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/staging"
)

// tryDefer defers the rows from firstRow to endRow, and checks that the store takes the buffer only if it succeeds.
func (s testShare) tryDefer(t *testing.T, store *Store, firstRow, endRow int64) bool {
	offset, isTaken := segment.GetRowOffset(firstRow), false
	data := buffer.Wrap(s.data[offset:segment.GetRowOffset(endRow)])
	writes := []RangeWrite{{
		Descriptor: &s.descriptor, Offset: offset, ShareLength: -1, Data: data.Bytes, TakeData: func() *buffer.Buffer { isTaken = true; return data },
	}}
	store.WriteRanges(writes, WaitNever)
	isDeferred := writes[0].IsExecuted && !writes[0].IsStored && writes[0].Err == nil
	require.Equal(t, isDeferred, isTaken)
	return isDeferred
}

func (s testShare) writeRange(t *testing.T, store *Store, offset, end, shareLength int64) bool {
	isStored, err := store.Write(s.descriptor, FromClient, offset, s.data[offset:end], shareLength)
	require.NoError(t, err)
	return isStored
}

func TestDeferredRangesAreDurableWithTheirShare(t *testing.T) {
	for _, rowCount := range []int64{100, 1000, maxInlineLength/segment.BlockSize + 10} {
		fs := vfs.NewCrashableMem()
		store, length := openStore(t, fs), segment.GetRowOffset(rowCount)
		share := newShare(1, int(length))
		require.True(t, share.tryDefer(t, store, 50, rowCount-1))
		require.True(t, share.tryDefer(t, store, 20, 60), "overlapping range")
		require.False(t, share.writeRange(t, store, segment.GetRowOffset(rowCount-1), length, length))
		require.False(t, share.tryDefer(t, store, 0, 20), "a range that may complete the share")
		require.True(t, share.writeRange(t, store, 0, segment.GetRowOffset(20), -1))
		require.False(t, share.tryDefer(t, store, 0, 20), "stored share")
		require.Zero(t, store.stagings.GetMemory())
		share.requireReadable(t, openStore(t, fs.CrashClone(vfs.CrashCloneCfg{})))
	}
}

func TestDeferredRangesAreVerifiedAndBounded(t *testing.T) {
	const rowCount = staging.MaxDeferredSize / segment.BlockSize
	store := openStore(t, vfs.NewMem())
	share := newShare(1, int(segment.GetRowOffset(3*rowCount)))
	corrupt := share
	corrupt.data = bytes.Clone(share.data)
	corrupt.data[segment.GetRowOffset(5)] ^= 1
	require.False(t, corrupt.tryDefer(t, store, 0, rowCount))

	require.True(t, share.tryDefer(t, store, 0, rowCount))
	require.False(t, share.tryDefer(t, store, rowCount, 2*rowCount), "beyond the limit of a share")
	require.False(t, share.writeRange(t, store, segment.GetRowOffset(rowCount), segment.GetRowOffset(2*rowCount), -1))
	require.True(t, share.tryDefer(t, store, 2*rowCount, 3*rowCount), "after a write")
	store.Abort(share.id, FromClient)
	require.Zero(t, store.stagings.GetMemory())

	for seed := range staging.MaxMemory / staging.MaxDeferredSize {
		require.True(t, newShare(seed, int(segment.GetRowOffset(rowCount))).tryDefer(t, store, 0, rowCount))
	}
	require.False(t, newShare(1000, largeLength).tryDefer(t, store, 0, 100), "beyond the limit of the store")
}

func TestEmptyRangeIsNotDeferred(t *testing.T) {
	// The transport has no buffer for an empty body.
	require.False(t, newShare(1, smallLength).tryDefer(t, openStore(t, vfs.NewMem()), 0, 0))
}

func TestWriteDoesNotKeepTheCallersSlice(t *testing.T) {
	store, share, split := openStore(t, vfs.NewMem()), newShare(1, mediumLength), segment.GetRowOffset(100)
	reused := newShare(1, mediumLength)
	require.False(t, reused.writeRange(t, store, 0, split, -1))
	clear(reused.data)
	require.True(t, share.writeRange(t, store, split, mediumLength, mediumLength))
	share.requireReadable(t, store)
}
