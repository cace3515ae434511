package store

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/quarantine"
)

func TestQuarantinedShareIsHiddenUntilItIsRestored(t *testing.T) {
	for _, length := range []int{smallLength, largeLength} {
		synctest.Test(t, func(t *testing.T) {
			fs, share := vfs.NewCrashableMem(), newShare(1, length)
			store := openStore(t, fs)
			share.requireWritten(t, store)
			time.Sleep(time.Hour)
			require.NoError(t, store.Quarantine(quarantine.Unknown, share.id, newShare(2, smallLength).id))
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			for range 2 {
				time.Sleep(24 * time.Hour) // Downtime does not count.
				store = openStore(t, fs)
				time.Sleep(time.Hour)
				require.NoError(t, store.Close())
			}

			store = openStore(t, fs)
			require.Empty(t, store.ListIDs())
			require.ErrorIs(t, store.ReadAt(share.id, make([]byte, length), 0), errcode.ErrNotFound)
			require.Equal(t, Usage{QuarantinedCount: 1, QuarantinedBytes: int64(length)}, store.GetUsage())
			require.ErrorIs(t, store.CheckErased([]segment.ID{share.id}), errcode.ErrUnavailable)
			quarantined := store.ListQuarantined()[0]
			require.Equal(t, quarantine.Share{
				ID: share.id, UploadEpoch: 1, Length: int64(length), Age: 2 * time.Hour,
				UptimeSeconds: quarantined.UptimeSeconds, FileNumber: quarantined.FileNumber,
			}, quarantined)

			require.NoError(t, store.Restore(quarantined))
			require.ErrorIs(t, store.Restore(quarantined), errcode.ErrNotFound)
			store = openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
			share.requireReadable(t, store)
			require.Equal(t, Usage{ShareCount: 1, ShareBytes: int64(length)}, store.GetUsage())
		})
	}
}

func TestRestoreQuarantinesAnUnverifiedShare(t *testing.T) {
	store, reported := openStore(t, vfs.NewMem()), newShare(1, smallLength)
	reported.requireWritten(t, store)
	store.DropCorrupt(reported.id, errors.New("a wrong report"))
	require.EqualValues(t, 1, store.GetUsage().DamageCount)
	reported.scramble().requireRepaired(t, store, Unverified)
	require.NoError(t, store.Restore(store.ListQuarantined()[0]))
	reported.requireReadable(t, store)
	require.EqualValues(t, 1, store.GetUsage().UnverifiedCount)
	require.Len(t, store.ListQuarantined(), 1)
	require.Equal(t, quarantine.Replaced, store.ListQuarantined()[0].Reason)
}

func TestDamagedQuarantinedShareIsNotRestored(t *testing.T) {
	for _, offset := range []int64{100, smallLength + 9} {
		fs, share := vfs.NewMem(), newShare(1, smallLength)
		store := openStore(t, fs)
		share.requireWritten(t, store)
		require.NoError(t, store.Quarantine(quarantine.Unknown, share.id))
		quarantined := store.ListQuarantined()[0]
		flipBit(t, fs, store.getPath("%s", quarantined.GetFileName()), offset)
		require.ErrorIs(t, store.Restore(quarantined), errcode.ErrCorrupt)
		require.NoError(t, store.CheckErased([]segment.ID{share.id}))
	}
}

func TestErasureOfASegmentIncludesItsQuarantinedShares(t *testing.T) {
	first, fs := newShare(1, largeLength), vfs.NewCrashableMem()
	store, second := openStore(t, fs), newShare(1, smallLength).scramble()
	first.requireRepaired(t, store, Unverified)
	second.requireRepaired(t, store, Replacement)
	require.NoError(t, store.Quarantine(quarantine.Unknown, first.id))
	require.Len(t, store.ListQuarantined(), 2)
	require.NoError(t, store.Erase(Erasure{Dead: []segment.ID{first.id}}))
	require.NoError(t, store.CheckErased([]segment.ID{first.id}))
	contents := readAllFiles(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	require.False(t, bytes.Contains(contents, first.data[:32]) || bytes.Contains(contents, second.data[:32]))
}
