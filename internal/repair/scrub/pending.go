package scrub

import (
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// awaitedRetryDelay is the least time between two attempts to verify shares for which a renewal or a drain waits.
	awaitedRetryDelay = 10 * time.Second
	// awaitedYieldFactor is the least ratio of that time to the duration of the first attempt.
	awaitedYieldFactor = 10
)

// pendingSpan covers the segments of a placement that have unverified shares in this group. The marks of those shares are
// durable, and a new coordinator's survey finds them again.
type pendingSpan struct {
	firstSequence, lastSequence uint64
	dueAt                       time.Time
	// awaitedDueAt replaces dueAt while a renewal or a drain waits for the verification.
	awaitedDueAt time.Time
}

// QueueUnverified records that this group holds unverified shares of segments in the index of placement, with sequences from
// firstSequence to lastSequence.
func (c *CodewordChecker) QueueUnverified(placement topology.PlacementID, firstSequence, lastSequence uint64) {
	delay, queuedAt := c.getDelay(verificationDelay), time.Now()
	if queuedAt.Sub(c.startDelay.processStartedAt) < delay {
		queuedAt = c.startDelay.startedAt // An earlier process may have queued the same shares.
	}
	c.queueSpan(placement, pendingSpan{firstSequence, lastSequence, queuedAt.Add(delay), time.Now().Add(awaitedRetryDelay)})
}

func (c *CodewordChecker) queueSpan(placement topology.PlacementID, added pendingSpan) {
	c.updateState(placement, func(state *placementState) {
		if queued := state.pending; queued != nil {
			added.firstSequence, added.lastSequence = min(added.firstSequence, queued.firstSequence), max(added.lastSequence, queued.lastSequence)
			added.dueAt = slices.MinFunc([]time.Time{added.dueAt, queued.dueAt}, time.Time.Compare)
			added.awaitedDueAt = slices.MinFunc([]time.Time{added.awaitedDueAt, queued.awaitedDueAt}, time.Time.Compare)
		}
		state.pending = &added
	})
}

// checkPendingSpan checks the placement's pending span if it is due, queues what remains, and reports whether it was due.
func (c *CodewordChecker) checkPendingSpan(ctx context.Context, placement topology.PlacementID) bool {
	var span *pendingSpan
	startTime := time.Now()
	clusterMap := c.options.Catalog.GetCachedMap()
	isAwaited := clusterMap.AwaitsVerification(c.getConfig(), c.self.Group)
	c.updateState(placement, func(state *placementState) {
		if state.pending != nil && (!startTime.Before(state.pending.dueAt) || isAwaited && !startTime.Before(state.pending.awaitedDueAt)) {
			span, state.pending = state.pending, nil
		}
	})
	if span == nil {
		return false
	}
	var retries []pendingSpan
	for cursor := span.firstSequence - 1; cursor < span.lastSequence; {
		entries, _, err := c.listEntries(ctx, placement, cursor, span.lastSequence)
		unverified := c.selectUnverified(ctx, entries)
		if err == nil {
			run := c.newCheckRun(placement, nil)
			run.isLimitedToVerifiable = true
			run.includesFullPlacements = clusterMap.AcceptsUnverifiedShares(run.config, c.self.Group)
			err = run.checkEntries(ctx, unverified)
		}
		if err != nil {
			c.options.Logger.Debug("verify shares", "placement", placement, "error", err)
			retries = append(retries, pendingSpan{firstSequence: cursor + 1, lastSequence: span.lastSequence, dueAt: time.Now().Add(c.getDelay(verificationDelay))})
		}
		if err != nil || len(entries) == 0 {
			break
		}
		// Their check can succeed only after servers return or an operator acts.
		if remaining := c.selectUnverified(ctx, unverified); len(remaining) > 0 {
			retries = append(retries, pendingSpan{
				firstSequence: remaining[0].Sequence, lastSequence: remaining[len(remaining)-1].Sequence, dueAt: time.Now().Add(c.getDelay(idleDelay)),
			})
		}
		cursor = entries[len(entries)-1].Sequence
	}
	for _, retry := range retries {
		retry.awaitedDueAt = time.Now().Add(max(awaitedRetryDelay, awaitedYieldFactor*time.Since(startTime)))
		c.queueSpan(placement, retry)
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
