package store

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/byterange"
	"github.com/tinmoor/coset/internal/vfsfile"
)

// setUnreadableBlock needs the file system of snapshot.createDisk.
func setUnreadableBlock(files vfs.FS, path string, blockNumber int64) {
	damaged := files.(*snapshotFS)
	damaged.mutex.Lock()
	defer damaged.mutex.Unlock()
	damaged.unreadable[path] = byterange.New(blockNumber*byterange.BlockSize, (blockNumber+1)*byterange.BlockSize)
}

func TestUnreadableBlockCostsItsRecordsAndNotTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shareCount = 1000
		_, files := snapshot{}.createDisk(t)
		store := openStore(t, files)
		writeTinyShares(t, store, 0, shareCount)
		logPath, recordLength := store.activeLog.path, store.activeLog.length/shareCount
		sealAllLogs(t, store)
		setUnreadableBlock(files, logPath, 10)
		ctx, cancel := context.WithCancel(t.Context())
		var monitor sync.WaitGroup
		defer monitor.Wait()
		defer cancel()
		monitor.Go(func() { _ = store.monitor.Run(ctx, store.CheckDirectory) })

		for seed := range shareCount {
			_ = store.ReadAt(newShare(seed, tinyLength).id, make([]byte, tinyLength), 0)
		}
		for range 60 {
			time.Sleep(time.Second)
			require.NoError(t, store.CheckHealth())
			require.NoError(t, store.Compact())
		}
		usage := store.GetUsage()
		require.InDelta(t, byterange.BlockSize/recordLength+1, usage.DamageCount, 1)
		require.EqualValues(t, shareCount-usage.DamageCount, usage.ShareCount)
		require.NoError(t, store.CheckErased(nil), "the log must be rewritten")
	})
}

func TestUnreadableRecordsCostNoShareFile(t *testing.T) {
	const shareCount = 200
	_, files := snapshot{}.createDisk(t)
	options := newOptions(files, testDirectory)
	options.InlineLength = recordAlignment
	store, err := Open(options)
	require.NoError(t, err)
	for seed := range shareCount {
		newShare(seed, smallLength).requireWritten(t, store)
	}
	setUnreadableBlock(files, store.activeLog.path, 1)
	for range 2 {
		require.NoError(t, store.Close())
		store = openStore(t, files)
		for seed := range shareCount {
			require.NoError(t, store.Verify(newShare(seed, smallLength).id, func(int) error { return nil }))
		}
		require.NoError(t, store.Compact())
	}
	require.NoError(t, store.CheckErased(nil))
}

// A lost write brings an erased record back without a change of the log's modification time.
func TestScrubIndexesAnUnlistedRecordAgain(t *testing.T) {
	fs, unlisted := vfs.NewMem(), newShare(1, tinyLength)
	store := openStore(t, fs)
	writeTinyShares(t, store, 0, 3)
	log := store.activeLog.logFile
	sealAllLogs(t, store)
	contents, err := vfsfile.Read(fs, log.path)
	require.NoError(t, err)
	require.NoError(t, store.Delete(unlisted.id))
	require.NoError(t, store.modifyLog(log, func(file vfs.File, _ int64) error {
		_, err := file.WriteAt(contents, 0)
		return err
	}))
	store.TakeNewIDs()

	_, ids, err := store.ListNextLog(0)
	require.NoError(t, err)
	require.Contains(t, ids, unlisted.id)
	require.Equal(t, []segment.ID{unlisted.id}, store.TakeNewIDs())
	require.NoError(t, store.Erase(Erasure{Dead: []segment.ID{unlisted.id}}))
	require.False(t, bytes.Contains(readAllFiles(t, fs), unlisted.data))
}
