package consensus

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// fullDisk fails every call that needs space, from the one at which remainingCount reaches zero.
type fullDisk struct {
	remainingCount, failureCount atomic.Int64
}

func (d *fullDisk) MaybeError(operation errorfs.Op) error {
	switch operation.Kind {
	case errorfs.OpCreate, errorfs.OpReuseForWrite, errorfs.OpFileWrite, errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpLink:
		if d.remainingCount.Add(-1) < 0 {
			d.failureCount.Add(1)
			return syscall.ENOSPC
		}
	}
	return nil
}

func (d *fullDisk) String() string { return "full disk" }

// Each round fills the disk at a later operation of a voter that opens its database, replays its log, installs a
// snapshot, and appends enough to switch its write-ahead log.
func TestDiskFillsAtEachOperation(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := newCluster(t, "")
		c.options.RetainedEntryCount = 10
		c.startAll()
		index := c.listFollowers()[0]
		server, member := c.servers[index], c.getStatus(index).Member
		for operationCount := int64(0); ; operationCount += 2 {
			c.crash(index)
			for sequence := range 15 {
				c.write("filler", fmt.Sprint(sequence))
			}
			disk, value := new(fullDisk), fmt.Sprint(operationCount, strings.Repeat("v", 150<<10))
			disk.remainingCount.Store(operationCount)
			require.NoError(t, c.openHost(index, disk))
			time.Sleep(time.Second)
			c.write("key", value)
			time.Sleep(time.Second)
			failureCount := disk.failureCount.Load()
			require.Less(t, failureCount, int64(20), "the member must not retry in a tight loop")
			disk.remainingCount.Store(1 << 40)
			c.waitUntilHealthy()
			require.Nil(t, server.failure.Load(), "operation %d", operationCount)
			require.Equal(t, member, c.getStatus(index).Member, "operation %d", operationCount)
			c.requireLocalValue(index, "key", value)
			if failureCount == 0 {
				require.Greater(t, operationCount, int64(30))
				return
			}
		}
	})
}

func TestHostClosesOnAFullOrBlockedDisk(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		full, blocked := c.listFollowers()[0], c.listFollowers()[1]
		c.crash(full)
		require.NoError(t, c.openHost(full, new(fullDisk)))
		c.setSyncDelay(time.Hour, blocked)
		c.write("key", "value")
		require.NoError(t, c.getHost(full).Close())
		require.ErrorContains(t, c.getHost(blocked).Close(), "check the disk")
	})
}

func TestReserveIsFreedOnAFullDiskAndAllocatedAgain(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		for _, step := range []struct {
			freeBytes  uint64
			hasReserve bool
		}{{40 << 20, true}, {1 << 20, false}, {40 << 20, false}, {1 << 30, true}} {
			c.servers[0].disk.(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: step.freeBytes})
			time.Sleep(2 * time.Second)
			hasReserve, err := c.getHost(0).hasFile(DatabaseDirectoryName + "/" + reserveFileName)
			require.NoError(t, err)
			require.Equal(t, step.hasReserve, hasReserve, "with %d bytes free", step.freeBytes)
		}
	})
}
