package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
)

func TestLogsWithOneNumberAreAllServedAndErased(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		merged, common := vfs.NewMem(), newShare(10, smallLength)
		for seed := range 3 {
			files := vfs.NewMem()
			store := openStore(t, files)
			common.requireWritten(t, store)
			newShare(seed, smallLength).requireWritten(t, store)
			if isSealed && seed == 0 {
				sealAllLogs(t, store)
			}
			require.NoError(t, store.Close())
			_, err := vfs.Clone(files, merged, testDirectory, testDirectory)
			require.NoError(t, err)
		}
		store := openStore(t, merged)
		require.NoError(t, store.Erase(Erasure{Dead: []segment.ID{common.id}}))
		require.NoError(t, store.CheckErased([]segment.ID{common.id}))
		require.False(t, bytes.Contains(readAllFiles(t, merged), common.data[:32]))
		for seed := range 3 {
			newShare(seed, smallLength).requireReadable(t, store)
		}
	}
}
