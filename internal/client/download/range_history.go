package download

import (
	"slices"
	"sync"
	"sync/atomic"
)

const (
	rangeHistoryLength = 64
	// The first request of an open-ended range has from minFirstBytes to maxFirstBytes.
	minFirstBytes = 290_000
	maxFirstBytes = 2 << 20
)

// rangeHistory sizes the first request of an open-ended range from what the client's last abandoned ones consumed.
// It is safe for concurrent use.
type rangeHistory struct {
	firstBytes atomic.Int64

	mutex         sync.Mutex
	consumedBytes []int64
}

func (h *rangeHistory) getFirstBytes() int64 { return max(minFirstBytes, h.firstBytes.Load()) }

// recordAbandonedRange makes the first request cover nearly all recent ranges, with an eighth to spare. It stays below twice the
// mean of what those would have fetched from a first request of minFirstBytes, so a few long ranges do not inflate many short ones.
func (h *rangeHistory) recordAbandonedRange(consumedBytes int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.consumedBytes = append(h.consumedBytes[max(0, len(h.consumedBytes)+1-rangeHistoryLength):], min(consumedBytes, maxFirstBytes))
	sorted := slices.Sorted(slices.Values(h.consumedBytes))
	var totalBytes int64
	for _, byteCount := range sorted {
		if byteCount <= minFirstBytes {
			totalBytes += minFirstBytes
		} else {
			totalBytes += byteCount + getEarlyReadAhead(byteCount)
		}
	}
	// A full history ignores its longest range.
	longBytes := sorted[len(sorted)-1-len(sorted)/rangeHistoryLength]
	h.firstBytes.Store(min(longBytes*9/8, 2*totalBytes/int64(len(sorted)), maxFirstBytes))
}
