package memdisk

import (
	"io/fs"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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
