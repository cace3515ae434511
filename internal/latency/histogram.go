// Package latency counts durations in fixed buckets, so that the counts of many servers can be added.
package latency

import (
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	// BucketCount is the number of buckets. The last one has no upper bound.
	BucketCount = 22
	// firstBound is the upper bound of bucket 0. Each bucket doubles it.
	firstBound = 8 * time.Microsecond
)

// Histogram is safe for concurrent use. The zero value is empty.
type Histogram struct {
	counts [BucketCount]atomic.Uint64
	sum    atomic.Int64
}

// Counts holds the number of durations in each bucket.
type Counts [BucketCount]uint64

// GetUpperBound returns the exclusive upper bound of a bucket.
func GetUpperBound(bucket int) time.Duration { return firstBound << bucket }

// Record counts one duration.
func (h *Histogram) Record(duration time.Duration) {
	h.counts[min(BucketCount-1, bits.Len64(uint64(duration/firstBound)))].Add(1)
	h.sum.Add(int64(duration))
}

// GetCounts returns the counts so far.
func (h *Histogram) GetCounts() (counts Counts) {
	for bucket := range counts {
		counts[bucket] = h.counts[bucket].Load()
	}
	return counts
}

// GetSum returns the sum of the durations so far.
func (h *Histogram) GetSum() time.Duration { return time.Duration(h.sum.Load()) }

// GetTotal returns the number of durations.
func (c *Counts) GetTotal() (total uint64) {
	for _, count := range c {
		total += count
	}
	return total
}

// EstimateQuantile interpolates the duration below which fraction of the durations lie. It is 0 if there are none.
func (c *Counts) EstimateQuantile(fraction float64) time.Duration {
	remaining, lowerBound := fraction*float64(c.GetTotal()), time.Duration(0)
	for bucket, count := range c {
		if count > 0 && remaining <= float64(count) {
			return lowerBound + time.Duration(remaining/float64(count)*float64(GetUpperBound(bucket)-lowerBound))
		}
		remaining, lowerBound = remaining-float64(count), GetUpperBound(bucket)
	}
	return 0
}
