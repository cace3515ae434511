package pebblefs_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/pebblefs"
)

func TestFailedSyncLeavesTheFilesAsAfterACrash(t *testing.T) {
	disk := vfs.NewMem()
	var failsSyncs atomic.Bool
	var reported atomic.Pointer[error]
	files := pebblefs.New(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if failsSyncs.Load() && operation.Kind == errorfs.OpFileSyncData {
			return syscall.EIO
		}
		return nil
	})), pebblefs.Options{OnFailure: func(err error) { reported.Store(&err) }})
	database, err := pebble.Open("db", &pebble.Options{FS: files})
	require.NoError(t, err)
	files.MarkOpen()
	require.NoError(t, database.Set([]byte("before"), nil, pebble.Sync))
	failsSyncs.Store(true)
	require.NoError(t, database.Set([]byte("during"), nil, pebble.Sync))
	require.ErrorIs(t, files.GetFailure(), syscall.EIO)
	require.ErrorIs(t, *reported.Load(), syscall.EIO)
	failsSyncs.Store(false)
	require.NoError(t, database.Set([]byte("after"), nil, pebble.Sync))
	require.NoError(t, database.Close())

	database, err = pebble.Open("db", &pebble.Options{FS: disk})
	require.NoError(t, err)
	_, closer, err := database.Get([]byte("before"))
	require.NoError(t, err)
	require.NoError(t, closer.Close())
	_, _, err = database.Get([]byte("after"))
	require.ErrorIs(t, err, pebble.ErrNotFound)
	require.NoError(t, database.Close())
}

func TestDirectoryIsSyncedBeforeEachChangeOfAMarker(t *testing.T) {
	var isDirectorySynced bool
	var changeCount int
	files := pebblefs.New(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch {
		case operation.Kind == errorfs.OpFileSync && operation.Path == "db":
			isDirectorySynced = true
		case operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpRemove:
			require.True(t, isDirectorySynced || !strings.Contains(operation.Path, "marker."), operation.Path)
			isDirectorySynced, changeCount = false, changeCount+1
		}
		return nil
	})), pebblefs.Options{})
	require.NoError(t, files.MkdirAll("db", 0o700))
	for _, name := range []string{"db/MANIFEST-000001", "db/marker.manifest.000001.MANIFEST-000001"} {
		file, err := files.Create(name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	require.NoError(t, files.Remove("db/marker.manifest.000001.MANIFEST-000001"))
	require.Equal(t, 3, changeCount)
}
