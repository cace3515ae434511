package maintenance

import (
	"bytes"
	"iter"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store"
)

const (
	// A sweep pauses for sweepPause after each classification, and after each sweepScanLength shares that it skips.
	sweepPause      = 250 * time.Millisecond
	sweepScanLength = 1 << 16
	// It also pauses for sweepYieldFactor times the duration of a classification, so that a busy catalog gets fewer.
	sweepYieldFactor = 10
	// A sweep's batch is overdue by sweepPrecedence, so it precedes a backlog, which is served in the pauses.
	sweepPrecedence = 24 * time.Hour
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
	// TrimCount is that of the dead log at the start of the last complete sweep.
	TrimCount uint64
}

// sweep finds what the dead log cannot name: shares that were never registered, and those whose statements were trimmed
// while the server was away. One runs at the start and then every SweepInterval.
type sweep struct {
	quota int
	// next is what the sweep in progress will save.
	saved, next sweepState
	// dueAt is the time of the next batch, or of the next sweep.
	dueAt time.Time
	// startCount counts the sweeps of this process.
	startCount      uint64
	hasFinishedOnce bool
	// isRequested makes the next sweep due. Any goroutine may set it.
	isRequested atomic.Bool
	// awaitsRelease is the map's HasProtectedShares at the start of the last sweep.
	awaitsRelease bool
	// awaitsBinding is set if MayHoldForeignShares has prevented an abandonment.
	awaitsBinding bool
	// wasBatchQueued is set until the next classification.
	wasBatchQueued bool
	// nextBatch and stop are nil between sweeps.
	nextBatch func() ([]segment.ID, error, bool)
	stop      func()
}

// advanceSweep queues the next batch if that is due. The shares of the previous one have been classified by then.
func (c *Collector) advanceSweep() {
	s, now, clusterMap := &c.sweep, time.Now(), c.Catalog.GetCachedMap()
	if s.awaitsBinding && !c.MayHoldForeignShares() {
		s.awaitsBinding = false
		s.isRequested.Store(true)
	}
	if s.nextBatch == nil && (s.isRequested.Swap(false) || s.awaitsRelease && clusterMap != nil && !clusterMap.HasProtectedShares) {
		s.dueAt, s.awaitsRelease = now, false
	}
	if now.Before(s.dueAt) {
		return
	}
	s.dueAt = now.Add(sweepPause)
	var isBusy bool
	c.withLock(func() { isBusy = len(c.queue.byID)+classifyBatchSize > c.queue.capacity })
	if isBusy || clusterMap == nil || now.Sub(c.catalogFailedAt) < 2*retryInterval {
		return
	}
	if s.nextBatch == nil {
		s.next = sweepState{CheckedEpoch: clusterMap.FirstOpenEpoch, TrimCount: c.deadLog.trimCount}
		s.startCount, s.awaitsRelease = s.startCount+1, clusterMap.HasProtectedShares
		s.nextBatch, s.stop = iter.Pull2(c.listSweepBatches(s.quota))
	}
	switch ids, err, exists := s.nextBatch(); {
	case err != nil:
		c.Logger.Debug("sweep the shares", "error", err)
		c.stopSweep()
		s.dueAt = now.Add(retryInterval)
	case exists:
		s.wasBatchQueued = len(ids) > 0
		c.withLock(func() { c.queueSharesLocked(ids, -sweepPrecedence, nil) })
	default:
		c.finishSweep()
	}
}

func (c *Collector) finishSweep() {
	s := &c.sweep
	s.hasFinishedOnce = true
	c.pruneRetained()
	if c.stopSweep(); s.next != s.saved {
		s.saved = s.next
		saveState(c.Store, c.Logger, sweepStateName, s.saved)
	}
	if !c.hasUnsweptGap() {
		// The random part keeps servers that started together from sweeping together.
		interval := c.Credentials.GetConfig().Timing.SweepInterval
		s.dueAt = time.Now().Add(interval - rand.N(interval/2+1))
	}
}

func (c *Collector) stopSweep() {
	if s := &c.sweep; s.stop != nil {
		s.stop()
		s.nextBatch, s.stop = nil, nil
	}
}

// recordGap makes the next sweep a full one, which follows the current one at once.
func (c *Collector) recordGap() {
	if c.deadLog.trimCount++; c.sweep.nextBatch == nil {
		c.sweep.dueAt = time.Time{}
	}
}

// hasSweptGaps reports whether a sweep has covered the first trimCount gaps.
func (c *Collector) hasSweptGaps(trimCount uint64) bool {
	return trimCount <= c.sweep.saved.TrimCount && c.sweep.saved.TrimCount <= c.deadLog.trimCount
}

// hasUnsweptGap reports whether the server may hold shares whose statements it has missed.
func (c *Collector) hasUnsweptGap() bool { return c.sweep.saved.TrimCount != c.deadLog.trimCount }

// postponeSweep is called after a batch whose classification took duration.
func (c *Collector) postponeSweep(duration time.Duration) {
	if s := &c.sweep; s.wasBatchQueued {
		s.dueAt = time.Now().Add(sweepPause + min(sweepYieldFactor*duration, callTimeout))
	}
	c.sweep.wasBatchQueued = false
}

// keepForNextSweep makes the next sweep select a share that only the queue, which a restart loses, or nothing remembers.
func (c *Collector) keepForNextSweep(uploadEpoch uint64) {
	c.sweep.next.CheckedEpoch = min(c.sweep.next.CheckedEpoch, uploadEpoch)
}

// keepUntilRelease is keepForNextSweep that also works between two sweeps and across a restart. The dead log names a protected
// share only once, and its upload epoch may have been checked long ago.
func (c *Collector) keepUntilRelease(uploadEpoch uint64) {
	c.keepForNextSweep(uploadEpoch)
	if clusterMap := c.Catalog.GetCachedMap(); clusterMap != nil && clusterMap.HasProtectedShares {
		c.sweep.awaitsRelease = true
	}
	if uploadEpoch < c.sweep.saved.CheckedEpoch {
		c.sweep.saved.CheckedEpoch = uploadEpoch
		saveState(c.Store, c.Logger, sweepStateName, c.sweep.saved)
	}
}

// listSweepBatches yields the quarantined shares, the new ones and the next quota of the old ones, or all after a gap in the dead log.
func (c *Collector) listSweepBatches(quota int) iter.Seq2[[]segment.ID, error] {
	previous, next := c.sweep.saved, &c.sweep.next
	return func(yield func([]segment.ID, error) bool) {
		for ids := range slices.Chunk(c.listQuarantinedIDs(0), classifyBatchSize) {
			if !yield(ids, nil) {
				return
			}
		}
		var batch []segment.ID
		skippedCount, isStopped := 0, false
		err := c.Store.VisitShares(func(share store.Listing) bool {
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
			if len(batch) == classifyBatchSize || skippedCount == sweepScanLength {
				isStopped = !yield(batch, nil)
				batch, skippedCount = batch[:0], 0
			}
			return !isStopped
		})
		if !isStopped && (err != nil || len(batch) > 0) {
			yield(batch, err)
		}
	}
}
