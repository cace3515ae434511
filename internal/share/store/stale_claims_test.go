package store

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/byterange"
)

func TestLaterWriteDoesNotHideTruncation(t *testing.T) {
	store, err := Open(newOptions(vfs.Default, t.TempDir()))
	require.NoError(t, err)
	defer store.Close()
	lost, later := newShare(1, smallLength), newShare(2, smallLength)
	lost.requireWritten(t, store)
	require.NoError(t, os.Truncate(getEntry(t, store, lost.id).log.path, 100))
	later.requireWritten(t, store)

	require.NoError(t, store.DropMissing([]segment.ID{lost.id, later.id}))
	require.Equal(t, []segment.ID{later.id}, store.ListIDs())
}

func TestProbeFindsErasedShareThatIndexWithoutStampsClaims(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		store, erased := openStore(t, files), newShare(0, tinyLength)
		for number := range maxGroupLogCount + 1 {
			writeTinyShares(t, store, 2*number, 2*number+2)
			sealAllLogs(t, store)
			if located := getEntry(t, store, erased.id); number == 0 {
				require.NoError(t, store.zeroRanges(located.log, []byterange.Range{located.getRecordRange()}))
			}
			time.Sleep(time.Second) // Open scans the logs that changed last.
		}
		removeStamps(t, store)
		require.NoError(t, store.Close())

		store = openStore(t, files)
		require.NoError(t, store.DropMissing(store.ListIDs()))
		require.NotContains(t, store.ListIDs(), erased.id)
		require.Len(t, store.ListIDs(), 2*maxGroupLogCount+1)
	})
}
