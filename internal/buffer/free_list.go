package buffer

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// minSharedSize is the capacity from which a class uses a freeList. A sync.Pool keeps one buffer per
// processor that no other processor can take, which for large buffers is hundreds of megabytes.
const minSharedSize = 128 << 10

// isTrimScheduled is set while the next garbage collection will call trimFreeLists.
var isTrimScheduled atomic.Bool

// freeList is a stack of the unused buffers of one class. As in a sync.Pool, a buffer that stays
// unused from one garbage collection to the next is freed.
type freeList struct {
	mutex   sync.Mutex
	buffers []*Buffer
	// idleCount is the number of buffers, at the bottom of the stack, that are unused since the last trim.
	idleCount int
}

func (l *freeList) pop() *Buffer {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	last := len(l.buffers) - 1
	if last < 0 {
		return nil
	}
	buffer := l.buffers[last]
	l.buffers[last] = nil
	l.buffers, l.idleCount = l.buffers[:last], min(l.idleCount, last)
	return buffer
}

func (l *freeList) push(buffer *Buffer) {
	l.mutex.Lock()
	l.buffers = append(l.buffers, buffer)
	l.mutex.Unlock()
	scheduleTrim()
}

// trim drops the idle buffers, and reports whether any remain.
func (l *freeList) trim() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.buffers = append([]*Buffer(nil), l.buffers[l.idleCount:]...)
	l.idleCount = len(l.buffers)
	return l.idleCount > 0
}

func scheduleTrim() {
	if !isTrimScheduled.Load() && !isTrimScheduled.Swap(true) {
		// The object is unreachable at once, so the next collection runs its cleanup.
		runtime.AddCleanup(new(*Buffer), trimFreeLists, struct{}{})
	}
}

func trimFreeLists(struct{}) {
	isTrimScheduled.Store(false)
	for _, p := range []*pool{&messagePool, &plaintextPool} {
		for class := range p.large {
			if p.large[class].trim() {
				scheduleTrim()
			}
		}
	}
}
