package store

import (
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinmoor/coset/internal/coding/segment"
)

func TestDeletionFreesSpaceWithoutCompaction(t *testing.T) {
	store, err := Open(newOptions(vfs.Default, t.TempDir()))
	require.NoError(t, err)
	defer store.Close()
	shares := []testShare{newShare(0, mediumLength), newShare(1, mediumLength), newShare(2, mediumLength)}
	for _, share := range shares {
		share.requireWritten(t, store)
	}
	logPath := store.activeLog.path
	sealAllLogs(t, store)
	require.NoError(t, store.Delete(shares[0].id, shares[2].id))
	require.NoError(t, store.Compact())
	var status unix.Stat_t
	require.NoError(t, unix.Stat(logPath, &status))
	require.Less(t, status.Blocks*512, int64(mediumLength*3/2))
	shares[1].requireReadable(t, store)
}

func TestCompactionCountsHolesAfterARestart(t *testing.T) {
	hole, kept := newShare(0, segment.KeyBlockSize+7*minCompactionGain), newShare(1, mediumLength)
	var zeroed []testShare
	for seed := range 40 {
		zeroed = append(zeroed, newShare(2+seed, segment.KeyBlockSize+minHoleLength/2))
	}
	for name, testCase := range map[string]struct {
		shares      []testShare
		isCompacted bool
	}{
		"a hole is no gain":                     {[]testShare{hole, kept}, false},
		"zeros after the last record count":     {append([]testShare{kept}, zeroed...), true},
		"a hole at the end does not hide zeros": {append(zeroed, kept, hole), true},
	} {
		t.Run(name, func(t *testing.T) {
			options := newOptions(vfs.Default, t.TempDir())
			store, err := Open(options)
			require.NoError(t, err)
			for _, share := range testCase.shares {
				share.requireWritten(t, store)
			}
			logPath := store.activeLog.path
			// One call would make one hole of neighboring records.
			for _, id := range slices.DeleteFunc(store.ListIDs(), func(id segment.ID) bool { return id == kept.id }) {
				require.NoError(t, store.Delete(id))
			}
			require.NoError(t, store.Close())

			store, err = Open(options)
			require.NoError(t, err)
			defer store.Close()
			require.NoError(t, store.Compact())
			_, err = os.Stat(logPath)
			require.Equal(t, testCase.isCompacted, os.IsNotExist(err))
			kept.requireReadable(t, store)
		})
	}
}

func TestFullDiskFreesSmallSharesWithoutCompaction(t *testing.T) {
	const length = segment.KeyBlockSize + 12*segment.BlockSize
	options := newOptions(vfs.Default, t.TempDir())
	store, err := Open(options)
	require.NoError(t, err)
	for seed := range 3 {
		newShare(seed, length).requireWritten(t, store)
	}
	logPath := store.activeLog.path
	require.NoError(t, store.Close())

	options.ReservedSpace = 1 << 60
	store, err = Open(options)
	require.NoError(t, err)
	defer store.Close()
	var before, after unix.Stat_t
	require.NoError(t, unix.Stat(logPath, &before))
	require.NoError(t, store.Delete(newShare(1, length).id))
	require.NoError(t, unix.Stat(logPath, &after))
	require.Less(t, after.Blocks, before.Blocks)
	newShare(2, length).requireReadable(t, store)
}
