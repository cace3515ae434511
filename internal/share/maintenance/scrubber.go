package maintenance

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// maxScrubRate is the highest rate of scrubbing, in bytes per second.
	maxScrubRate = 100 << 20
	// minResumeRate is the lowest rate for the first log of an interrupted pass. A small store spends days on one log otherwise, and each
	// restart would begin it again.
	minResumeRate = 1 << 20
	// readOverhead is the number of bytes that each read is charged beyond its length.
	readOverhead = 4 << 10
	// minScrubSleep keeps a scrub of small shares from waking for each one.
	minScrubSleep = 200 * time.Millisecond
	// scrubRetryInterval is the delay after a share could not be read.
	scrubRetryInterval = 5 * time.Second
	scrubStateName     = "scrub"
)

// scrubState lets a restarted server continue its pass, which takes a week.
type scrubState struct {
	// ScrubbedAt is the start of the last complete pass, and StartedAt that of the current one, or zero.
	ScrubbedAt, StartedAt time.Time
	// LogNumber is the last log that the current pass has finished.
	LogNumber uint64
	// PausedDuration is the sum of the pauses that spread the current pass over its time.
	PausedDuration time.Duration
}

// DiskScrubber verifies every share once per ScrubInterval. The store drops a corrupt share, which repair then rebuilds.
type DiskScrubber struct {
	credentials *identity.Credentials
	store       *store.Store
	logger      *slog.Logger
	published   atomic.Pointer[scrubState]
	// isResuming is set until a pass that an earlier process began has finished a log.
	isResuming bool
}

// NewDiskScrubber returns a DiskScrubber, which does nothing until Run.
func NewDiskScrubber(credentials *identity.Credentials, store *store.Store, logger *slog.Logger) *DiskScrubber {
	scrubber := &DiskScrubber{credentials: credentials, store: store, logger: logger}
	scrubber.published.Store(new(scrubState))
	return scrubber
}

// GetScrubTime returns the start of the last pass that read every share, or zero. No share has gone unchecked since then.
func (s *DiskScrubber) GetScrubTime() time.Time { return s.published.Load().ScrubbedAt }

// GetPassStart returns the start of the pass in progress, or zero.
func (s *DiskScrubber) GetPassStart() time.Time { return s.published.Load().StartedAt }

// Run scrubs until ctx ends. A pass is spread over half the interval, and reads the logs in their order on disk.
func (s *DiskScrubber) Run(ctx context.Context) {
	state := store.LoadState[scrubState](s.store, scrubStateName)
	s.isResuming = !state.StartedAt.IsZero()
	for {
		s.published.Store(new(state))
		interval := s.credentials.GetConfig().Timing.ScrubInterval
		if state.StartedAt.IsZero() {
			// A clock that was set back must not postpone the pass.
			if wait.Sleep(ctx, min(interval, time.Until(state.ScrubbedAt.Add(interval)))) != nil {
				return
			}
			state.StartedAt = time.Now()
			saveState(s.store, s.logger, scrubStateName, state)
			s.published.Store(new(state))
		}
		if err := s.runPass(ctx, &state, interval/2); ctx.Err() != nil {
			return
		} else if err != nil {
			s.logger.Warn("the scrub cannot read, and will try again", "error", err)
			_ = wait.Sleep(ctx, scrubRetryInterval)
		}
	}
}

// runPass continues the pass of state until it is complete, or until a share can be neither verified nor dropped.
func (s *DiskScrubber) runPass(ctx context.Context, state *scrubState, duration time.Duration) error {
	reader := s.store.NewBatchReader()
	defer reader.DropDamaged()
	waitForRate := s.newPacer(ctx, duration, func(pause time.Duration) {
		reader.DropDamaged()
		// The pauses add up to duration, which is half the interval. The pass is late once all else has taken half of the rest.
		reader.IsLate = time.Since(state.StartedAt)-state.PausedDuration > duration/2
		state.PausedDuration += pause
	})
	for {
		number, ids, err := s.store.ListNextLog(state.LogNumber)
		if err := cmp.Or(s.store.CheckHealth(), err); err != nil {
			return err
		}
		if number == 0 {
			*state, s.isResuming = scrubState{ScrubbedAt: state.StartedAt}, false
			saveState(s.store, s.logger, scrubStateName, state)
			return nil
		}
		for _, id := range ids {
			err := reader.Verify(id, waitForRate)
			if code := errcode.GetCode(err); err != nil && code != errcode.NotFound && code != errcode.Corrupt {
				return err
			}
		}
		reader.DropDamaged()
		state.LogNumber, s.isResuming = number, false
		saveState(s.store, s.logger, scrubStateName, state)
	}
}

// newPacer returns a function that spreads reads of the store's largest size over duration. It starts each pause with onPause.
func (s *DiskScrubber) newPacer(ctx context.Context, duration time.Duration, onPause func(pause time.Duration)) func(length int) error {
	var owed time.Duration
	var passRate float64
	return func(length int) error {
		usage := s.store.GetUsage()
		// A rate that fell with each dropped share would prolong the pass of a damaged store.
		passRate = max(passRate, float64(usage.ShareBytes+(usage.ShareCount+1)*readOverhead)/duration.Seconds())
		rate := min(maxScrubRate, passRate)
		if s.isResuming {
			rate = max(rate, minResumeRate)
		}
		if owed += time.Duration(float64(length+readOverhead) / rate * float64(time.Second)); owed < minScrubSleep {
			return ctx.Err()
		}
		end := time.Now().Add(owed)
		onPause(owed)
		owed = 0
		return wait.Sleep(ctx, time.Until(end))
	}
}
