package transfer

import (
	"sync/atomic"
	"time"
)

const (
	// minHedgeDelay keeps scheduler noise from causing hedges when responses take microseconds.
	minHedgeDelay = 2 * time.Millisecond
	// hedgeDelayPerByte adds 26 ms for the largest batch. Bulk shares queue behind each other, and
	// a share outside the information set costs decoding time.
	hedgeDelayPerByte = 100 * time.Nanosecond
	// fallbackHedgeDelay applies while fewer than half of the shares have arrived.
	fallbackHedgeDelay = time.Second

	// The ratio is in thousandths. It rises 19 times as fast as it falls, so it settles where 5% of
	// fetches exceed it.
	minHedgeRatio  = 1500
	maxHedgeRatio  = 6000
	hedgeRatioRise = 190
	hedgeRatioFall = 10
)

// hedgeRatio estimates the 95th percentile of the time for all shares of a fetch, divided by the
// time for half of them. A ratio, unlike a duration, holds for every batch size, distance and load.
type hedgeRatio struct {
	thousandthsAboveMinimum atomic.Int64
}

// getHedgeTime returns the age at which a fetch of shareLength hedges, given the age at which it was half done.
func (h *hedgeRatio) getHedgeTime(halfTime time.Duration, shareLength int) time.Duration {
	return halfTime*time.Duration(minHedgeRatio+h.thousandthsAboveMinimum.Load())/1000 +
		minHedgeDelay + time.Duration(shareLength)*hedgeDelayPerByte
}

// recordFetch adjusts the estimate after a fetch. A lost update between concurrent fetches is harmless.
func (h *hedgeRatio) recordFetch(hasHedged bool) {
	current := h.thousandthsAboveMinimum.Load()
	if hasHedged {
		h.thousandthsAboveMinimum.Store(min(current+hedgeRatioRise, maxHedgeRatio-minHedgeRatio))
	} else if current > 0 {
		h.thousandthsAboveMinimum.Store(max(current-hedgeRatioFall, 0))
	}
}
