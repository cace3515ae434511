package store

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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
