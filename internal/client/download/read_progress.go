package download

import (
	"time"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/wait"
)

// readProgress tracks the timeout of one batch over all its fetches. It belongs to one goroutine.
type readProgress struct {
	segment *openSegment
	time    time.Duration
	// received holds the shares that the failed fetches have received.
	received mrlrc.ShareSet
}

func newReadProgress(s *openSegment) *readProgress {
	return &readProgress{segment: s, time: wait.GetMonotonicTime()}
}

func (p *readProgress) getDeadline() time.Duration {
	return max(p.time, time.Duration(p.segment.progressTime.Load())) + p.segment.downloader.Timeout
}

// recordShares counts a failed fetch as progress at responseTime, if it has received a share that no earlier one has.
func (p *readProgress) recordShares(received mrlrc.ShareSet, responseTime time.Duration) {
	if !received.Subtract(p.received).IsEmpty() {
		p.received, p.time = p.received.Union(received), max(p.time, responseTime)
	}
}
