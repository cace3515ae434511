package store

import (
	"bytes"
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/quarantine"
	"github.com/tinmoor/coset/internal/vfsfile"
)

func TestFileAddedToRunningStoreKeepsPurgeUnconfirmed(t *testing.T) {
	for _, length := range []int{smallLength, largeLength} {
		files, share := vfs.NewMem(), newShare(1, length)
		store, ids := openStore(t, files), []segment.ID{share.id}
		share.requireWritten(t, store)
		stored := getEntry(t, store, share.id)
		require.NoError(t, store.Close())
		moveShareFiles(t, files, testDirectory, "/moved")
		store = openStore(t, files)
		if moveShareFiles(t, files, "/moved", testDirectory); stored.fileNumber != 0 {
			require.NoError(t, files.Remove(stored.log.path))
		}
		require.NoError(t, store.Erase(Erasure{Dead: ids}))
		require.ErrorContains(t, store.CheckErased(ids), "restart the server")
		require.NoError(t, store.Close())
		store = openStore(t, files)
		require.NoError(t, store.Compact())
		require.NoError(t, store.CheckErased(ids))
		require.False(t, bytes.Contains(readAllFiles(t, files), share.data))
	}
}

func TestLogOverwrittenByOlderCopyIsErasedAgain(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		files, share, other := vfs.NewMem(), newShare(1, smallLength), newShare(2, smallLength)
		store, ids := openStore(t, files), []segment.ID{share.id}
		share.requireWritten(t, store)
		other.requireWritten(t, store)
		log := getEntry(t, store, share.id).log
		if isSealed {
			store.closeLog(log)
			require.NoError(t, store.sealLog(log))
		}
		olderCopy, err := vfsfile.Read(files, log.path)
		require.NoError(t, err)
		require.NoError(t, store.Erase(Erasure{Dead: ids}))
		require.NoError(t, vfsfile.Replace(files, log.path, olderCopy))
		require.Error(t, store.CheckErased(ids))
		require.NoError(t, store.Compact())
		require.NoError(t, store.CheckErased(ids))
		require.False(t, bytes.Contains(readAllFiles(t, files), share.data))
		require.NoError(t, store.Verify(other.id, func(int) error { return nil }))
	}
}

func TestDamagedLogOnFullDiskBlocksNoPurge(t *testing.T) {
	device, share, small := memdisk.New(), newShare(1, largeLength), newShare(2, smallLength)
	files, remains := device.GetFS(), newShare(3, smallLength).data
	store := openStore(t, files)
	share.requireWritten(t, store)
	small.requireWritten(t, store)
	log := getEntry(t, store, share.id).log
	file, err := store.openForWriting(log.path)
	require.NoError(t, err)
	_, err = file.WriteAt(bytes.Clone(remains), log.length)
	require.NoError(t, errors.Join(err, file.Close()))
	flipBit(t, files, log.path, recordHeaderSize)
	device.SetFreeBytes(0)
	require.NoError(t, store.Verify(share.id, func(int) error { return nil }))
	require.Error(t, store.CheckErased(nil))
	require.Error(t, store.Compact())
	require.NoError(t, store.CheckErased(nil))
	require.False(t, bytes.Contains(readAllFiles(t, files), remains))
	device.SetFreeBytes(1 << 30)
	require.NoError(t, store.Compact())
	require.NoError(t, store.CheckErased(nil))
	for _, id := range []segment.ID{share.id, small.id} {
		require.NoError(t, store.Verify(id, func(int) error { return nil }))
	}
}

const listingDuration = 10 * time.Second

// slowListingFS returns each listing after listingDuration, like the directory of a large store.
type slowListingFS struct{ vfs.FS }

func (f slowListingFS) List(directory string) ([]string, error) {
	if directory == testDirectory {
		defer time.Sleep(listingDuration)
	}
	return f.FS.List(directory)
}

func TestEachPurgeNeedsOneSearchAfterItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		store := openStore(t, slowListingFS{files})
		checkTwice := func() (first, second error) {
			requestedAt := time.Now()
			time.Sleep(time.Second)
			first, second = store.CheckErasedSince(nil, requestedAt), store.CheckErasedSince(nil, requestedAt)
			require.Equal(t, time.Second+listingDuration, time.Since(requestedAt))
			return first, second
		}
		require.NoError(t, errors.Join(checkTwice()))

		path := store.getFilePath(fileKey{fileNumber: 1})
		require.NoError(t, vfsfile.Replace(files, path, []byte("share")))
		first, second := checkTwice()
		require.ErrorContains(t, first, "restart the server")
		require.ErrorContains(t, second, "restart the server")

		require.NoError(t, files.Remove(path))
		require.NoError(t, errors.Join(checkTwice()))
	})
}

func TestSearchForAddedFilesDelaysNoOtherWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := newOptions(slowListingFS{vfs.NewMem()}, testDirectory)
		options.InlineLength = recordAlignment
		store, err := Open(options)
		require.NoError(t, err)
		defer func() { require.NoError(t, store.Close()) }()
		var shares []testShare
		for seed := range 2 * maxLockedFileCount {
			shares = append(shares, newShare(seed, smallLength))
			shares[seed].requireRepaired(t, store, Unverified)
		}
		sealAllLogs(t, store)
		// After Open, only the index on disk has the entries.
		require.NoError(t, store.Close())
		store, err = Open(options)
		require.NoError(t, err)

		result, startTime := make(chan error, 1), time.Now()
		go func() { result <- store.CheckErased(nil) }()
		synctest.Wait()
		require.NoError(t, store.Delete(shares[0].id))
		require.NoError(t, store.Quarantine(quarantine.Unknown, shares[1].id))
		shares[2].scramble().requireRepaired(t, store, Replacement)
		shares[3].requireReadable(t, store)
		newShare(len(shares), smallLength).requireWritten(t, store)
		require.Less(t, time.Since(startTime), listingDuration)
		require.ErrorContains(t, store.CheckErased(nil), "still searching")
		require.NoError(t, <-result)

		// With fewer than maxLockedFileCount files, the search reads single keys of the index.
		for _, share := range shares[:len(shares)-10] {
			require.NoError(t, store.Delete(share.id))
		}
		require.NoError(t, store.CheckErased(nil))
	})
}

func TestFailedWriteLeavesNoFileThatBlocksPurge(t *testing.T) {
	for _, length := range []int{smallLength, largeLength} {
		for _, operations := range []memdisk.Operation{memdisk.Syncs, memdisk.Writes} {
			device := memdisk.New()
			store := openStore(t, device.GetFS())
			device.SetFault(memdisk.Fault{Operations: operations, Err: syscall.EIO})
			_, err := newShare(1, length).write(store)
			require.Error(t, err)
			device.SetFault(memdisk.Fault{})
			newShare(2, length).requireWritten(t, store)
			require.NoError(t, store.Compact())
			require.NoError(t, store.CheckErased(nil))
		}
	}
}
