// Package readahead recognizes the long transfers among the reads of a file, also those that arrive as parallel ranges in no
// exact order, which the kernel takes for random reads.
package readahead

import (
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/share/store/byterange"
	"github.com/tinmoor/coset/internal/wait"
)

// The sizes are those of a share, which has about a fortieth of a file's bytes.
const (
	// A read below minReadLength may be a region query, and is no evidence of a transfer unless it continues a recent read.
	minReadLength   = 32 << 10
	recentReadCount = 64
	// A stream gets readahead from minStreamBytes on: windowFactor times what it has read, up to maxWindow. A page cache that is
	// too small for the windows of all streams lowers that limit, down to minWindow; see cacheEstimate.
	minStreamBytes       = 96 << 10
	windowFactor         = 16
	minWindow, maxWindow = 512 << 10, 4 << 20
	// reach is the distance from a stream within which a read belongs to it. It covers 10 parallel ranges of 8 MiB.
	reach = 2 << 20
	// maxGap is read along, because a hard disk passes over it in half a seek.
	maxGap         = 512 << 10
	maxStreamCount = 16
	// A stream ends after streamTimeout without a read. The disk has finished a window after windowDuration, so a page that
	// is then absent has been evicted. A longer time hides evictions, and a shorter one mistakes a busy disk for them.
	streamTimeout  = 5 * time.Second
	windowDuration = 100 * time.Millisecond
	// trackerCount is far above the number of transfers that one disk can serve.
	trackerCount = 1024
)

type stream struct {
	// span covers the recent reads. prefetched is empty, or covers the last windows.
	span, prefetched     byterange.Range
	byteCount            int64
	readAt, prefetchedAt time.Time
	// lastWindow is the latest window that lay ahead of the reads, and lastPosition the result of cacheEstimate.addWindow for it.
	// firstPosition is that of the first window in prefetched.
	lastWindow                  byterange.Range
	lastPosition, firstPosition int64
}

// Tracker follows the reads of one file. It is safe for concurrent use, and only Prefetch blocks.
type Tracker struct {
	fileNumber uint64
	cache      *cacheEstimate
	// prefetchMutex keeps other reads from cutting a window that is being submitted.
	prefetchMutex wait.Mutex

	mutex sync.Mutex
	// streams and recentReads have the most recent first.
	streams     [maxStreamCount]stream
	recentReads [recentReadCount]byterange.Range
}

// Table holds the trackers of the files that were read last. It is safe for concurrent use, and the zero value is empty.
type Table struct {
	mutex    sync.Mutex
	trackers [trackerCount]*Tracker
	cache    cacheEstimate
}

// GetTracker returns the tracker of a file, whose number is random.
func (t *Table) GetTracker(fileNumber uint64) *Tracker {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slot := &t.trackers[fileNumber%trackerCount]
	if *slot == nil || (*slot).fileNumber != fileNumber {
		*slot = &Tracker{fileNumber: fileNumber, cache: &t.cache}
	}
	return *slot
}

// findStream returns the position of the stream that read belongs to, or -1. The caller holds the mutex.
func (t *Tracker) findStream(read byterange.Range) int {
	return slices.IndexFunc(t.streams[:], func(found stream) bool {
		return found.byteCount > 0 && read.End >= found.span.Start-reach && read.Start <= found.span.End+reach && time.Since(found.readAt) < streamTimeout
	})
}

// RecordRead adds a read, once however often it is called for it.
func (t *Tracker) RecordRead(read byterange.Range) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isTransfer := read.End-read.Start >= minReadLength ||
		slices.ContainsFunc(t.recentReads[:], func(recent byterange.Range) bool { return !recent.IsEmpty() && recent.End == read.Start })
	position := t.findStream(read)
	if slices.Contains(t.recentReads[:], read) && (!isTransfer || position >= 0) {
		return
	}
	copy(t.recentReads[1:], t.recentReads[:])
	if t.recentReads[0] = read; !isTransfer {
		return
	}
	current := stream{span: read}
	if position >= 0 {
		current = t.streams[position]
	} else {
		position = maxStreamCount - 1
	}
	current.span = byterange.New(max(min(current.span.Start, read.Start), read.Start-reach), max(current.span.End, read.End))
	current.byteCount, current.readAt = current.byteCount+read.End-read.Start, time.Now()
	copy(t.streams[1:], t.streams[:position])
	t.streams[0] = current
}

// planWindow returns the range below limit to prefetch before read, which is empty if none is due.
func (s *stream) planWindow(cache *cacheEstimate, read byterange.Range, limit int64) (window byterange.Range) {
	size := min(windowFactor*s.byteCount, cache.getWindowLimit(s.lastWindow, s.lastPosition))
	switch {
	case s.byteCount < minStreamBytes:
		return window
	case s.prefetched.IsEmpty():
		window = byterange.New(min(s.span.Start, read.Start), max(s.span.End, read.End)+size)
	case read.Start < s.prefetched.Start:
		window = byterange.New(max(0, min(read.Start, s.prefetched.Start-size/2)), s.prefetched.Start)
	case min(read.End+size/16, limit) > s.prefetched.End:
		window = byterange.New(s.prefetched.End, max(read.End, s.prefetched.End)+size)
	default:
		return window
	}
	// A short rest at either end is not worth a seek of its own.
	if s.prefetched.IsEmpty() && window.Start < min(size, maxGap) {
		window.Start = 0
	}
	if window.End > read.End && window.End+size/2 > limit {
		window.End = limit
	}
	return window
}

// IsWindowDue reports whether Prefetch would submit a window for a recorded read, if the last one is still cached.
func (t *Tracker) IsWindowDue(read byterange.Range, limit int64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	position := t.findStream(read)
	return position >= 0 && !t.streams[position].planWindow(t.cache, read, limit).IsEmpty()
}

// DetectEviction restarts the stream of a recorded read that its windows should have cached, if isUncached reports that an offset is not.
func (t *Tracker) DetectEviction(read byterange.Range, isUncached func(offset int64) bool) {
	// The neighboring reads have loaded the first and the last page.
	offset := (read.Start + read.End) / 2
	findCoveringStream := func() *stream {
		if position := t.findStream(read); position >= 0 && t.streams[position].mustBeCached(offset) {
			return &t.streams[position]
		}
		return nil
	}
	t.mutex.Lock()
	isCovered := findCoveringStream() != nil
	t.mutex.Unlock()
	if !isCovered || !isUncached(offset) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current := findCoveringStream(); current != nil {
		if offset >= current.lastWindow.Start {
			t.cache.recordEviction(current.lastWindow, current.lastPosition)
		} else {
			t.cache.recordEviction(current.prefetched, current.firstPosition)
		}
		current.span, current.prefetched, current.lastWindow = read, byterange.Range{}, byterange.Range{}
	}
}

// Prefetch precedes a read that goes to the disk. If a window below limit is due, it passes that to submit and returns it.
func (t *Tracker) Prefetch(read byterange.Range, limit int64, submit func(byterange.Range)) (window byterange.Range) {
	t.prefetchMutex.Lock()
	defer t.prefetchMutex.Unlock()
	t.mutex.Lock()
	if position := t.findStream(read); position >= 0 {
		current := &t.streams[position]
		window = current.planWindow(t.cache, read, limit)
		current.addWindow(t.cache, window)
	}
	t.mutex.Unlock()
	if !window.IsEmpty() {
		submit(window)
	}
	return window
}

func (s *stream) mustBeCached(offset int64) bool {
	return offset >= s.prefetched.Start && offset < s.prefetched.End && time.Since(s.prefetchedAt) >= windowDuration
}

func (s *stream) addWindow(cache *cacheEstimate, window byterange.Range) {
	if window.IsEmpty() {
		return
	}
	position := cache.addWindow(window)
	if window.End > s.prefetched.End {
		cache.recordRenewal(s.lastWindow, s.lastPosition, position)
		s.lastWindow, s.lastPosition = window, position
	}
	if s.prefetched.IsEmpty() {
		s.firstPosition = position
	} else {
		window = byterange.New(min(window.Start, s.prefetched.Start), max(window.End, s.prefetched.End))
	}
	s.prefetched, s.prefetchedAt = window, time.Now()
}
