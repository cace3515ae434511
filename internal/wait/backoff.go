package wait

import "time"

// minBackoffDelay is the first delay of a Backoff, before jitter.
const minBackoffDelay = 20 * time.Millisecond

// Backoff is a jittered exponential backoff. The zero value starts with the shortest delay. It is not safe for concurrent use.
type Backoff struct{ delay time.Duration }

// GetNextDelay returns the delay after another failure: twice the previous one, and at most maxDelay.
func (b *Backoff) GetNextDelay(maxDelay time.Duration) time.Duration {
	b.delay = min(max(2*b.delay, minBackoffDelay), maxDelay)
	return ApplyJitter(b.delay)
}

// Reset follows a success.
func (b *Backoff) Reset() { b.delay = 0 }
