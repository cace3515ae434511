package scrub

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

// phaseMultiplier is 2^64 divided by the golden ratio. Its multiples spread consecutive placement IDs evenly.
const phaseMultiplier = 0x9e3779b97f4a7c15

// pass is a group's latest check of all segments that a placement had at StartedAt, in the order of their sequences.
type pass struct {
	Placement topology.PlacementID
	// StepCount grows with every change, so that the newest copy has the highest.
	StepCount uint64
	// CheckedAt is the StartedAt of the last pass that checked every stored share.
	StartedAt, CheckedAt catalog.Timestamp
	// The segments in (Cursor, End] remain. Some in (SkippedAfter, SkippedEnd] were checked without all their shares.
	Cursor, End              uint64
	SkippedAfter, SkippedEnd uint64
	// BeganDuringMove means that segments were moving to the placement at StartedAt. The pass misses those that arrive later.
	BeganDuringMove bool `cbor:",omitempty"`
}

// getPeriod returns the number of the placement's scrub interval at moment, and whether this group runs its pass. The zones
// take turns, so a lying coordinator can suppress only every fifth pass.
func (c *CodewordChecker) getPeriod(placement topology.PlacementID, moment time.Time) (period int64, isResponsible bool) {
	interval := c.getInterval()
	phase := time.Duration(float64(uint64(placement)*phaseMultiplier) / math.MaxUint64 * float64(interval))
	period = moment.Add(-phase).UnixNano() / int64(interval)
	return period, (period+int64(placement))%int64(c.getConfig().Shape.ZoneCount) == int64(c.options.Credentials.GetSelf().Zone)
}

// selectPass returns the pass of placement, which has segments left if it has work now.
func (c *CodewordChecker) selectPass(placement topology.PlacementID) pass {
	current, now := c.progressStore.getContents().getPass(placement), time.Now()
	period, isResponsible := c.getPeriod(placement, now)
	lastPeriod, _ := c.getPeriod(placement, current.StartedAt.ToTime())
	isDue := isResponsible && (current.StartedAt == 0 || period != lastPeriod) && now.Sub(c.startDelay.startedAt) >= c.getDelay(idleDelay)
	isDestination := c.isMoveDestination(placement)
	c.updateState(placement, func(state *placementState) {
		switch {
		case now.Before(state.retryAt):
			current = pass{}
		case current.Cursor < current.End:
		case state.isPassRequested || isDue || current.BeganDuringMove && !isDestination:
			state.isPassRequested, current.BeganDuringMove = false, isDestination
			current.StartedAt, current.Cursor, current.End, current.SkippedEnd = catalog.NewTimestamp(now), 0, math.MaxUint64, 0
		case current.SkippedEnd > 0 && c.areAllServersUp(placement):
			current.Cursor, current.End, current.SkippedEnd = current.SkippedAfter, current.SkippedEnd, 0
		}
	})
	return current
}

func (c *CodewordChecker) isMoveDestination(placement topology.PlacementID) bool {
	clusterMap := c.options.Catalog.GetCachedMap()
	return clusterMap == nil || slices.ContainsFunc(clusterMap.Placements, func(source topology.Placement) bool { return source.Successor == placement })
}

func (c *CodewordChecker) areAllServersUp(placement topology.PlacementID) bool {
	config := c.getConfig()
	groups := repair.ListHolderGroups(config, c.options.Catalog.GetCachedMap(), placement)
	return groups != nil && len(c.listLiveServers(groups[:config.Shape.ZoneCount]...)) == config.CountShares()
}

// advancePass checks the next chunk of the placement's pass, and reports whether there was one.
func (c *CodewordChecker) advancePass(ctx context.Context, placement topology.PlacementID) bool {
	current := c.selectPass(placement)
	if current.Cursor >= current.End {
		return false
	}
	err := c.checkNextChunk(ctx, &current)
	isAtEnd := current.Cursor >= current.End
	c.updateState(placement, func(state *placementState) {
		if err != nil || isAtEnd && current.SkippedEnd > 0 {
			state.retryDelay = min(max(2*state.retryDelay, pollInterval), c.getDelay(idleDelay))
			state.retryAt = time.Now().Add(state.retryDelay)
		} else if isAtEnd {
			if state.retryDelay = 0; !current.BeganDuringMove {
				current.CheckedAt = current.StartedAt
			}
		}
	})
	if err != nil {
		c.options.Logger.Debug("scrub a placement", "placement", placement, "error", err)
	} else if isAtEnd {
		c.options.Logger.Info("scrubbed a placement", "placement", placement, "is_complete", current.SkippedEnd == 0,
			"duration", time.Since(current.StartedAt.ToTime()))
	}
	current.StepCount++
	c.passUpdateMutex.Lock()
	defer c.passUpdateMutex.Unlock()
	c.publishUpdate(ctx, &progressUpdate{progressContents: progressContents{Passes: []pass{current}}}, nil)
	return true
}

func (c *CodewordChecker) checkNextChunk(ctx context.Context, current *pass) error {
	entries, indexEnd, err := c.listEntries(ctx, current.Placement, current.Cursor, current.End)
	if err != nil {
		return err
	}
	if indexEnd < current.End && current.End != math.MaxUint64 {
		// The catalog was restored from a backup, and assigns these sequences again.
		current.Cursor, current.End, current.SkippedEnd = 0, math.MaxUint64, 0
		return nil
	}
	if current.End = min(current.End, indexEnd); len(entries) == 0 {
		current.Cursor = current.End
		return nil
	}
	entries = takeChunk(entries)
	run, last := c.newCheckRun(current.Placement, nil), entries[len(entries)-1].Sequence
	if err := run.checkEntries(ctx, entries); err != nil {
		return err
	}
	if !run.isComplete {
		if current.SkippedEnd == 0 {
			current.SkippedAfter = current.Cursor
		}
		current.SkippedEnd = last
	}
	current.Cursor = last
	return nil
}
