// Package harddisk models the time that a hard disk takes, below the page cache and a journaling file system of Linux.
// It holds no data. Each method blocks for as long as the corresponding system call would.
//
// Every file is contiguous, and far from every other file. The disk serves its requests in the order of their arrival.
package harddisk

import (
	"errors"
	"time"
)

// Parameters describe a disk.
type Parameters struct {
	SeeksPerSecond float64 `json:"seeks_per_second"`
	BytesPerSecond float64 `json:"bytes_per_second"`
	// CacheBytes limits the clean pages of the page cache.
	CacheBytes int64 `json:"cache_bytes"`
	// PageLifetime evicts a file's page that is unused for so long. Otherwise a small dataset would become ever more cached.
	PageLifetime time.Duration `json:"page_lifetime_ns"`
}

// Validate returns an error unless every parameter is positive.
func (p Parameters) Validate() error {
	if p.SeeksPerSecond > 0 && p.BytesPerSecond > 0 && p.CacheBytes > 0 && p.PageLifetime > 0 {
		return nil
	}
	return errors.New("the disk's seek rate, transfer rate, cache size and page lifetime must be positive")
}

// Counters are a disk's totals.
type Counters struct {
	// SeekCount counts the requests that do not continue the previous one, and the flushes.
	SeekCount, FlushCount   int64
	ReadBytes, WrittenBytes int64
	BusyTime                time.Duration
	// QueuedTime is the work that the disk has yet to do.
	QueuedTime time.Duration
}

// Subtract returns the increase since earlier.
func (c Counters) Subtract(earlier Counters) Counters {
	return Counters{
		c.SeekCount - earlier.SeekCount, c.FlushCount - earlier.FlushCount,
		c.ReadBytes - earlier.ReadBytes, c.WrittenBytes - earlier.WrittenBytes, c.BusyTime - earlier.BusyTime, c.QueuedTime - earlier.QueuedTime,
	}
}

// queue computes the completion time of each request when it arrives.
type queue struct {
	Parameters
	counters Counters
	idleAt   time.Time
	// head is the page after the last transfer. Its file is nil after any other request.
	head pageID
	// flushStart and flushEnd belong to the last flush.
	flushStart, flushEnd time.Time
}

func (q *queue) getSeekTime() time.Duration {
	return time.Duration(float64(time.Second) / q.SeeksPerSecond)
}

func (q *queue) getTransferTime(pageCount int64) time.Duration {
	return time.Duration(float64(pageCount*pageSize) * float64(time.Second) / q.BytesPerSecond)
}

func (q *queue) submitRequest(duration time.Duration) time.Time {
	q.counters.BusyTime += duration
	q.idleAt = selectLater(q.idleAt, time.Now()).Add(duration)
	return q.idleAt
}

// submitTransfer reads or writes pageCount pages. A short gap ahead of the head costs only the time to pass over it.
func (q *queue) submitTransfer(first pageID, pageCount int64, isWrite bool) time.Time {
	positioningTime := q.getSeekTime()
	if first.file == q.head.file && first.index >= q.head.index {
		positioningTime = min(positioningTime, q.getTransferTime(first.index-q.head.index))
	}
	if first != q.head {
		q.counters.SeekCount++
	}
	if isWrite {
		q.counters.WrittenBytes += pageCount * pageSize
	} else {
		q.counters.ReadBytes += pageCount * pageSize
	}
	q.head = pageID{first.file, first.index + pageCount}
	return q.submitRequest(positioningTime + q.getTransferTime(pageCount))
}

// submitSeek accesses a block of the file system's metadata.
func (q *queue) submitSeek() time.Time {
	q.head = pageID{}
	q.counters.SeekCount++
	return q.submitRequest(q.getSeekTime())
}

// submitFlush commits the journal. It joins a flush that has not started yet.
func (q *queue) submitFlush() time.Time {
	if !q.flushStart.After(time.Now()) {
		q.counters.FlushCount++
		q.flushEnd = q.submitSeek()
		q.flushStart = q.flushEnd.Add(-q.getSeekTime())
	}
	return q.flushEnd
}

func selectLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
