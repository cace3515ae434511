package harddisk

import (
	"math"
	"time"
)

const (
	// DefaultReadaheadBytes is the default of read_ahead_kb.
	DefaultReadaheadBytes = 128 << 10
	// maxPrefetchBytes is the default of max_sectors_kb, to which Linux cuts each request for readahead.
	maxPrefetchBytes = 1280 << 10
)

// File is an open file or directory. In a range, a length of 0 means the rest of the file.
type File struct {
	disk     *Disk
	inode    *inode
	isDirect bool
	// readEnd is the offset after the last read. readaheadEnd is the page after the last readahead, which had windowPages.
	readEnd, readaheadEnd       int64
	windowPages, maxWindowPages int64
}

// OpenFile returns a File for the inode with that number, whose size is size. isDirect selects O_DIRECT.
func (d *Disk) OpenFile(number uint64, size int64, isDirect bool) *File {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.inodes[number] == nil {
		d.inodes[number] = new(inode)
	}
	d.inodes[number].size = max(d.inodes[number].size, size)
	return &File{disk: d, inode: d.inodes[number], isDirect: isDirect, maxWindowPages: DefaultReadaheadBytes / pageSize}
}

// SetReadahead sets the largest window of readahead.
func (f *File) SetReadahead(byteCount int64) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	f.maxWindowPages = byteCount / pageSize
}

// Read waits for a range, whose length is positive.
func (f *File) Read(offset, length int64) {
	f.disk.runAndWait(func() time.Time {
		defer f.recordUse(offset, length)
		return f.startRead(offset, length)
	})
}

// TryRead is Read with RWF_NOWAIT. It reports whether the range is cached, and otherwise starts to read it.
func (f *File) TryRead(offset, length int64) bool {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if f.startRead(offset, length).After(time.Now()) {
		return false
	}
	f.recordUse(offset, length)
	return true
}

func (f *File) startRead(offset, length int64) time.Time {
	first, end := getPageRange(offset, length)
	if f.isDirect {
		return f.disk.queue.submitTransfer(pageID{f.inode, first}, end-first, false)
	}
	readyAt := f.disk.startRead(f.inode, first, end)
	// A sequential reader stays one to two windows behind the readahead. The window grows from 4 times the read.
	if first != f.readEnd/pageSize {
		f.windowPages, f.readaheadEnd = 0, 0
	} else if f.readaheadEnd-end < max(1, f.windowPages) {
		f.windowPages = min(f.maxWindowPages, max(2*f.windowPages, 4*(end-first)))
		start := max(end, f.readaheadEnd)
		f.readaheadEnd = start + f.windowPages
		f.disk.startRead(f.inode, start, f.readaheadEnd)
	}
	return readyAt
}

func (f *File) recordUse(offset, length int64) {
	f.readEnd = offset + length
	for index, end := getPageRange(offset, length); index < end; index++ {
		f.disk.cache.recordUse(pageID{f.inode, index})
	}
}

func (f *File) getPageRange(offset, length int64) (first, end int64) {
	first, end = getPageRange(offset, length)
	if _, endOfFile := getPageRange(0, f.inode.size); length == 0 || end > endOfFile {
		end = endOfFile
	}
	return first, end
}

// Prefetch starts to read a range, as readahead and POSIX_FADV_WILLNEED do.
func (f *File) Prefetch(offset, length int64) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	first, end := f.getPageRange(offset, length)
	f.disk.startRead(f.inode, first, min(end, first+maxPrefetchBytes/pageSize))
}

// Write makes a range dirty, whose length is positive. It first reads the stored pages that it covers only partly.
func (f *File) Write(offset, length int64) {
	d, file := f.disk, f.inode
	first, end := getPageRange(offset, length)
	d.runAndWait(func() (readyAt time.Time) {
		storedSize := file.size
		defer func() { file.size = max(storedSize, offset+length) }()
		if f.isDirect {
			d.writePages(file, first, end)
			return file.writtenAt
		}
		if offset%pageSize != 0 {
			readyAt = d.startRead(file, first, first+1)
		}
		if (offset+length)%pageSize != 0 && offset+length < storedSize {
			readyAt = selectLater(readyAt, d.startRead(file, end-1, end))
		}
		f.markDirty(first, end)
		if len(file.dirtyPages) > maxDirtyPages {
			return d.startWriteback(file, 0, math.MaxInt64)
		}
		return readyAt
	})
}

func (f *File) markDirty(first, end int64) {
	file := f.inode
	if file.dirtyPages == nil {
		file.dirtyPages, file.expiry = map[int64]struct{}{}, time.AfterFunc(dirtyExpiry, func() { f.StartWriteback(0, 0) })
	}
	for index := first; index < end; index++ {
		file.dirtyPages[index] = struct{}{}
	}
}

// StartWriteback is SYNC_FILE_RANGE_WRITE.
func (f *File) StartWriteback(offset, length int64) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	first, end := f.getPageRange(offset, length)
	f.disk.startWriteback(f.inode, first, end)
}

// WaitForWriteback waits for the file's writes that have started.
func (f *File) WaitForWriteback() {
	f.disk.runAndWait(func() time.Time { return f.inode.writtenAt })
}

// Sync is fsync and fdatasync. It costs nothing if the disk has nothing to flush.
func (f *File) Sync() {
	f.StartWriteback(0, 0)
	f.WaitForWriteback()
	f.disk.runAndWait(func() time.Time {
		// A flush that was queued ahead of the file's last write does not cover it.
		f.disk.needsFlush = f.disk.needsFlush || f.inode.writtenAt.After(f.disk.queue.flushStart)
		return f.disk.commitJournal()
	})
}

// Evict is POSIX_FADV_DONTNEED: it drops the clean pages of a range, and starts to write the dirty ones.
func (f *File) Evict(offset, length int64) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	first, end := f.getPageRange(offset, length)
	for index := first; index < end; index++ {
		f.disk.cache.removePage(pageID{f.inode, index})
	}
	f.disk.startWriteback(f.inode, first, end)
}

// PunchHole frees a range. Like ext4, it first writes the range's dirty pages.
func (f *File) PunchHole(offset, length int64) {
	f.StartWriteback(offset, length)
	f.WaitForWriteback()
	f.Evict(offset, length)
	f.disk.ChangeMetadata()
}

// Truncate sets the size, and discards the pages after it.
func (f *File) Truncate(size int64) {
	defer f.disk.ChangeMetadata()
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	for index, end := f.getPageRange(size+pageSize-1, 0); index < end; index++ {
		f.disk.cache.removePage(pageID{f.inode, index})
		delete(f.inode.dirtyPages, index)
	}
	f.inode.size = size
}
