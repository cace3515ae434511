package wait

import (
	"math/rand/v2"
	"time"
)

var processStart = time.Now()

// monotonicOffset keeps the time positive under testing/synctest, whose clock starts in the year 2000.
const monotonicOffset = 100 * 365 * 24 * time.Hour

// GetMonotonicTime returns the time since a fixed instant long before the start of the process. It is positive,
// so 0 can mean "never", and it fits in an atomic integer.
func GetMonotonicTime() time.Duration { return time.Since(processStart) + monotonicOffset }

// ApplyJitter returns a random duration from delay/2 up to delay, which must be at least 2 ns.
func ApplyJitter(delay time.Duration) time.Duration { return delay/2 + rand.N(delay/2) }
