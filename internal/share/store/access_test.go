package store

import (
	"bytes"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/quarantine"
)

// runAllChecks runs everything that may take a share for damaged, and ignores the errors.
func runAllChecks(store *Store, shares []testShare) {
	store.files.closeFiles(func(*openFile) bool { return true })
	for _, share := range shares {
		_ = store.Verify(share.id, func(int) error { return nil })
		_ = store.DropMissing([]segment.ID{share.id})
	}
	for _, quarantined := range store.ListQuarantined() {
		_ = store.Restore(quarantined)
	}
	_, _, _ = store.ListNextLog(0)
}

// writeEachKindOfFile stores a small and a large share, and quarantines a third.
func writeEachKindOfFile(t *testing.T, store *Store) []testShare {
	shares := []testShare{newShare(1, smallLength), newShare(2, largeLength), newShare(3, smallLength)}
	for _, share := range shares {
		share.requireWritten(t, store)
	}
	require.NoError(t, store.Quarantine(quarantine.Unknown, shares[2].id))
	return shares
}

func requireAllKept(t *testing.T, store *Store, shares []testShare) {
	for _, quarantined := range store.ListQuarantined() {
		require.NoError(t, store.Restore(quarantined))
	}
	for _, share := range shares {
		share.requireReadable(t, store)
	}
	require.Zero(t, store.GetUsage().UnverifiedCount)
}

func TestOnlyMediaErrorsEraseShares(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EACCES, syscall.EPERM, syscall.EMFILE, syscall.ESTALE} {
		for _, prefix := range []string{"log-", "share-", "quarantine-"} {
			for _, isSealed := range []bool{false, true} {
				t.Run(fmt.Sprint(errno, " ", prefix, isSealed), func(t *testing.T) {
					device := memdisk.New()
					store := openStore(t, device.GetFS())
					shares := writeEachKindOfFile(t, store)
					if isSealed {
						sealAllLogs(t, store)
					}
					device.SetFault(memdisk.Fault{Operations: memdisk.Reads, Err: errno, PathContains: "/shares/" + prefix})
					for restartCount := 0; restartCount < 2 && store != nil; restartCount++ {
						runAllChecks(store, shares)
						_ = store.Compact()
						require.Zero(t, store.GetUsage().DamageCount)
						require.NoError(t, store.Close())
						if restartCount == 0 {
							store, _ = Open(newOptions(device.GetFS(), testDirectory))
						}
					}
					device.SetFault(memdisk.Fault{})
					requireAllKept(t, openStore(t, device.GetFS()), shares)
				})
			}
		}
	}
}

func TestOpenRefusesInaccessibleFiles(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EACCES, syscall.EMFILE} {
		for _, prefix := range []string{"log-", indexName + "/", tombstonesName} {
			device := memdisk.New()
			store := openStore(t, device.GetFS())
			newShare(1, smallLength).requireWritten(t, store)
			sealAllLogs(t, store)
			newShare(2, smallLength).requireWritten(t, store)
			require.NoError(t, store.Close())
			device.SetFault(memdisk.Fault{Operations: memdisk.Lookups, Err: errno, PathContains: "/shares/" + prefix})
			_, err := Open(newOptions(device.GetFS(), testDirectory))
			require.ErrorIs(t, err, errno, prefix)
		}
	}
}

func TestScanDoesNotTakeDescriptorErrorForBadBlock(t *testing.T) {
	files, share := vfs.NewMem(), newShare(1, smallLength)
	store := openStore(t, files)
	share.requireWritten(t, store)
	require.NoError(t, store.Close())
	readCount := 0
	_, err := Open(newOptions(errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileReadAt || getFileKind(operation.Path) != "log" {
			return nil
		}
		if readCount++; readCount <= 2 { // The read of the window, and its repetition.
			return syscall.EIO
		}
		return syscall.EMFILE
	})), testDirectory))
	require.ErrorIs(t, err, syscall.EMFILE)
}

// moveShareFiles moves the files that hold shares. Like mv -n, it replaces none.
func moveShareFiles(t *testing.T, files vfs.FS, source, destination string) {
	names, err := files.List(source)
	require.NoError(t, err)
	require.NoError(t, files.MkdirAll(destination, 0o700))
	for _, name := range names {
		kind, _, _ := strings.Cut(name, "-")
		if _, err := files.Stat(destination + "/" + name); err != nil && (kind == "log" || kind == "share" || kind == "quarantine") {
			require.NoError(t, files.Rename(source+"/"+name, destination+"/"+name))
		}
	}
}

func TestAbsentFilesAreIndexedOnTheirReturn(t *testing.T) {
	for _, returnPoint := range []string{"before the first change", "before the compaction", "after the compaction"} {
		t.Run(returnPoint, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				files, isArmed := vfs.NewMem(), false
				store := openStore(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if isArmed && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
						moveShareFiles(t, files, "/moved", testDirectory)
					}
					return nil
				})))
				shares := writeEachKindOfFile(t, store)
				moveShareFiles(t, files, testDirectory, "/moved")
				isArmed = returnPoint == "before the first change"
				runAllChecks(store, []testShare{shares[1], shares[0]})
				require.Positive(t, store.GetUsage().DamageCount)
				if returnPoint == "after the compaction" {
					require.NoError(t, store.Compact())
				}
				moveShareFiles(t, files, "/moved", testDirectory)
				time.Sleep(time.Minute)
				require.NoError(t, store.Compact())
				requireAllKept(t, store, shares)
				require.NoError(t, store.Close())
				requireAllKept(t, openStore(t, files), shares)
			})
		})
	}
}

func TestSharesErasedWhileAbsentAreErasedOnTheirReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		store := openStore(t, files)
		shares := writeEachKindOfFile(t, store)
		ids := []segment.ID{shares[0].id, shares[1].id, shares[2].id}
		moveShareFiles(t, files, testDirectory, "/moved")
		require.NoError(t, store.Erase(Erasure{Dead: ids}))
		require.NoError(t, store.Compact())
		moveShareFiles(t, files, "/moved", testDirectory)
		require.Error(t, store.CheckErased(ids))
		time.Sleep(time.Minute)
		require.NoError(t, store.Compact())
		require.NoError(t, store.CheckErased(ids))
		for _, share := range shares {
			require.False(t, bytes.Contains(readAllFiles(t, files), share.data[:32]))
		}
	})
}
