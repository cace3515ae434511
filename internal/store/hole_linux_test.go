package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinmoor/coset/internal/segment"
)

func TestDeletionFreesSpaceWithoutCompaction(t *testing.T) {
	s := newSummarizedStore(t)
	store, _ := s.openAndCountReads(t)
	defer store.Close()
	require.NoError(t, store.Delete(s.shares[0].id, s.shares[2].id))
	require.NoError(t, store.Compact())
	var status unix.Stat_t
	require.NoError(t, unix.Stat(s.logPath, &status))
	require.Less(t, status.Blocks*512, int64(mediumLength*3/2))
	s.shares[1].requireReadable(t, store)
}

func TestHolesAreNotCompactedAfterARestart(t *testing.T) {
	options := newOptions(vfs.Default, t.TempDir())
	store, err := Open(options)
	require.NoError(t, err)
	deleted, kept := newShare(1, segment.KeyBlockSize+4*minCompactionGain), newShare(2, mediumLength)
	deleted.requireWritten(t, store)
	kept.requireWritten(t, store)
	logPath := store.activeLog.path
	require.NoError(t, store.Delete(deleted.id))
	require.NoError(t, store.Close())

	store, err = Open(options)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Compact())
	require.FileExists(t, logPath)
	kept.requireReadable(t, store)
}
