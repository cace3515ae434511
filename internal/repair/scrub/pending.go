package scrub

import (
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/topology"
)

// pendingSpan covers the segments of a placement that have unverified shares in this group. The marks of those shares are
// durable, and a new coordinator's survey finds them again.
type pendingSpan struct {
	firstSequence, lastSequence uint64
	dueAt                       time.Time
}

// QueueUnverified records that this group holds unverified shares of segments in the index of placement, with sequences from
// firstSequence to lastSequence.
func (c *CodewordChecker) QueueUnverified(placement topology.PlacementID, firstSequence, lastSequence uint64) {
	delay, queuedAt := c.getDelay(verificationDelay), time.Now()
	if queuedAt.Sub(c.startDelay.processStartedAt) < delay {
		queuedAt = c.startDelay.startedAt // An earlier process may have queued the same shares.
	}
	c.queueSpan(placement, firstSequence, lastSequence, queuedAt.Add(delay))
}

func (c *CodewordChecker) queueSpan(placement topology.PlacementID, firstSequence, lastSequence uint64, dueAt time.Time) {
	added := pendingSpan{firstSequence, lastSequence, dueAt}
	c.updateState(placement, func(state *placementState) {
		if queued := state.pending; queued != nil {
			added.firstSequence, added.lastSequence = min(added.firstSequence, queued.firstSequence), max(added.lastSequence, queued.lastSequence)
			added.dueAt = slices.MinFunc([]time.Time{added.dueAt, queued.dueAt}, time.Time.Compare)
		}
		state.pending = &added
	})
}

// checkPendingSpan checks the placement's pending span if it is due, queues what remains, and reports whether it was due.
func (c *CodewordChecker) checkPendingSpan(ctx context.Context, placement topology.PlacementID) bool {
	var span *pendingSpan
	c.updateState(placement, func(state *placementState) {
		if state.pending != nil && !time.Now().Before(state.pending.dueAt) {
			span, state.pending = state.pending, nil
		}
	})
	if span == nil {
		return false
	}
	for cursor := span.firstSequence - 1; cursor < span.lastSequence; {
		entries, _, err := c.listEntries(ctx, placement, cursor, span.lastSequence)
		unverified := c.selectUnverified(ctx, entries)
		if err == nil {
			run := c.newCheckRun(placement, nil)
			run.isLimitedToVerifiable = true
			err = run.checkEntries(ctx, unverified)
		}
		if err != nil {
			c.options.Logger.Debug("verify shares", "placement", placement, "error", err)
			c.queueSpan(placement, cursor+1, span.lastSequence, time.Now().Add(c.getDelay(verificationDelay)))
		}
		if err != nil || len(entries) == 0 {
			break
		}
		// Their check can succeed only after servers return or an operator acts.
		if remaining := c.selectUnverified(ctx, unverified); len(remaining) > 0 {
			c.queueSpan(placement, remaining[0].Sequence, remaining[len(remaining)-1].Sequence, time.Now().Add(c.getDelay(idleDelay)))
		}
		cursor = entries[len(entries)-1].Sequence
	}
	return true
}

// selectUnverified returns the entries of which a member of this group holds an unverified share.
func (c *CodewordChecker) selectUnverified(ctx context.Context, entries []*catalog.IndexEntry) (selected []*catalog.IndexEntry) {
	holdings := newHoldings(entries)
	c.probeGroups(ctx, []topology.GroupID{c.self.Group}, holdings)
	for _, held := range holdings {
		if len(held.unverified) > 0 {
			selected = append(selected, held.entry)
		}
	}
	return selected
}
