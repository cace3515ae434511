package maintenance

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// A sweep pauses for sweepPause after each classification, and after each sweepScanLength shares that it skips.
	sweepPause      = 250 * time.Millisecond
	sweepScanLength = 1 << 16
	// It also pauses for sweepYieldFactor times the duration of the classification, so that a busy catalog gets fewer.
	sweepYieldFactor = 10
	// sweepQuota is the number of old shares that one sweep classifies. So the catalog's load does not grow with their count.
	sweepQuota     = 1 << 18
	sweepStateName = "sweep"
)

// sweepState says what earlier sweeps have covered.
type sweepState struct {
	// Each share of an upload epoch below CheckedEpoch was registered when that epoch had closed, so the dead log will name it.
	CheckedEpoch uint64
	// Cursor is the last ID that the quota reached.
	Cursor segment.ID
	// TrimCount is Collector.trimCount at the start of the last complete sweep.
	TrimCount uint64
}

// runSweeps sweeps at the start and then every SweepInterval, until ctx ends. A sweep finds what the dead log cannot name:
// shares that were never registered, and those whose statements were trimmed while the server was away.
func (c *Collector) runSweeps(ctx context.Context) {
	state := store.LoadState[sweepState](c.store, sweepStateName)
	for {
		// The random part keeps servers that started together from sweeping together.
		interval := c.credentials.GetConfig().Timing.SweepInterval
		interval -= rand.N(interval/2 + 1)
		if next, err := c.sweepShares(ctx, state, sweepQuota); err != nil {
			c.logger.Debug("sweep the shares", "error", err)
			interval = min(interval, retryInterval)
		} else if next != state {
			state = next
			saveState(c.store, c.logger, sweepStateName, state)
		}
		if wait.SleepUntilSignal(ctx, interval, c.sweepSignal) != nil {
			return
		}
	}
}

// sweepShares classifies the new shares and the next quota of the old ones, or all after a gap in the dead log.
func (c *Collector) sweepShares(ctx context.Context, previous sweepState, quota int) (sweepState, error) {
	clusterMap := c.catalog.GetCachedMap()
	if clusterMap == nil {
		return previous, errcode.New(errcode.Unavailable, "the server has not reached the catalog")
	}
	next := sweepState{CheckedEpoch: clusterMap.FirstOpenEpoch, TrimCount: c.trimCount.Load()}
	var batch []segment.ID
	skippedCount, additionCount := 0, c.retained.additionCount.Load()
	err := c.store.VisitShares(func(share store.Listing) bool {
		isSelected := share.IsRecent || share.UploadEpoch >= previous.CheckedEpoch || next.TrimCount != previous.TrimCount
		if !isSelected && quota > 0 && bytes.Compare(share.ID[:], previous.Cursor[:]) > 0 {
			if isSelected, quota = true, quota-1; quota == 0 {
				next.Cursor = share.ID
			}
		}
		if isSelected {
			batch = append(batch, share.ID)
		} else {
			skippedCount++
		}
		if len(batch) < classifyBatchSize && skippedCount < sweepScanLength {
			return true
		}
		c.sweepBatch(ctx, batch, &next, clusterMap.FirstOpenEpoch)
		batch, skippedCount = batch[:0], 0
		return wait.Sleep(ctx, sweepPause) == nil
	})
	c.sweepBatch(ctx, batch, &next, clusterMap.FirstOpenEpoch)
	if c.retained.additionCount.Load() != additionCount {
		next.CheckedEpoch = 0 // The dead log will not name a retained share again.
	}
	return next, cmp.Or(err, ctx.Err())
}

// sweepBatch retries until ctx ends. A share without a statement stays new to the next sweep.
func (c *Collector) sweepBatch(ctx context.Context, ids []segment.ID, next *sweepState, firstOpenEpoch uint64) {
	startTime := time.Now()
	unknown, err := c.collectShares(ctx, ids)
	pause := min(sweepYieldFactor*time.Since(startTime), callTimeout)
	for ; err != nil && wait.Sleep(ctx, retryInterval) == nil; unknown, err = c.collectShares(ctx, ids) {
		c.logger.Debug("classify shares", "error", err)
	}
	for _, id := range unknown {
		switch info, isStored := c.store.Stat(id); {
		case !isStored:
		case info.Descriptor.UploadEpoch >= firstOpenEpoch:
			c.unconfirmed.addShares([]segment.ID{id}, false, time.Now())
		default:
			next.CheckedEpoch = min(next.CheckedEpoch, info.Descriptor.UploadEpoch)
		}
	}
	if err == nil {
		_ = wait.Sleep(ctx, pause)
	}
}
