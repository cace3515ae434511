package download

import (
	"time"

	"github.com/tinmoor/coset/internal/client/window"
)

const (
	// minHedgeMargin keeps scheduler noise from causing hedges when responses take microseconds.
	minHedgeMargin = 2 * time.Millisecond
	// hedgeMarginPerByte adds 26 ms for the largest batch. Bulk shares queue behind each other, and
	// a share outside the information set costs decoding time.
	hedgeMarginPerByte = 100 * time.Nanosecond
	// maxHedgeMargin keeps one pause of the client or of its link from being multiplied.
	maxHedgeMargin = 250 * time.Millisecond
	// A call that shares a full link is late after fullLinkMarginFactor more times the latency of the others.
	fullLinkMarginFactor = 3
)

// getHedgeDelay returns the age at which a call for bodyLength bytes is late, given that the slowest of the calls that were
// sent with it has taken latency. The reference is the read itself, so the delay suits every size, distance and load.
func getHedgeDelay(latency time.Duration, bodyLength int, link window.Estimate, isLinkFull bool) time.Duration {
	margin := latency / 2
	if isLinkFull {
		margin = fullLinkMarginFactor * max(latency, link.TransitTime)
	}
	return latency + min(margin, max(maxHedgeMargin, link.GetLateDelay())) + minHedgeMargin + time.Duration(bodyLength)*hedgeMarginPerByte
}
