package store

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/coding/segment"
)

const tinyLength = segment.KeyBlockSize + 112

// writeTinyShares stores the shares of the seeds from first to end with one commit.
func writeTinyShares(test testing.TB, store *Store, first, end int) {
	shares := make([]RangeWrite, end-first)
	for index := range shares {
		share := newShare(first+index, tinyLength)
		shares[index] = share.newWrite()
	}
	store.WriteRanges(shares, WaitForOneCommit)
	require.True(test, shares[0].IsStored, "error: %v", shares[0].Err)
}

func TestOpenReadsNoSealedLog(t *testing.T) {
	fs := vfs.NewMem()
	store := openStore(t, fs)
	writeTinyShares(t, store, 0, maxLogRecordCount)
	sealedPath := store.activeLog.path
	writeTinyShares(t, store, maxLogRecordCount, maxLogRecordCount+10)
	require.NoError(t, store.Checkpoint())
	require.NoError(t, store.Close())

	var readCount atomic.Int64
	store = openStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && operation.Path == sealedPath {
			readCount.Add(1)
		}
		return nil
	})))
	require.Zero(t, readCount.Load())
	require.Len(t, store.entries, 10)
	require.Len(t, store.ListIDs(), maxLogRecordCount+10)
	require.EqualValues(t, maxLogRecordCount+10, store.GetUsage().ShareCount)
	share := newShare(7, tinyLength)
	require.False(t, store.IsCached(share.id))
	share.requireReadable(t, store)
	require.True(t, store.IsCached(share.id))
}

func TestDeletionFromASealedLogSurvivesPowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store, kept, deleted := openStore(t, fs), newShare(0, mediumLength), newShare(1, mediumLength)
	kept.requireWritten(t, store)
	deleted.requireWritten(t, store)
	sealAllLogs(t, store)
	require.NoError(t, store.Delete(deleted.id))

	crashed := fs.CrashClone(vfs.CrashCloneCfg{})
	require.Equal(t, []segment.ID{kept.id}, openStore(t, crashed).ListIDs())
	contents := readAllFiles(t, crashed)
	require.True(t, bytes.Contains(contents, kept.data[:32]))
	require.True(t, bytes.Contains(contents, kept.descriptor.Nonce[:]))
	for _, trace := range [][]byte{
		deleted.descriptor.Nonce[:], deleted.data[:32], deleted.data[mediumLength/2:][:32], deleted.data[mediumLength-32:],
	} {
		require.False(t, bytes.Contains(contents, trace))
	}
}

func TestFailedErasureInASealedLogIsRepeatedByOpen(t *testing.T) {
	var isFailing atomic.Bool
	fs := vfs.NewMem()
	store := openStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileWriteAt && strings.Contains(operation.Path, "log-") {
			return syscall.EIO
		}
		return nil
	})))
	deleted := newShare(1, smallLength)
	deleted.requireWritten(t, store)
	sealAllLogs(t, store)
	isFailing.Store(true)
	require.ErrorIs(t, store.Erase(Erasure{Dead: []segment.ID{deleted.id}}), syscall.EIO)
	require.NoError(t, store.Close())
	require.True(t, bytes.Contains(readAllFiles(t, fs), deleted.data))
	require.Empty(t, openStore(t, fs).ListIDs())
	require.False(t, bytes.Contains(readAllFiles(t, fs), deleted.data))
}

func TestFailedIndexKeepsServingAndAsksForARestart(t *testing.T) {
	var isFailing atomic.Bool
	fs := vfs.NewMem()
	store := openStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && strings.Contains(operation.Path, indexName) && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	})))
	kept, deleted := newShare(1, smallLength), newShare(2, smallLength)
	kept.requireWritten(t, store)
	deleted.requireWritten(t, store)
	sealAllLogs(t, store)
	isFailing.Store(true)
	require.ErrorIs(t, store.Delete(deleted.id), syscall.ENOSPC)
	require.False(t, bytes.Contains(readAllFiles(t, fs), deleted.data))
	_, isStored := store.Stat(deleted.id)
	require.False(t, isStored)
	kept.requireReadable(t, store)
	require.ErrorIs(t, store.CheckDirectory(), syscall.ENOSPC)
	require.NoError(t, store.Close())

	// Open must neither retry without end nor discard the index.
	for _, files := range []vfs.FS{store.options.FS, fs} {
		store = openStore(t, files)
		require.Equal(t, []segment.ID{kept.id}, store.ListIDs())
		kept.requireReadable(t, store)
		require.NoError(t, store.CheckDirectory())
		require.Equal(t, files == fs, store.index.Load() != nil)
		require.NoError(t, store.Close())
	}
}

func TestCorruptIndexTableIsRebuilt(t *testing.T) {
	options := newOptions(vfs.Default, t.TempDir())
	store, err := Open(options)
	require.NoError(t, err)
	writeTinyShares(t, store, 0, 1000)
	sealAllLogs(t, store)
	<-store.index.Load().StartFlush()
	require.NoError(t, store.Close())
	path := findFile(t, filepath.Join(options.Directory, indexName), "*.sst")
	info, err := os.Stat(path)
	require.NoError(t, err)
	flipBit(t, vfs.Default, path, info.Size()/2)

	store, err = Open(options)
	require.NoError(t, err)
	require.NoError(t, store.CheckDirectory())
	require.Error(t, store.VisitShares(func(Listing) bool { return true }))
	require.Error(t, store.CheckDirectory())
	require.NoError(t, store.Close())
	store, err = Open(options)
	require.NoError(t, err)
	defer store.Close()
	require.Len(t, store.ListIDs(), 1000)
}

func TestLookupsOverlapSealingAndCompaction(t *testing.T) {
	store, kept := openStore(t, vfs.NewMem()), newShare(0, smallLength)
	kept.requireWritten(t, store)
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for !isDone.Load() && assert.NoError(t, store.ReadAt(kept.id, make([]byte, smallLength), 0)) {
				store.entryMutex.Lock()
				if cached, found := store.entries[kept.id]; found && cached.log.isSealed {
					delete(store.entries, kept.id)
				}
				store.entryMutex.Unlock()
			}
		})
	}
	for range 300 {
		log := store.activeLog.logFile
		sealAllLogs(t, store)
		require.NoError(t, store.compactLog(log))
	}
	isDone.Store(true)
	readers.Wait()
	require.Equal(t, Usage{ShareCount: 1, ShareBytes: smallLength}, store.GetUsage())
}

func TestScrubListingFindsACorruptHeaderInASealedLog(t *testing.T) {
	fs := vfs.NewMem()
	store, damaged := openStore(t, fs), newShare(1, tinyLength)
	writeTinyShares(t, store, 0, 3)
	sealAllLogs(t, store)
	entry := getEntry(t, store, damaged.id)
	flipBit(t, fs, entry.log.path, int64(entry.recordOffset)+9)
	_, ids, err := store.ListNextLog(0)
	require.NoError(t, err)
	require.Equal(t, []segment.ID{newShare(0, tinyLength).id, damaged.id, newShare(2, tinyLength).id}, ids)
}

// removeStamps deletes the commit numbers and stamps, which the index of an earlier release lacks. The caller then closes store.
func removeStamps(t *testing.T, store *Store) {
	require.NoError(t, store.closeIndex())
	database, err := pebble.Open(store.getPath(indexName), &pebble.Options{FS: store.fs})
	require.NoError(t, err)
	for _, table := range []byte{'c', 'm'} {
		require.NoError(t, database.DeleteRange([]byte{table}, []byte{table + 1}, nil))
	}
	require.NoError(t, database.Close())
}

func TestIndexWithoutStampsIsAdoptedWithoutAScanOfAllLogs(t *testing.T) {
	const logCount = 2 * maxGroupLogCount
	fs := vfs.NewMem()
	store := openStore(t, fs)
	for seed := range logCount {
		writeTinyShares(t, store, seed, seed+1)
		sealAllLogs(t, store)
	}
	removeStamps(t, store)
	for _, expectedScanCount := range []int{maxGroupLogCount, 0} {
		require.NoError(t, store.Close())
		store = openStore(t, fs)
		unsealed, _ := store.listUnsealedLogs()
		require.Len(t, unsealed, expectedScanCount)
		require.Len(t, store.ListIDs(), logCount)
		sealAllLogs(t, store)
	}
}

func TestFullDiskStartsReadsAndErasesWithItsIndex(t *testing.T) {
	device := memdisk.New()
	store, kept, erased := openStore(t, device.GetFS()), newShare(1, largeLength), newShare(2, smallLength)
	kept.requireWritten(t, store)
	erased.requireWritten(t, store)
	sealAllLogs(t, store)
	require.NoError(t, store.Close())

	device.SetFreeBytes(0)
	store = openStore(t, device.GetFS())
	require.Empty(t, store.entries, "the log must not be scanned")
	require.NoError(t, store.Erase(Erasure{Dead: []segment.ID{erased.id}}))
	require.NoError(t, store.CheckErased([]segment.ID{erased.id}))
	require.NoError(t, store.CheckDirectory())
	// The index still lists the log that this removes.
	device.SetFreeBytes(8 << 20)
	require.NoError(t, store.compactLog(getEntry(t, store, kept.id).log))
	require.NoError(t, store.Close())

	store = openStore(t, device.GetFS())
	require.Equal(t, []segment.ID{kept.id}, store.ListIDs())
	kept.requireReadable(t, store)
}
