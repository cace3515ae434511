package harddisk

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The test disk takes seekTime for a seek and pageTime for a page, and caches cachePages.
const (
	seekTime, pageTime = 10 * time.Millisecond, 20 * time.Microsecond
	cachePages         = 1024
	fileSize           = 1 << 30
)

// runWithDisk calls run in virtual time, with a stored file that is not cached.
func runWithDisk(t *testing.T, name string, run func(t *testing.T, disk *Disk, file *File)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			disk := NewDisk(Parameters{SeeksPerSecond: 100, BytesPerSecond: pageSize / pageTime.Seconds(), CacheBytes: cachePages * pageSize, PageLifetime: time.Second})
			run(t, disk, disk.OpenFile(1, fileSize, false))
		})
	})
}

// requireDuration runs the operations concurrently. Its tolerance covers the rounding of each page's time.
func requireDuration(t *testing.T, expected time.Duration, operations ...func()) {
	t.Helper()
	start := time.Now()
	var group sync.WaitGroup
	for _, operation := range operations {
		group.Go(operation)
	}
	group.Wait()
	require.InDelta(t, expected, time.Since(start), float64(pageTime/2))
}

func newRead(file *File, first, pageCount int64) func() {
	return func() { file.Read(first*pageSize, pageCount*pageSize) }
}

func TestReads(t *testing.T) {
	runWithDisk(t, "a random read costs a seek and its pages, once", func(t *testing.T, disk *Disk, file *File) {
		requireDuration(t, seekTime+3*pageTime, func() { file.Read(9000*pageSize+1, 2*pageSize) })
		requireDuration(t, 0, newRead(file, 9000, 3))
		require.Equal(t, int64(3*pageSize), disk.GetCounters().ReadBytes)
		disk.DropCache()
		requireDuration(t, seekTime+3*pageTime, newRead(file, 9000, 3))
	})
	runWithDisk(t, "files share one queue, and readers of one page share its read", func(t *testing.T, disk *Disk, file *File) {
		requireDuration(t, 2*(seekTime+pageTime), newRead(file, 9, 1), newRead(file, 9, 1), newRead(disk.OpenFile(2, fileSize, false), 10, 1))
	})
	runWithDisk(t, "a short gap ahead costs its transfer time, and one behind a seek", func(t *testing.T, disk *Disk, file *File) {
		newRead(file, 100, 1)()
		requireDuration(t, 10*pageTime, newRead(file, 110, 1))
		requireDuration(t, seekTime+pageTime, newRead(file, 105, 1))
		require.Equal(t, int64(3), disk.GetCounters().SeekCount)
	})
	runWithDisk(t, "a scan costs one seek, and readahead overlaps the reader's work", func(t *testing.T, disk *Disk, file *File) {
		requireDuration(t, seekTime+8*pageTime+500*16*pageTime, func() {
			for index := range int64(500) {
				newRead(file, 8*index, 8)()
				time.Sleep(16 * pageTime)
			}
		})
		require.Equal(t, int64(1), disk.GetCounters().SeekCount)
		require.LessOrEqual(t, disk.GetCounters().ReadBytes, int64(4000*pageSize+2*DefaultReadaheadBytes))
	})
	runWithDisk(t, "readahead ends at the end of the file, and can be disabled", func(t *testing.T, disk *Disk, file *File) {
		newRead(disk.OpenFile(2, 2*pageSize, false), 0, 1)()
		file.SetReadahead(0)
		newRead(file, 0, 1)()
		require.Equal(t, int64(3*pageSize), disk.GetCounters().ReadBytes)
	})
	runWithDisk(t, "a miss without waiting starts the read", func(t *testing.T, _ *Disk, file *File) {
		requireDuration(t, 0, func() { require.False(t, file.TryRead(pageSize, 1)) })
		time.Sleep(seekTime)
		require.False(t, file.TryRead(pageSize, 1))
		time.Sleep(pageTime)
		require.True(t, file.TryRead(pageSize, 1))
	})
	runWithDisk(t, "a prefetch does not wait, and is limited", func(t *testing.T, disk *Disk, file *File) {
		requireDuration(t, 0, func() { file.Prefetch(pageSize, 0) })
		require.Equal(t, Counters{SeekCount: 1, ReadBytes: maxPrefetchBytes, QueuedTime: seekTime + maxPrefetchBytes/pageSize*pageTime}, disk.GetCounters())
		requireDuration(t, seekTime+5*pageTime, newRead(file, 5, 1))
	})
	runWithDisk(t, "direct reads are not cached", func(t *testing.T, disk *Disk, _ *File) {
		read := newRead(disk.OpenFile(1, fileSize, true), 5, 1)
		requireDuration(t, 2*(seekTime+pageTime), read, read)
	})
}

func TestCache(t *testing.T) {
	runWithDisk(t, "a scan evicts only pages that were used once", func(t *testing.T, _ *Disk, file *File) {
		newRead(file, 10, 1)()
		newRead(file, 20, 1)()
		newRead(file, 10, 1)()
		newRead(file, 100, 2*cachePages)()
		requireDuration(t, 0, newRead(file, 10, 1))
		requireDuration(t, seekTime+pageTime, newRead(file, 20, 1))
		file.Evict(0, 0)
		requireDuration(t, seekTime+pageTime, newRead(file, 10, 1))
	})
	runWithDisk(t, "each use renews a page's lifetime", func(t *testing.T, _ *Disk, file *File) {
		newRead(file, 10, 1)()
		for range 2 {
			time.Sleep(time.Second)
			requireDuration(t, 0, newRead(file, 10, 1))
		}
		time.Sleep(time.Second + 1)
		requireDuration(t, seekTime+pageTime, newRead(file, 10, 1))
	})
	runWithDisk(t, "the first lookup of a stored path costs a seek", func(t *testing.T, disk *Disk, _ *File) {
		requireDuration(t, seekTime, func() {
			disk.LookUpPath("stored", false)
			disk.LookUpPath("stored", false)
			disk.LookUpPath("new", true)
			disk.LookUpPath("new", false)
		})
	})
}

func TestWrites(t *testing.T) {
	runWithDisk(t, "a sync costs the data and a flush", func(t *testing.T, disk *Disk, file *File) {
		requireDuration(t, 0, func() { file.Write(fileSize, 50*pageSize) }, func() { file.Write(fileSize+50*pageSize, 50*pageSize) })
		requireDuration(t, 0, newRead(file, fileSize/pageSize, 100))
		requireDuration(t, 2*seekTime+100*pageTime, file.Sync)
		requireDuration(t, 0, file.Sync)
		require.Equal(t, Counters{SeekCount: 2, FlushCount: 1, WrittenBytes: 100 * pageSize, BusyTime: 2*seekTime + 100*pageTime}, disk.GetCounters())
	})
	runWithDisk(t, "concurrent syncs share a flush", func(t *testing.T, disk *Disk, _ *File) {
		var syncs []func()
		for number := range uint64(4) {
			file := disk.OpenFile(2+number, 0, false)
			file.Write(0, pageSize)
			syncs = append(syncs, file.Sync)
		}
		requireDuration(t, 4*(seekTime+pageTime)+seekTime, syncs...)
	})
	runWithDisk(t, "writeback occupies the disk, and needs a flush", func(t *testing.T, _ *Disk, file *File) {
		file.Write(0, 100*pageSize)
		requireDuration(t, 0, func() { file.StartWriteback(0, 60*pageSize) })
		requireDuration(t, seekTime+60*pageTime, file.WaitForWriteback)
		requireDuration(t, 40*pageTime+seekTime, file.Sync)
	})
	runWithDisk(t, "a partial write reads its page", func(t *testing.T, _ *Disk, file *File) {
		requireDuration(t, seekTime+pageTime, func() { file.Write(pageSize+1, 1) })
		requireDuration(t, 0, func() { file.Write(fileSize, 1) })
	})
	runWithDisk(t, "dirty pages expire", func(t *testing.T, disk *Disk, file *File) {
		file.Write(0, pageSize)
		time.Sleep(dirtyExpiry - 1)
		require.Zero(t, disk.GetCounters())
		time.Sleep(2 * time.Nanosecond)
		require.Equal(t, int64(pageSize), disk.GetCounters().WrittenBytes)
	})
	runWithDisk(t, "a writer with too many dirty pages waits", func(t *testing.T, _ *Disk, file *File) {
		requireDuration(t, 0, func() { file.Write(0, maxDirtyPages*pageSize) })
		requireDuration(t, seekTime+(maxDirtyPages+1)*pageTime, func() { file.Write(maxDirtyPages*pageSize, pageSize) })
	})
	runWithDisk(t, "changes of metadata share a commit and a checkpoint", func(t *testing.T, disk *Disk, file *File) {
		disk.ChangeMetadata()
		file.PunchHole(0, pageSize)
		requireDuration(t, seekTime, file.Sync)
		file.Write(0, pageSize)
		file.Truncate(0)
		time.Sleep(2 * dirtyExpiry)
		require.Equal(t, Counters{SeekCount: 4, FlushCount: 2, BusyTime: 4 * seekTime}, disk.GetCounters())
	})
}
