package disk

import (
	"log/slog"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/errcode"
)

// runMonitor calls test in virtual time, with a running monitor of device.
func runMonitor(t *testing.T, test func(t *testing.T, device *memdisk.Disk, monitor *Monitor)) {
	synctest.Test(t, func(t *testing.T) {
		device := memdisk.New()
		require.NoError(t, device.CreateDirectory("/data"))
		monitor := NewMonitor(Options{FS: device.GetFS(), Directory: "/data", ReservedSpace: 8 << 20, Logger: slog.New(slog.DiscardHandler)})
		var task sync.WaitGroup
		task.Go(func() { assert.NoError(t, monitor.Run(t.Context(), func() error { return nil })) })
		t.Cleanup(task.Wait)
		defer device.SetFault(memdisk.Fault{})
		test(t, device, monitor)
	})
}

func TestIdleDiskFailsWithAnyErrorAndRecovers(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.EROFS, syscall.ENXIO, syscall.EBADMSG, syscall.ESTALE} {
		for _, operations := range []memdisk.Operation{memdisk.Reads, memdisk.Writes, memdisk.Syncs, memdisk.Lookups} {
			runMonitor(t, func(t *testing.T, device *memdisk.Disk, monitor *Monitor) {
				time.Sleep(time.Second)
				require.NoError(t, monitor.GetHealth().Failure)
				device.SetFault(memdisk.Fault{Operations: operations, Err: errno})
				time.Sleep(3 * time.Second)
				require.ErrorIs(t, monitor.GetHealth().Failure, errno)
				device.SetFault(memdisk.Fault{})
				time.Sleep(minRecoveryDelay + time.Second)
				require.NoError(t, monitor.GetHealth().Failure)
			})
		}
	}
}

func TestLackOfSpaceOrDescriptorsIsNoFailure(t *testing.T) {
	for errno, isFull := range map[syscall.Errno]bool{syscall.ENOSPC: true, syscall.EDQUOT: true, syscall.EMFILE: false} {
		runMonitor(t, func(t *testing.T, device *memdisk.Disk, monitor *Monitor) {
			device.SetFault(memdisk.Fault{Operations: memdisk.Writes, Err: errno})
			time.Sleep(time.Minute)
			require.NoError(t, monitor.GetHealth().Failure)
			require.Equal(t, isFull, monitor.GetSpace().IsFull)
		})
	}
}

func TestBlockedDiskIsFirstSlowAndThenFailed(t *testing.T) {
	runMonitor(t, func(t *testing.T, device *memdisk.Disk, monitor *Monitor) {
		device.SetFault(memdisk.Fault{Operations: memdisk.Syncs, IsBlocked: true})
		time.Sleep(4 * time.Second)
		require.Greater(t, monitor.GetHealth().ServiceTime, 100*time.Millisecond)
		require.NoError(t, monitor.GetHealth().Failure)
		time.Sleep(blockedTimeout + 2*time.Second)
		require.ErrorContains(t, monitor.GetHealth().Failure, "blocked")
		device.SetFault(memdisk.Fault{})
		time.Sleep(time.Second)
		require.NoError(t, monitor.GetHealth().Failure)
	})
}

func TestServiceTimeSeparatesBusyFromSlow(t *testing.T) {
	runMonitor(t, func(t *testing.T, device *memdisk.Disk, monitor *Monitor) {
		device.SetFault(memdisk.Fault{Operations: memdisk.Syncs, Delay: 400 * time.Millisecond})
		time.Sleep(6 * time.Second)
		require.InDelta(t, 400*time.Millisecond, monitor.GetHealth().ServiceTime, float64(150*time.Millisecond))

		// The same latency for each sync is a healthy rate if it covers 16 MiB.
		file, err := monitor.GetFS().Create("/data/rebuilt", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		for data, end := make([]byte, 16<<20), time.Now().Add(4*time.Second); time.Now().Before(end); {
			_, err := file.WriteAt(data, 0)
			require.NoError(t, err)
			require.NoError(t, file.SyncData())
		}
		require.Less(t, monitor.GetHealth().ServiceTime, 20*time.Millisecond)
		require.Equal(t, 400*time.Millisecond, monitor.GetHealth().ProbeTime)
	})
}

func TestManyReadErrorsFailTheDiskInsteadOfItsShares(t *testing.T) {
	runMonitor(t, func(t *testing.T, _ *memdisk.Disk, monitor *Monitor) {
		for range maxReadErrorCount {
			require.True(t, monitor.IsLocalDamage(syscall.EIO))
		}
		require.False(t, monitor.IsLocalDamage(syscall.EIO))
		time.Sleep(time.Second)
		require.ErrorIs(t, monitor.GetHealth().Failure, syscall.EIO)
	})
}

func TestReservationCountsUntilAMeasurementIncludesItsWrite(t *testing.T) {
	runMonitor(t, func(t *testing.T, device *memdisk.Disk, monitor *Monitor) {
		device.SetFreeBytes(12 << 20)
		time.Sleep(time.Second)
		first, err := monitor.Reserve(ForShares, 3<<20)
		require.NoError(t, err)
		time.Sleep(time.Second)
		synctest.Wait() // A measurement is due at the same instant.
		_, err = monitor.Reserve(ForShares, 3<<20)
		require.ErrorIs(t, err, errcode.ErrNoSpace)
		require.True(t, monitor.GetSpace().IsFull)
		_, err = monitor.Reserve(ForReclamation, 6<<20)
		require.ErrorIs(t, err, errcode.ErrNoSpace)
		borrowed, err := monitor.Reserve(ForReclamation, 3<<20)
		require.NoError(t, err)
		first.Release()
		borrowed.Release()
		_, err = monitor.Reserve(ForShares, 3<<20)
		require.NoError(t, err)
	})
}

func TestRefusedLargeWriteDoesNotKeepTheDiskFull(t *testing.T) {
	runMonitor(t, func(t *testing.T, device *memdisk.Disk, monitor *Monitor) {
		device.SetFreeBytes(9 << 20)
		time.Sleep(time.Second)
		_, err := monitor.Reserve(ForShares, 3<<20)
		require.ErrorIs(t, err, errcode.ErrNoSpace)
		time.Sleep(exhaustionDelay / 2)
		require.True(t, monitor.GetSpace().IsFull)
		time.Sleep(exhaustionDelay)
		require.False(t, monitor.GetSpace().IsFull)
	})
}
