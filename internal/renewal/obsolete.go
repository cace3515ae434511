package renewal

import (
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/wait"
)

// A share is obsolete if the server has it only in generations that a decision rejects. Usually repair brings the decided one, and the
// server then erases the others. Repair reaches neither a standby nor a full disk, so those erase an obsolete share without a replacement.
// They need the same acknowledgements of a quorum.

const (
	// obsoleteChunkLength bounds the seeks for which the erasure of obsolete shares delays acknowledgements.
	obsoleteChunkLength = 32
	// sweepYieldFactor is the least ratio of the pause after an incomplete sweep to its duration.
	sweepYieldFactor = 10
)

// sweepState is what must change before a complete sweep can find another obsolete share.
type sweepState struct {
	round, restoreEpoch uint64
}

// GetErasedRound returns the latest round after whose end a sweep has left no rejected generation on this server, or 0.
func (h *Holder) GetErasedRound() uint64 { return h.erasedRound.Load() }

// GetErasedCount returns the number of shares of which this process has erased rejected generations.
func (h *Holder) GetErasedCount() int64 { return h.erasedCount.Load() }

// runSweeps asks for the decisions on all stored shares after each round, while repair does not reach this server. No driver or
// repair job tells it of those that it has missed.
func (h *Holder) runSweeps(ctx context.Context) {
	var swept, attempted sweepState
	var retryTime time.Time
	var backoff wait.Backoff
	for wait.Sleep(ctx, catalog.GetStandbyInterval(&h.options.Credentials.GetConfig().Timing)) == nil {
		clusterMap := h.options.Catalog.GetCachedMap()
		if !clusterMap.MayHaveGenerations() || !h.options.LacksRepair() || h.options.Store.CheckHealth() != nil {
			continue
		}
		state := sweepState{round: clusterMap.RenewalRound, restoreEpoch: clusterMap.RestoreEpoch}
		isFinal := !clusterMap.IsRenewalRunning()
		if isFinal && state != attempted {
			attempted = state
			retryTime = time.Time{}
			backoff.Reset()
		}
		if state == swept || time.Now().Before(retryTime) {
			continue
		}
		startTime := time.Now()
		isComplete := h.sweepShares(ctx, state)
		pause := backoff.GetNextDelay(leftoverInterval)
		// Before format 6 the map does not say when a round has ended.
		if isComplete && isFinal && clusterMap.HasFormat6() {
			swept = state
			h.erasedRound.Store(state.round)
		} else if isComplete {
			pause = h.options.Credentials.GetConfig().Timing.SweepInterval
		}
		retryTime = time.Now().Add(max(pause, sweepYieldFactor*time.Since(startTime)))
	}
}

// sweepShares erases the rejected generations of all stored shares, and reports whether none remains.
func (h *Holder) sweepShares(ctx context.Context, state sweepState) (isComplete bool) {
	isComplete = true
	var ids []segment.ID
	var eraseErr error
	eraseCollected := func() {
		var remains []bool
		remains, eraseErr = h.eraseRejected(ctx, ids, true)
		isComplete = isComplete && !slices.Contains(remains, true)
		ids = nil
	}
	listErr := h.options.Store.VisitShares(func(share store.Listing) bool {
		// Only a restore lets one round decide for two generations of a segment.
		decision := h.generations.GetDecision(share.ID)
		if state.restoreEpoch == 0 && decision.Generation.Number > state.round && !h.generations.HasSuperseded(share.ID, decision) {
			return true
		}
		ids = append(ids, share.ID)
		if len(ids) == keyrenewal.MaxBatchLength {
			eraseCollected()
		}
		return eraseErr == nil
	})
	if len(ids) > 0 {
		eraseCollected()
	}
	return isComplete && listErr == nil && eraseErr == nil
}

// eraseObsolete erases what EraseSuperseded has left of statements, which a quorum has acknowledged.
func (h *Holder) eraseObsolete(statements []keyrenewal.Statement) error {
	for chunk := range slices.Chunk(statements, obsoleteChunkLength) {
		if err := h.eraseObsoleteChunk(chunk); err != nil {
			return err
		}
	}
	return nil
}

func (h *Holder) eraseObsoleteChunk(statements []keyrenewal.Statement) error {
	// A repair may complete the decided generation between the test and the erasure. No quorum may count that share.
	h.acknowledgementMutex.Lock()
	defer h.acknowledgementMutex.Unlock()
	if err := h.generations.EraseObsoleteKeys(statements); err != nil {
		return err
	}
	ids := h.generations.SelectObsoleteRows(statements)
	if len(ids) == 0 {
		return nil
	}
	// This makes the coordinator survey the server again.
	defer h.options.Store.CountMissingKeys(len(ids))
	return h.options.EraseShares(ids)
}
