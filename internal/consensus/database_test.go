package consensus

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"github.com/tinmoor/coset/internal/consensus/storage"
)

func openTestDatabase(t testing.TB, disk vfs.FS) *storage.Database {
	opened := storage.NewDatabase(disk, disk.PathJoin(testDataDirectory, DatabaseDirectoryName), storage.MaxMemTableSize, slog.New(slog.DiscardHandler), func(error) {})
	require.NoError(t, opened.Open())
	return opened
}

// leakedIterators stay reachable, because under the race detector Pebble's finalizers end a process that leaks one.
var leakedIterators []*pebble.Iterator

func TestLeakedTableReferenceIsAnErrorOfClose(t *testing.T) {
	opened := openTestDatabase(t, vfs.NewMem())
	require.NoError(t, opened.Set([]byte("key"), nil, nil))
	require.NoError(t, opened.Flush())
	iterator, err := opened.NewIter(nil)
	require.NoError(t, err)
	require.True(t, iterator.First())
	leakedIterators = append(leakedIterators, iterator)
	require.ErrorContains(t, opened.CloseDatabase(), "close the catalog database")
}

// Each round refuses a later Open or Stat of a voter's start.
func TestPermissionAndDescriptorErrorsDiscardNoDatabase(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EACCES, syscall.EMFILE} {
		t.Run(errno.Error(), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				c := startCluster(t)
				c.write("loaded", "value")
				c.waitUntilHealthy()
				member := c.getStatus(0).Member
				require.NoError(t, c.getHost(0).current.Load().database.Flush())
				c.crash(listIndexes(0, len(c.servers)-1)...)
				disk := c.servers[0].disk.(*vfs.MemFS)
				for failingNumber := int64(1); ; failingNumber++ {
					c.servers[0].disk = disk.CrashClone(vfs.CrashCloneCfg{})
					var operationCount atomic.Int64
					err := c.openHost(0, errorfs.InjectorFunc(func(operation errorfs.Op) error {
						isAffected := operation.Kind == errorfs.OpOpen || operation.Kind == errorfs.OpStat && errno == syscall.EACCES
						if isAffected && operationCount.Add(1) == failingNumber {
							return errno
						}
						return nil
					}))
					if err != nil {
						require.ErrorIs(t, err, errno)
					}
					time.Sleep(5 * time.Second)
					c.crash(0)
					c.servers[0].disk = c.copyDisk(0)
					c.start(0)
					require.Equal(t, member, c.getStatus(0).Member, "operation %d", failingNumber)
					c.crash(0)
					if operationCount.Load() < failingNumber {
						return
					}
				}
			})
		})
	}
}

func TestDescriptorErrorWhileApplyingSuspendsTheMember(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		member := c.getStatus(3).Member
		c.crash(3)
		var isExhausted atomic.Bool
		require.NoError(t, c.openHost(3, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isExhausted.Load() && operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, ".sst") {
				return syscall.EMFILE
			}
			return nil
		})))
		c.write("key", "value")
		c.waitUntilHealthy()
		isExhausted.Store(true)
		_, err := c.getHost(3).current.Load().database.AsyncFlush()
		require.NoError(t, err)
		time.Sleep(time.Second)
		_, err = c.getHost(c.waitForLeader()).Propose(t.Context(), []byte("key"))
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		isExhausted.Store(false)
		c.waitUntilHealthy()
		require.Equal(t, member, c.getStatus(3).Member)
		require.Nil(t, c.servers[3].failure.Load())
	})
}
