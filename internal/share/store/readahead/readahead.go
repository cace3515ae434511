// Package readahead recognizes the long transfers among the reads of one file, also those that arrive as parallel ranges in no
// exact order, which the kernel takes for random reads. It does no I/O.
package readahead

import (
	"sync"

	"github.com/tinmoor/coset/internal/share/store/byterange"
)

// The sizes are those of a share, which has about a fortieth of a file's bytes.
const (
	// A read below minReadLength may be a region query, and is no evidence of a transfer.
	minReadLength = 32 << 10
	// A stream gets readahead from minStreamBytes on: windowFactor times what it has read, within the limits of a window.
	minStreamBytes       = 96 << 10
	windowFactor         = 16
	minWindow, maxWindow = 1 << 20, 4 << 20
	// margin is the distance from the end of the window at which a read starts the next one.
	margin = 256 << 10
	// reach is the distance from a stream within which a read belongs to it. It covers 10 parallel ranges of 8 MiB.
	reach          = 2 << 20
	maxStreamCount = 4
)

type stream struct {
	// span covers the recent reads and windows. prefetched is empty, or its part that the last two windows cover.
	span, prefetched byterange.Range
	byteCount        int64
}

// Tracker is safe for concurrent use. The zero value has seen no read.
type Tracker struct {
	mutex sync.Mutex
	// streams has the most recent first.
	streams [maxStreamCount]stream
}

// findStream returns the position of the stream of read, or of the one to replace, and the stream with read added.
func (t *Tracker) findStream(read byterange.Range) (int, stream) {
	for position, found := range t.streams {
		if found.byteCount > 0 && read.End >= found.span.Start-reach && read.Start <= found.span.End+reach {
			found.span = byterange.New(min(found.span.Start, read.Start), max(found.span.End, read.End))
			found.byteCount += read.End - read.Start
			return position, found
		}
	}
	return maxStreamCount - 1, stream{span: read, byteCount: read.End - read.Start}
}

// PlanWindow returns the range below limit to prefetch before read, which is empty if none is due.
func (t *Tracker) PlanWindow(read byterange.Range, limit int64) (window byterange.Range) {
	if read.End-read.Start < minReadLength {
		return window
	}
	t.mutex.Lock()
	_, current := t.findStream(read)
	t.mutex.Unlock()
	size := min(max(windowFactor*current.byteCount, minWindow), maxWindow)
	switch prefetched := current.prefetched; {
	case current.byteCount < minStreamBytes:
	case prefetched.IsEmpty():
		window = byterange.New(max(current.span.Start, read.Start-reach), read.End+size)
	case read.Start < prefetched.Start:
		window = byterange.New(max(0, min(read.Start, prefetched.Start-minWindow)), prefetched.Start)
	case min(read.End+margin, limit) > prefetched.End:
		window = byterange.New(prefetched.End, max(read.End, prefetched.End)+size)
	}
	// A short rest is not worth a seek of its own.
	if !window.IsEmpty() && window.End >= read.End && window.End+minWindow > limit {
		window.End = limit
	}
	return window
}

// RecordRead adds a read, and the result of PlanWindow that was prefetched for it.
func (t *Tracker) RecordRead(read, window byterange.Range) {
	if read.End-read.Start < minReadLength {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	position, current := t.findStream(read)
	if !window.IsEmpty() {
		if !current.prefetched.IsEmpty() {
			window = byterange.New(min(window.Start, current.prefetched.Start), max(window.End, current.prefetched.End))
		}
		// Older windows may have left the page cache, so a read of them is another stream.
		current.prefetched = byterange.New(max(window.Start, window.End-2*maxWindow-reach), window.End)
		current.span = current.prefetched
	}
	copy(t.streams[1:], t.streams[:position])
	t.streams[0] = current
}
