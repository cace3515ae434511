package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

func TestUnverifiedMarkLastsUntilItIsCleared(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		for _, length := range []int64{smallLength, largeLength} {
			fs, share := vfs.NewCrashableMem(), newShare(1, int(length))
			store := openStore(t, fs)
			_, err := store.WriteRepaired(share.descriptor, 0, share.data[:segment.KeyBlockSize], length, Unverified)
			require.NoError(t, err)
			_, err = store.WriteRepaired(share.descriptor, segment.KeyBlockSize, share.data[segment.KeyBlockSize:], length, Verified)
			require.NoError(t, err)
			beforeCompaction, _ := store.Stat(share.id)
			require.NoError(t, store.compactLog(store.activeLog.logFile))
			if isSealed {
				sealAllLogs(t, store)
			}
			require.NoError(t, store.MarkVerified(share.id, beforeCompaction.Generation))

			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			store = openStore(t, fs)
			info, _ := store.Stat(share.id)
			require.NotZero(t, info.UnverifiedSince)
			require.Equal(t, beforeCompaction.UnverifiedSince, info.UnverifiedSince)
			require.EqualValues(t, 1, store.GetUsage().UnverifiedCount)
			require.NoError(t, store.MarkVerified(share.id, info.Generation))
			require.Zero(t, store.GetUsage().UnverifiedCount)
			require.NoError(t, store.Close())

			store = openStore(t, fs)
			require.Zero(t, store.GetUsage().UnverifiedCount)
			require.NoError(t, store.Verify(share.id, func(int) error { return nil }))
			info, _ = store.Stat(share.id)
			require.Zero(t, info.UnverifiedSince)
		}
	}
}

func TestReplacementSupersedesAndQuarantinesTheStoredShare(t *testing.T) {
	for _, lengths := range [][2]int{{smallLength, mediumLength}, {largeLength, smallLength}, {smallLength, largeLength}} {
		fs := vfs.NewCrashableMem()
		store, wrong, right := openStore(t, fs), newShare(1, lengths[0]), newShare(1, lengths[1]).scramble()
		wrong.requireRepaired(t, store, Unverified)
		sealAllLogs(t, store)
		right.requireRepaired(t, store, Verified)
		wrong.requireReadable(t, store)

		right.requireRepaired(t, store, Replacement)
		crashed := fs.CrashClone(vfs.CrashCloneCfg{})
		for _, current := range []*Store{store, openStore(t, crashed)} {
			right.requireReadable(t, current)
			require.Equal(t, Usage{ShareCount: 1, ShareBytes: int64(lengths[1]), QuarantinedCount: 1, QuarantinedBytes: int64(lengths[0])},
				current.GetUsage())
			require.ErrorIs(t, current.Restore(current.ListQuarantined()[0]), errcode.ErrExists)
			require.True(t, bytes.Contains(readAllFiles(t, current.options.FS), wrong.data))
			require.NoError(t, current.Erase(Erasure{Released: current.ListQuarantined()}))
			right.requireReadable(t, current)
		}
		require.False(t, bytes.Contains(readAllFiles(t, crashed), wrong.data[100:132]))
	}
}

// The share is verified while the ranges of its replacement arrive.
func TestVerifiedShareIsNeverReplaced(t *testing.T) {
	for _, length := range []int64{smallLength, largeLength} {
		for _, mode := range []RepairMode{Replacement, UnverifiedReplacement} {
			store, right := openStore(t, vfs.NewMem()), newShare(1, int(length))
			wrong := right.scramble()
			right.requireRepaired(t, store, Unverified)
			_, err := store.WriteRepaired(wrong.descriptor, 0, wrong.data[:segment.KeyBlockSize], length, mode)
			require.NoError(t, err)
			info, _ := store.Stat(right.id)
			require.NoError(t, store.MarkVerified(right.id, info.Generation))
			_, err = store.WriteRepaired(wrong.descriptor, segment.KeyBlockSize, wrong.data[segment.KeyBlockSize:], length, mode)
			require.ErrorIs(t, err, errcode.ErrExists)
			right.requireReadable(t, store)
			require.Equal(t, Usage{ShareCount: 1, ShareBytes: length}, store.GetUsage())
		}
	}
}

// The share is lost and rebuilt as verified while the ranges of its replacement arrive.
func TestStagedReplacementDoesNotReplaceARebuiltShare(t *testing.T) {
	store, right := openStore(t, vfs.NewMem()), newShare(1, int(largeLength))
	wrong := right.scramble()
	right.requireRepaired(t, store, Unverified)
	_, err := store.WriteRepaired(wrong.descriptor, 0, wrong.data[:segment.KeyBlockSize], largeLength, Replacement)
	require.NoError(t, err)
	store.DropCorrupt(right.id, errcode.ErrCorrupt)
	right.requireRepaired(t, store, Verified)
	_, _ = store.WriteRepaired(wrong.descriptor, segment.KeyBlockSize, wrong.data[segment.KeyBlockSize:], largeLength, Replacement)
	right.requireReadable(t, store)
}

func TestVerifiedRowFileIsNeverReplaced(t *testing.T) {
	store, right := openStore(t, vfs.NewMem()), newShare(1, int(largeLength))
	rowHash := segment.RunHash{1}
	key := PartialKey{ID: right.id, Attempt: rowHash}
	for index, data := range [][]byte{right.data, right.scramble().data} {
		isComplete, err := store.WritePartialRows(t.Context(), 0, key, &RepairedRange{
			Descriptor: right.descriptor, ShareLength: largeLength, Mode: []RepairMode{Verified, Replacement}[index], RowHash: rowHash, Data: data,
		})
		require.NoError(t, err)
		require.True(t, isComplete)
		require.NoError(t, store.CommitRowFiles([]PartialKey{key}, rowHash))
	}
	files := store.GetRowFiles().ListFiles(right.id)
	require.Len(t, files, 1)
	actual := make([]byte, largeLength)
	require.NoError(t, store.ReadRowFile(&files[0], &right.descriptor, ReadRange{Destination: actual}))
	require.Equal(t, right.data, actual)
}
