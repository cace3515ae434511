package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

func TestCheckErasedCountsIncompleteShare(t *testing.T) {
	store, share := openStore(t, vfs.NewMem()), newShare(1, largeLength)
	_, err := store.Write(share.descriptor, FromRepair, 0, share.data[:segment.KeyBlockSize], -1)
	require.NoError(t, err)
	require.ErrorIs(t, store.CheckErased([]segment.ID{share.id}), errcode.ErrUnavailable)
	require.NoError(t, store.Delete(share.id))
	require.NoError(t, store.CheckErased([]segment.ID{share.id}))
}

// A deletion removes the entry before the bytes, so the absence of the entry proves nothing.
func TestCheckErasedWaitsForZeroing(t *testing.T) {
	for _, zeroingErr := range []error{nil, errorfs.ErrInjected} {
		var store *Store
		share, isArmed, results := newShare(1, smallLength), false, make(chan error, 1)
		store = openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpFileWriteAt || !isArmed {
				return nil
			}
			isArmed = false
			go func() { results <- store.CheckErased([]segment.ID{share.id}) }()
			time.Sleep(100 * time.Millisecond)
			require.Empty(t, results, "CheckErased returned before the bytes were zeroed")
			return zeroingErr
		})))
		share.requireWritten(t, store)
		require.ErrorIs(t, store.CheckErased([]segment.ID{share.id}), errcode.ErrUnavailable)
		isArmed = true
		require.ErrorIs(t, store.Delete(share.id), zeroingErr)
		require.Equal(t, zeroingErr == nil, <-results == nil)
	}
}

func TestCompactionWithoutSpaceDoesNotFailCheckErased(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		device := memdisk.New()
		store, kept, erased := openStore(t, device.GetFS()), newShare(1, smallLength), newShare(2, segment.KeyBlockSize+2*minCompactionGain)
		kept.requireWritten(t, store)
		erased.requireWritten(t, store)
		if isSealed {
			sealAllLogs(t, store)
		}
		log := getEntry(t, store, kept.id).log
		require.NoError(t, store.Erase(Erasure{Dead: []segment.ID{erased.id}}))

		device.SetFreeBytes(0)
		store.monitor.MeasureSpace()
		require.ErrorIs(t, store.Compact(), errcode.ErrNoSpace)
		require.NoError(t, store.CheckErased([]segment.ID{erased.id}))

		device.SetFreeBytes(8 << 20)
		require.NoError(t, store.Compact())
		require.Nil(t, store.findLog(log.number))
		kept.requireReadable(t, store)
	}
}
