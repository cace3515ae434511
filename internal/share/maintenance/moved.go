package maintenance

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// successorProbeTimeout is the time after which a silent server verifies nothing.
	successorProbeTimeout = 2 * time.Second
	// maxComparedBytes ends the shares of one call of CompareShares, so that a drain shows progress.
	maxComparedBytes = 64 << 20
)

// comparison is a share that waits for CompareShares.
type comparison struct {
	move
	shareLength int64
}

// move names the placement of a segment that has left this server, and its server with this server's share index.
type move struct {
	placement topology.PlacementID
	successor topology.ServerID
}

// eraseMovedShares erases those of shares whose move this server has verified, and returns the others.
func (c *Collector) eraseMovedShares(ctx context.Context, shares []*dueShare) (retained []*dueShare, err error) {
	isVerified := c.verifyMoves(ctx, shares)
	if verified := slices.DeleteFunc(slices.Clone(shares), func(share *dueShare) bool { return !isVerified[share.id] }); len(verified) > 0 {
		c.withLock(func() { c.leaving = isVerified })
		defer c.withLock(func() { c.leaving = nil })
		if err := c.classifyShares(ctx, verified); err != nil {
			return nil, err
		}
	}
	var erasure store.Erasure
	for _, share := range shares {
		if isVerified[share.id] && share.statement.State == catalog.ShareMovedAway && share.statement.Placement == share.equalPlacement &&
			!c.mayHaveLostRows(share) {
			erasure.Moved = append(erasure.Moved, share.id)
		} else {
			retained = append(retained, share)
		}
	}
	return retained, c.eraseShares(erasure)
}

// verifyMoves returns the segments whose successor has a verified share that equals this server's, and queues the comparisons
// that are still needed. The successor's mark alone is no evidence: three lying holders can get a wrong share verified. It
// suffices only where this server has no verified share, because the same check could replace an unverified one, and on a standby.
// No job reaches a standby, so the holder of its slot makes the comparison, and keeps its own share if that differs.
func (c *Collector) verifyMoves(ctx context.Context, shares []*dueShare) map[segment.ID]bool {
	config, self, clusterMap := c.Credentials.GetConfig(), c.Credentials.GetSelf(), c.Catalog.GetCachedMap()
	if clusterMap == nil {
		return nil
	}
	moves := map[move][]*dueShare{}
	for _, share := range shares {
		placement := clusterMap.FindPlacement(share.statement.Placement)
		if placement != nil && placement.Validate(config) == nil && placement.Groups[self.Zone] != self.Server.Group {
			key := move{placement.ID, topology.ServerID{Group: placement.Groups[self.Zone], Slot: self.Server.Slot}}
			moves[key] = append(moves[key], share)
		}
	}
	isVerified := map[segment.ID]bool{}
	isStandby := c.IsStandby != nil && c.IsStandby()
	for key, moved := range moves {
		var equal []segment.ID
		for _, share := range c.selectVerifiedShares(ctx, key.successor, moved) {
			// Of an extent, only the committed rows that this server has verified are compared.
			info, _ := c.Store.Stat(share.id)
			comparedLength := min(info.VerifiedLength, cmp.Or(share.statement.ShareLength, info.Length))
			if comparedLength == 0 || isStandby {
				share.equalPlacement = key.placement
			}
			if share.equalPlacement == key.placement {
				equal = append(equal, share.id)
			} else {
				c.queueComparison(share.id, comparison{key, comparedLength})
			}
		}
		wait.SendSignal(c.comparisonSignal)
		if c.SelectErasable != nil && len(equal) > 0 {
			equal = c.SelectErasable(ctx, key.placement, key.successor, equal)
		}
		for _, id := range equal {
			isVerified[id] = true
		}
	}
	return isVerified
}

// queueComparison omits a share beyond the queue's capacity, which is offered again with its next statement.
func (c *Collector) queueComparison(id segment.ID, queued comparison) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.uncompared) < c.queue.capacity {
		c.uncompared[id] = queued
	}
}

// selectVerifiedShares returns those of shares of which server says that it holds a verified one.
func (c *Collector) selectVerifiedShares(ctx context.Context, server topology.ServerID, shares []*dueShare) (verified []*dueShare) {
	ctx, cancel := context.WithTimeout(ctx, successorProbeTimeout)
	defer cancel()
	request := &shareapi.ProbeRequest{}
	for _, share := range shares {
		request.AddSegment(share.id, share.statement.ShareLength)
	}
	response, err := c.ProbeServer(ctx, server, request)
	for position, share := range shares {
		if err == nil && response.IsStored(position) && !response.IsUnverified(position) {
			verified = append(verified, share)
		}
	}
	return verified
}

// runComparisons makes each share due that equals its successor's. The others are queued again with their next statement.
func (c *Collector) runComparisons(ctx context.Context) {
	for ctx.Err() == nil {
		key, lengths := c.selectUncompared()
		if len(lengths) == 0 {
			_ = wait.SleepUntilSignal(ctx, maxRetainedDelay, c.comparisonSignal)
			continue
		}
		equal := c.CompareShares(ctx, key.placement, key.successor, lengths)
		c.withLock(func() {
			for id := range lengths {
				delete(c.uncompared, id)
			}
			c.queueSharesLocked(equal, 0, func(share *queuedShare) { share.equalPlacement = key.placement })
		})
		wait.SendSignal(c.signal)
	}
}

// selectUncompared returns up to classifyBatchSize segments of one move, with the lengths to compare.
func (c *Collector) selectUncompared() (selected move, lengths map[segment.ID]int64) {
	lengths = map[segment.ID]int64{}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var byteCount int64
	for id, queued := range c.uncompared {
		if len(lengths) == 0 || queued.move == selected {
			selected, lengths[id], byteCount = queued.move, queued.shareLength, byteCount+queued.shareLength
		}
		if len(lengths) == classifyBatchSize || byteCount >= maxComparedBytes {
			break
		}
	}
	return selected, lengths
}

// CountRegisteredShares counts the stored shares, except those of writes that are unfinished or have failed. On a server in no
// placement, each of them waits for its successor.
func (c *Collector) CountRegisteredShares() int64 {
	var unregistered []segment.ID
	c.withLock(func() {
		for id, share := range c.queue.byID {
			if share.isNew || !share.unknownAt.IsZero() && !share.isInDeadLog {
				unregistered = append(unregistered, id)
			}
		}
	})
	return c.Store.GetUsage().ShareCount - int64(len(slices.DeleteFunc(unregistered, func(id segment.ID) bool { return !c.isStored(id) })))
}
