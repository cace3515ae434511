package store

import (
	"bytes"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

func TestUnreadableShareIsDroppedOnlyWhileTheDiskWorks(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.EBADMSG, syscall.EILSEQ} {
		for failingPath, expected := range map[string]error{
			"share-": errcode.ErrCorrupt, "log-": errcode.ErrCorrupt, "": errcode.ErrUnavailable,
		} {
			device := memdisk.New()
			store, share := openStore(t, device.GetFS()), newShare(1, largeLength)
			if failingPath == "log-" {
				share = newShare(1, smallLength)
			}
			share.requireWritten(t, store)
			device.SetFault(memdisk.Fault{Err: errno, PathContains: "/shares/" + failingPath})
			require.ErrorIs(t, store.Verify(share.id, func(int) error { return nil }), expected, "%v in %q", errno, failingPath)
			_, isStored := store.Stat(share.id)
			require.Equal(t, failingPath == "", isStored)
			require.Equal(t, failingPath == "", store.GetUsage().DamageCount == 0)
			require.NoError(t, store.Close())

			// A file that can be neither read nor removed must not keep the server from starting.
			if failingPath != "" {
				store = openStore(t, device.GetFS())
				require.Empty(t, store.ListIDs())
				device.SetFault(memdisk.Fault{})
			}
		}
	}
}

func TestReserveHoldsAndDeletionFreesSpace(t *testing.T) {
	const reservedBytes, length = 8 << 20, segment.KeyBlockSize + 20*segment.BlockSize
	synctest.Test(t, func(t *testing.T) {
		device := memdisk.New()
		options := newOptions(device.GetFS(), testDirectory)
		options.ReservedSpace = reservedBytes
		device.SetFreeBytes(reservedBytes + 12<<20)
		// The delay keeps many writes between their admission and their effect on the free space.
		device.SetFault(memdisk.Fault{Operations: memdisk.Writes, Delay: time.Millisecond})
		store, err := Open(options)
		require.NoError(t, err)
		defer store.Close()
		for seed := range 200 {
			newShare(seed, length).requireWritten(t, store)
		}
		small := store.ListIDs()
		var writers sync.WaitGroup
		for seed := range 16 {
			writers.Go(func() {
				share := newShare(1000+seed, largeLength)
				_, err := store.Write(share.descriptor, Origin(seed%2), 0, share.data, largeLength)
				assert.Contains(t, []errcode.Code{errcode.OK, errcode.NoSpace}, errcode.GetCode(err))
			})
		}
		writers.Wait()
		for seed := 2000; err == nil; seed++ {
			_, err = newShare(seed, length).write(store)
		}
		require.ErrorIs(t, err, errcode.ErrNoSpace)
		store.monitor.MeasureSpace()
		full := store.monitor.GetSpace()
		require.True(t, full.IsFull)
		require.InDelta(t, reservedBytes+256<<10, full.FreeBytes, 256<<10)

		// A quarter of each log is dead, which a disk with room would not compact.
		require.NoError(t, store.Delete(small[:50]...))
		require.NoError(t, store.Compact())
		store.monitor.MeasureSpace()
		require.Greater(t, store.monitor.GetSpace().FreeBytes, full.FreeBytes+25*length)
		require.False(t, store.monitor.GetSpace().IsFull)
		newShare(5000, length).requireWritten(t, store)
	})
}

// countingFS counts the open files of large shares.
type countingFS struct {
	vfs.FS
	openCount *atomic.Int64
}

type countedFile struct {
	vfs.File
	openCount *atomic.Int64
}

func (c countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := c.FS.Create(name, category)
	if err != nil || !strings.Contains(name, "incomplete-") {
		return file, err
	}
	c.openCount.Add(1)
	return countedFile{file, c.openCount}, nil
}

func (c countedFile) Close() error {
	c.openCount.Add(-1)
	return c.File.Close()
}

func TestPausedRepairKeepsItsRangesInMemory(t *testing.T) {
	timeouts := StagingTimeouts{Idle: time.Second, RepairIdle: time.Minute, Client: time.Hour, Repair: time.Hour}
	synctest.Test(t, func(t *testing.T) {
		store, share := openStore(t, vfs.NewMem()), newShare(1, mediumLength)
		_, err := store.Write(share.descriptor, FromRepair, 0, share.data[:segment.KeyBlockSize], mediumLength)
		require.NoError(t, err)
		for _, isInMemory := range []bool{true, false} {
			time.Sleep(timeouts.RepairIdle / 2)
			store.ExpireIncomplete(timeouts)
			require.Equal(t, isInMemory, store.stagings.GetMemory() > 0)
		}
	})
}

func TestIdleUploadHoldsOnlyCountedDiskSpace(t *testing.T) {
	timeouts := StagingTimeouts{Idle: time.Second, Client: time.Minute, Repair: time.Hour}
	synctest.Test(t, func(t *testing.T) {
		fs := countingFS{vfs.NewMem(), new(atomic.Int64)}
		store, split := openStore(t, fs), segment.GetRowOffset(200)
		renewed, silent := newShare(1, mediumLength), newShare(2, 2*maxInlineLength+segment.KeyBlockSize)
		require.False(t, renewed.writeRange(t, store, 0, split, -1))
		require.False(t, silent.writeRange(t, store, 0, segment.GetRowOffset(3000), -1))
		require.Positive(t, store.stagings.GetMemory())
		require.Positive(t, fs.openCount.Load())

		time.Sleep(timeouts.Client / 2)
		store.ExpireIncomplete(timeouts)
		require.Zero(t, store.stagings.GetMemory())
		require.Zero(t, fs.openCount.Load())
		require.Equal(t, Usage{IncompleteCount: 2, IncompleteBytes: split + segment.GetRowOffset(3000)}, store.GetUsage())

		require.False(t, renewed.writeRange(t, store, 0, 0, -1))
		time.Sleep(timeouts.Client / 2)
		store.ExpireIncomplete(timeouts)
		require.Equal(t, Usage{IncompleteCount: 1, IncompleteBytes: split}, store.GetUsage())
		require.False(t, bytes.Contains(readAllFiles(t, fs), silent.data[:32]))
		_, err := store.Write(silent.descriptor, FromClient, 0, nil, -1)
		require.ErrorIs(t, err, errcode.ErrStale)
		require.True(t, renewed.writeRange(t, store, split, mediumLength, mediumLength))
		renewed.requireReadable(t, store)
	})
}

func TestNearRangesCostOneRead(t *testing.T) {
	readCount := 0
	store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount++
		}
		return nil
	})))
	for length, expectedCount := range map[int64]int{mediumLength: 1, largeLength: 2} {
		share, trailerOffset := newShare(int(length), int(length)), length-16
		share.requireWritten(t, store)
		ranges := []ReadRange{
			{0, make([]byte, segment.KeyBlockSize)}, {segment.GetRowOffset(150), make([]byte, segment.BlockSize)}, {trailerOffset, make([]byte, 16)},
		}
		readCount = 0
		require.NoError(t, store.ReadRanges(share.id, ranges...))
		require.Equal(t, expectedCount, readCount)
		for _, part := range ranges {
			require.Equal(t, share.data[part.Offset:part.getEnd()], part.Destination)
		}
	}
}

func TestZerosAfterTheLastRecordAreCompacted(t *testing.T) {
	fs := vfs.NewMem()
	store, kept := openStore(t, fs), newShare(0, smallLength)
	kept.requireWritten(t, store)
	for seed := 1; seed < 200; seed++ {
		share := newShare(seed, smallLength)
		share.requireWritten(t, store)
		require.NoError(t, store.Delete(share.id))
	}
	require.NoError(t, store.Close())
	store = openStore(t, fs)
	require.NoError(t, store.Compact())
	require.Less(t, len(readAllFiles(t, fs)), minCompactionGain/4)
	kept.requireReadable(t, store)
}

func TestZerosAheadOfTheLastBatchCountForCompaction(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	var ids []segment.ID
	for seed := 0; store.activeLog == nil || store.activeLog.initializedLength-store.activeLog.length < minCompactionGain*3/4; seed++ {
		share := newShare(seed, smallLength)
		share.requireWritten(t, store)
		ids = append(ids, share.id)
	}
	log := store.activeLog.logFile
	require.Less(t, log.length, int64(minCompactionGain*5/4))
	sealAllLogs(t, store)
	require.NoError(t, store.Delete(ids[len(ids)/4:]...))
	require.NoError(t, store.Close())
	store = openStore(t, store.options.FS)
	require.NoError(t, store.Compact())
	require.Nil(t, store.findLog(log.number))
}

func TestSmallWriteCostsOneWriteAndOneSync(t *testing.T) {
	counts := map[errorfs.OpKind]int{}
	store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		counts[operation.Kind]++
		return nil
	})))
	newShare(0, tinyLength).requireWritten(t, store)
	clear(counts)
	newShare(1, tinyLength).requireWritten(t, store)
	writeTinyShares(t, store, 2, 20)
	require.Equal(t, map[errorfs.OpKind]int{errorfs.OpFileWriteAt: 2, errorfs.OpFileSyncData: 2}, counts)
}
