package wait

import "sync/atomic"

// Broadcast wakes all its waiters at once, and costs nothing while there is none. The zero value is ready.
type Broadcast struct{ signal atomic.Pointer[chan struct{}] }

// Watch returns a channel that the next Wake closes.
func (b *Broadcast) Watch() <-chan struct{} {
	for {
		if signal := b.signal.Load(); signal != nil {
			return *signal
		}
		b.signal.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

// Wake does not block.
func (b *Broadcast) Wake() {
	if signal := b.signal.Swap(nil); signal != nil {
		close(*signal)
	}
}
