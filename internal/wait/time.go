package wait

import (
	"math/rand/v2"
	"time"
)

var processStart = time.Now()

// GetMonotonicTime returns the time since the start of the process. It is positive, so 0 can mean
// "never", and it fits in an atomic integer.
func GetMonotonicTime() time.Duration { return time.Since(processStart) + 1 }

// ApplyJitter returns a random duration from delay/2 up to delay, which must be at least 2 ns.
func ApplyJitter(delay time.Duration) time.Duration { return delay/2 + rand.N(delay/2) }
