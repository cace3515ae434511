//go:build race

package bubble

import (
	"runtime"
	"sync"
)

// threadLimit counts the running bubbles, and holds GOMAXPROCS from before the first.
var threadLimit struct {
	sync.Mutex
	bubbleCount, previousLimit int
}

// limitThreads runs the process on one processor until restore is called. Go 1.26 runs all timers of a bubble in one
// context of the race detector, which crashes if two processors use it at once.
func limitThreads() (restore func()) {
	threadLimit.Lock()
	defer threadLimit.Unlock()
	if threadLimit.bubbleCount++; threadLimit.bubbleCount == 1 {
		threadLimit.previousLimit = runtime.GOMAXPROCS(1)
	}
	return func() {
		threadLimit.Lock()
		defer threadLimit.Unlock()
		if threadLimit.bubbleCount--; threadLimit.bubbleCount == 0 {
			runtime.GOMAXPROCS(threadLimit.previousLimit)
		}
	}
}
