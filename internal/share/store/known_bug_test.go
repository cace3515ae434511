package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/knownbug"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/coding/segment"
)

func TestKnownBugFileAddedToRunningStoreOutlastsPurge(t *testing.T) {
	files, share := vfs.NewMem(), newShare(1, smallLength)
	store, ids := openStore(t, files), []segment.ID{share.id}
	share.requireWritten(t, store)
	require.NoError(t, store.Close())
	moveShareFiles(t, files, testDirectory, "/moved")
	store = openStore(t, files)
	moveShareFiles(t, files, "/moved", testDirectory)
	require.NoError(t, store.Erase(Erasure{Dead: ids}))
	knownbug.ExpectFailure(t, func(check assert.TestingT) {
		assert.False(check, store.CheckErased(ids) == nil && bytes.Contains(readAllFiles(t, files), share.data))
	})
}

func TestKnownBugDamagedLogOnFullDiskBlocksPurge(t *testing.T) {
	device, share := memdisk.New(), newShare(1, largeLength)
	store := openStore(t, device.GetFS())
	share.requireWritten(t, store)
	flipBit(t, device.GetFS(), getEntry(t, store, share.id).log.path, recordHeaderSize)
	device.SetFreeBytes(0)
	require.NoError(t, store.Verify(share.id, func(int) error { return nil }))
	require.Error(t, store.Compact())
	knownbug.ExpectFailure(t, func(check assert.TestingT) { assert.NoError(check, store.CheckErased(nil)) })
	device.SetFreeBytes(1 << 30)
	require.NoError(t, store.Compact())
	require.NoError(t, store.CheckErased(nil))
}
