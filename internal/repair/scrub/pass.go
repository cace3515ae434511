package scrub

import (
	"context"
	"math"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/topology"
)

// phaseMultiplier is 2^64 divided by the golden ratio. Its multiples spread consecutive placement IDs evenly.
const phaseMultiplier = 0x9e3779b97f4a7c15

// pass is a check of all segments of a placement, in the order of their sequences.
type pass struct {
	startedAt time.Time
	// cursor is the sequence of the last checked segment, and page holds the next ones.
	cursor uint64
	page   []*catalog.IndexEntry
}

// getPeriod returns the number of the placement's current scrub interval, and whether this group runs its pass. The zones
// take turns, so a lying coordinator can suppress only every fifth pass.
func (s *Scrubber) getPeriod(placement topology.PlacementID) (period int64, isResponsible bool) {
	config := s.options.Credentials.GetConfig()
	interval := s.getInterval()
	phase := time.Duration(float64(uint64(placement)*phaseMultiplier) / math.MaxUint64 * float64(interval))
	period = time.Now().Add(-phase).UnixNano() / int64(interval)
	return period, (period+int64(placement))%int64(config.Shape.ZoneCount) == int64(s.zone)
}

// advancePass checks the next chunk of the placement's pass, which it starts if one is due, and reports whether it made progress.
func (s *Scrubber) advancePass(ctx context.Context, placement *topology.Placement) bool {
	current := s.findPass(placement.ID)
	if current == nil {
		return false
	}
	var err error
	if len(current.page) == 0 {
		current.page, err = s.listEntries(ctx, placement.ID, current.cursor, math.MaxUint64)
	}
	chunk := takeChunk(current.page)
	if err == nil {
		err = s.checkChunk(ctx, placement, chunk, checkAll)
	}
	switch {
	case err != nil:
		s.options.Logger.Debug("scrub a placement", "placement", placement.ID, "error", err)
		current.page = nil
		return false
	case len(chunk) == 0:
		s.updateState(placement.ID, func(state *placementState) { state.pass, state.checkedAt = nil, current.startedAt })
		s.options.Logger.Info("scrubbed a placement", "placement", placement.ID, "duration", time.Since(current.startedAt))
	default:
		current.cursor, current.page = chunk[len(chunk)-1].Sequence, current.page[len(chunk):]
	}
	return true
}

// findPass returns the running or due pass of placement, or nil. Only Run's goroutine uses its fields.
func (s *Scrubber) findPass(placement topology.PlacementID) (current *pass) {
	period, isResponsible := s.getPeriod(placement)
	isResponsible = isResponsible && time.Since(s.startedAt) >= s.getDelay(idleDelay)
	s.updateState(placement, func(state *placementState) {
		if state.pass == nil && (state.isPassRequested || isResponsible && period != state.period) {
			state.pass, state.period, state.isPassRequested = &pass{startedAt: time.Now()}, period, false
		}
		current = state.pass
	})
	return current
}
