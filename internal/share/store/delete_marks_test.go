package store

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/deletemark"
	"github.com/tinmoor/coset/internal/vfsfile"
)

func TestEvictedDeleteMarksFailTheListing(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	for sequence := range uint64(deletemark.MaxCount + 1) {
		require.NoError(t, store.MarkDelete(fmt.Sprint(sequence), sequence))
	}
	require.NoError(t, store.MarkDelete("2", 1))
	_, err := store.ListMarkedBuckets(0)
	require.ErrorIs(t, err, errcode.ErrUnavailable)
	buckets, err := store.ListMarkedBuckets(2)
	require.NoError(t, err)
	require.Len(t, buckets, deletemark.MaxCount-1)
}

func TestDeleteMarkUsesTheReservedFileOfAFullDisk(t *testing.T) {
	device := memdisk.New()
	store := openStore(t, device.GetFS())
	require.NoError(t, vfsfile.Replace(store.fs, store.getPath(reservedFileName), make([]byte, reservedFileSize)))
	require.NoError(t, store.Close())
	device.SetFreeBytes(0)
	store = openStore(t, device.GetFS())
	require.NoError(t, store.MarkDelete("bucket", 1))
	buckets, err := store.ListMarkedBuckets(1)
	require.NoError(t, err)
	require.Equal(t, []string{"bucket"}, buckets)
}

func TestRepeatedDeleteMarkWritesOnlyUntilDurable(t *testing.T) {
	device := memdisk.New()
	store := openStore(t, device.GetFS())
	failingSyncs := memdisk.Fault{Operations: memdisk.Syncs, PathContains: deleteMarksName, Err: syscall.EIO}
	require.NoError(t, store.MarkDelete("bucket", 1))
	device.SetFault(failingSyncs)
	require.NoError(t, store.MarkDelete("bucket", 1))
	require.NoError(t, store.MarkDelete("bucket", 0))
	require.Error(t, store.MarkDelete("other", 0))
	// After a failed write or a restart, the file's directory entry may be unsynced.
	require.Error(t, store.MarkDelete("bucket", 1))
	device.SetFault(memdisk.Fault{})
	require.NoError(t, store.MarkDelete("bucket", 1))
	require.NoError(t, store.MarkDelete("bucket", 2))
	require.NoError(t, store.Close())
	store = openStore(t, device.GetFS())
	device.SetFault(failingSyncs)
	require.Error(t, store.MarkDelete("bucket", 2))
	buckets, err := store.ListMarkedBuckets(2)
	require.NoError(t, err)
	require.Equal(t, []string{"bucket"}, buckets)
}
