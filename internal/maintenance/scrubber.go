package maintenance

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/segment"
	"github.com/tinmoor/coset/internal/store"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// maxScrubRate is the highest rate of scrubbing, in bytes per second.
	maxScrubRate = 100 << 20
	// readOverhead is the number of bytes that each read is charged beyond its length.
	readOverhead = 4 << 10
	// minScrubSleep keeps a scrub of small shares from waking for each one.
	minScrubSleep = 200 * time.Millisecond
)

// Scrubber verifies every share once per ScrubInterval. The store drops a corrupt share, which repair then rebuilds.
type Scrubber struct {
	credentials *identity.Credentials
	store       *store.Store
	logger      *slog.Logger
	scrubbedAt  atomic.Int64
}

// NewScrubber returns a Scrubber, which does nothing until Run.
func NewScrubber(credentials *identity.Credentials, store *store.Store, logger *slog.Logger) *Scrubber {
	return &Scrubber{credentials: credentials, store: store, logger: logger}
}

// GetScrubTime returns the start of the last complete pass, or 0. No share has gone unchecked since before then.
func (s *Scrubber) GetScrubTime() catalog.Timestamp { return catalog.Timestamp(s.scrubbedAt.Load()) }

// Run scrubs until ctx ends. A pass is spread over half the interval and takes the shares in a random order, so that
// frequent restarts neglect no particular share.
func (s *Scrubber) Run(ctx context.Context) {
	for {
		start, interval := time.Now(), s.credentials.GetConfig().Timing.ScrubInterval
		if s.runPass(ctx, interval/2) != nil {
			return
		}
		s.scrubbedAt.Store(int64(catalog.NewTimestamp(start)))
		if wait.Sleep(ctx, interval-time.Since(start)) != nil {
			return
		}
	}
}

func (s *Scrubber) runPass(ctx context.Context, duration time.Duration) error {
	ids, usage := s.store.ListIDs(), s.store.GetUsage()
	rate := min(maxScrubRate, float64(usage.ShareBytes+int64(len(ids))*readOverhead)/duration.Seconds())
	var owed time.Duration
	waitForRate := func(length int) error {
		if owed += time.Duration(float64(length+readOverhead) / rate * float64(time.Second)); owed < minScrubSleep {
			return ctx.Err()
		}
		defer func() { owed = 0 }()
		return wait.Sleep(ctx, owed)
	}
	for _, id := range ids {
		// A removed log stays readable through its open descriptor, so Verify alone would not notice.
		err := s.store.DropMissing([]segment.ID{id})
		if err == nil {
			err = s.store.Verify(id, waitForRate)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if code := errcode.GetCode(err); err != nil && code != errcode.NotFound && code != errcode.Corrupt {
			s.logger.Warn("scrub a share", "segment", id.String(), "error", err)
		}
	}
	return nil
}
