package memdisk

import (
	"io/fs"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// createFile returns a new disk with an empty, durable file, which is open for writing.
func createFile(t *testing.T) (*Disk, vfs.File) {
	disk := New()
	require.NoError(t, disk.CreateDirectory("/data", "file"))
	file, err := disk.GetFS().OpenReadWrite("/data/file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	return disk, file
}

func appendBytes(file vfs.File, size int) error {
	_, err := file.Write(make([]byte, size))
	return err
}

func TestCrashKeepsSyncedBytesAndDetachesProcess(t *testing.T) {
	disk, file := createFile(t)
	require.NoError(t, appendBytes(file, 100))
	require.NoError(t, file.Sync())
	require.NoError(t, appendBytes(file, 20))
	image := disk.Copy()
	disk.Crash(0, 1)
	require.NoError(t, appendBytes(file, 3))
	require.NoError(t, file.Sync())
	require.EqualValues(t, 100, disk.CountFileBytes())

	disk.Wipe()
	_, err := disk.GetFS().Stat("/data")
	require.ErrorIs(t, err, fs.ErrNotExist)
	disk.Restore(image)
	require.EqualValues(t, 120, disk.CountFileBytes())
}

func TestFullDiskRefusesOnlyGrowth(t *testing.T) {
	disk, file := createFile(t)
	disk.SetFreeBytes(100)
	require.NoError(t, appendBytes(file, 60))
	require.ErrorIs(t, appendBytes(file, 41), syscall.ENOSPC)
	_, err := file.WriteAt(make([]byte, 100), 0)
	require.NoError(t, err)
	require.NoError(t, disk.GetFS().Remove("/data/file"))
	usage, err := disk.GetFS().GetDiskUsage("/data")
	require.NoError(t, err)
	require.EqualValues(t, 100, usage.AvailBytes)
}

func TestFaultsApplyToSelectedCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, file := createFile(t)
		disk.SetFault(Fault{Err: syscall.EIO, PathContains: "other"})
		require.NoError(t, file.Sync())
		disk.SetFault(Fault{Err: syscall.EIO, Operations: Syncs, Delay: time.Second})
		startTime := time.Now()
		require.NoError(t, appendBytes(file, 1))
		require.ErrorIs(t, file.SyncData(), syscall.EIO)
		require.Equal(t, time.Second, time.Since(startTime))

		disk.SetFault(Fault{IsBlocked: true})
		time.AfterFunc(time.Hour, func() { disk.SetFault(Fault{}) })
		require.NoError(t, file.Sync())
		require.Equal(t, time.Hour+time.Second, time.Since(startTime))
	})
}

// One writer switches Pebble's write-ahead log under its commit mutex while the other waits for that mutex.
func TestSlowWritesDelayOnlySyncedCommitsOfPebble(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := New()
		database, err := pebble.Open("/database", &pebble.Options{FS: disk.GetFS()})
		require.NoError(t, err)
		disk.SetFault(Fault{Operations: Writes, Delay: time.Second})
		startTime := time.Now()
		var writers sync.WaitGroup
		for range 2 {
			writers.Go(func() {
				for range 100 {
					assert.NoError(t, database.Set([]byte("key"), make([]byte, 10_000), pebble.NoSync))
					time.Sleep(time.Millisecond)
				}
			})
		}
		writers.Wait()
		require.Equal(t, 100*time.Millisecond, time.Since(startTime))
		require.NoError(t, database.Set([]byte("key"), nil, pebble.Sync))
		require.Equal(t, 1100*time.Millisecond, time.Since(startTime))
		require.NoError(t, database.Close())
	})
}
