package buffer

import "sync/atomic"

// Poison is the text that fills unused buffers after EnablePoisoning.
const Poison = "POISONED"

var isPoisoning atomic.Bool

// EnablePoisoning fills every buffer with Poison when it is made and when it is released, so that a test notices
// a use after Release and bytes that are sent without having been written. It costs one more pass over each buffer.
func EnablePoisoning() { isPoisoning.Store(true) }

func (b *Buffer) fillWithPoison() {
	if !isPoisoning.Load() {
		return
	}
	for filled := copy(b.storage, Poison); filled < len(b.storage); {
		filled += copy(b.storage[filled:], b.storage[:filled])
	}
}
