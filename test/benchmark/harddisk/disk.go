package harddisk

import (
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

// The defaults of Linux and ext4, on a machine with 8 GB of memory.
const (
	commitInterval = 5 * time.Second
	dirtyExpiry    = 30 * time.Second
	maxDirtyPages  = 800 << 20 / pageSize
)

var pathSeed = maphash.MakeSeed()

// Disk is one server's disk. It is safe for concurrent use, as are its Files.
type Disk struct {
	mutex  sync.Mutex
	queue  queue
	cache  *cache
	inodes map[uint64]*inode
	// needsFlush is set by every write and change of metadata since the last flush.
	needsFlush bool
	// needsCheckpoint is set if the journal holds a change of a directory or of the allocated blocks.
	needsCheckpoint bool
}

type inode struct {
	size int64
	// dirtyPages is nil unless expiry is pending.
	dirtyPages map[int64]struct{}
	expiry     *time.Timer
	// writtenAt is the end of the file's last write request.
	writtenAt time.Time
}

// NewDisk returns an idle disk with an empty cache.
func NewDisk(parameters Parameters) *Disk {
	return &Disk{queue: queue{Parameters: parameters}, cache: newCache(parameters), inodes: map[uint64]*inode{}}
}

// runAndWait calls submit under the mutex, and sleeps until the time that it returns.
func (d *Disk) runAndWait(submit func() time.Time) {
	d.mutex.Lock()
	end := submit()
	d.mutex.Unlock()
	if !end.IsZero() {
		time.Sleep(time.Until(end))
	}
}

// GetCounters returns the totals. BusyTime excludes the work that is still queued.
func (d *Disk) GetCounters() Counters {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	counters := d.queue.counters
	counters.QueuedTime = max(0, time.Until(d.queue.idleAt))
	counters.BusyTime -= counters.QueuedTime
	return counters
}

// SetParameters changes the speed of later requests, and evicts every clean page.
func (d *Disk) SetParameters(parameters Parameters) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.queue.Parameters, d.cache = parameters, newCache(parameters)
}

// DropCache evicts every clean page.
func (d *Disk) DropCache() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.cache = newCache(d.queue.Parameters)
}

// LookUpPath costs a seek unless path is cached. A path that isNew is cached without one.
func (d *Disk) LookUpPath(path string, isNew bool) {
	id := pageID{index: int64(maphash.String(pathSeed, path))}
	d.runAndWait(func() (readyAt time.Time) {
		if cached := d.cache.findPage(id); cached != nil {
			readyAt = cached.readyAt
		} else {
			if !isNew {
				readyAt = d.queue.submitSeek()
			}
			d.cache.addPage(id, readyAt)
		}
		d.cache.recordUse(id)
		return readyAt
	})
}

// ChangeMetadata records a creation, removal, rename or allocation. The next flush commits it, within commitInterval, and
// is followed by one seek for all such changes.
func (d *Disk) ChangeMetadata() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.needsCheckpoint {
		time.AfterFunc(commitInterval, func() {
			d.mutex.Lock()
			defer d.mutex.Unlock()
			if d.needsCheckpoint {
				d.commitJournal()
			}
		})
	}
	d.needsFlush, d.needsCheckpoint = true, true
}

func (d *Disk) commitJournal() time.Time {
	if d.needsFlush {
		d.queue.submitFlush()
	}
	if d.needsCheckpoint {
		d.queue.submitSeek()
	}
	d.needsFlush, d.needsCheckpoint = false, false
	return d.queue.flushEnd
}

// Sync is syncfs.
func (d *Disk) Sync() {
	d.runAndWait(func() (end time.Time) {
		for _, file := range d.inodes {
			end = selectLater(end, d.startWriteback(file, 0, math.MaxInt64))
		}
		return end
	})
	d.runAndWait(d.commitJournal)
}

// startWriteback writes the dirty pages from first up to end, and returns the end of all writes of file.
func (d *Disk) startWriteback(file *inode, first, end int64) time.Time {
	indexes := slices.DeleteFunc(slices.Sorted(maps.Keys(file.dirtyPages)), func(index int64) bool { return index < first || index >= end })
	for _, index := range indexes {
		d.writePages(file, index, index+1)
		delete(file.dirtyPages, index)
		d.cache.addPage(pageID{file, index}, time.Time{})
	}
	if file.dirtyPages != nil && len(file.dirtyPages) == 0 {
		file.expiry.Stop()
		file.dirtyPages = nil
	}
	return file.writtenAt
}

func (d *Disk) writePages(file *inode, first, end int64) {
	file.writtenAt, d.needsFlush = d.queue.submitTransfer(pageID{file, first}, end-first, true), true
}

// startRead requests the absent pages from first up to end, and returns the time at which all are present.
func (d *Disk) startRead(file *inode, first, end int64) (readyAt time.Time) {
	_, endOfFile := getPageRange(0, file.size)
	for index := first; index < min(end, endOfFile); index++ {
		id := pageID{file, index}
		if cached := d.cache.findPage(id); cached != nil {
			readyAt = selectLater(readyAt, cached.readyAt)
		} else if _, isDirty := file.dirtyPages[index]; !isDirty {
			readyAt = d.queue.submitTransfer(id, 1, false)
			d.cache.addPage(id, readyAt)
		}
	}
	return readyAt
}

// getPageRange returns the pages that a range touches.
func getPageRange(offset, length int64) (first, end int64) {
	return offset / pageSize, (offset + length + pageSize - 1) / pageSize
}
