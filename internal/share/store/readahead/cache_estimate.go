package readahead

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/share/store/byterange"
)

// capacityDoublingTime is how fast the estimate of the page cache grows after an eviction.
const capacityDoublingTime = 20 * time.Second

// cacheEstimate sizes the windows of all streams of one disk, so that each is read before the later ones evict it. A position counts
// the bytes of all earlier windows. It is safe for concurrent use, and the zero value stands for an unlimited cache.
type cacheEstimate struct {
	mutex    sync.Mutex
	position int64
	// capacity is the distance in positions for which a window stayed cached at evictedAt, with a margin.
	capacity  float64
	evictedAt time.Time
	// recentFraction is the result of getFraction for the stream that last needed another window.
	recentFraction float64
}

// addWindow returns the position of window.
func (c *cacheEstimate) addWindow(window byterange.Range) (position int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	position = c.position
	c.position += window.End - window.Start
	return position
}

// getFraction returns a stream's part of all readahead between the position of its window and endPosition.
func getFraction(window byterange.Range, position, endPosition int64) float64 {
	return float64(window.End-window.Start) / float64(endPosition-position)
}

// recordRenewal records that the window at nextPosition follows the one at position, which is empty for a new stream.
func (c *cacheEstimate) recordRenewal(window byterange.Range, position, nextPosition int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !window.IsEmpty() {
		c.recentFraction = getFraction(window, position, nextPosition)
	}
}

// recordEviction records that the window at position has left the page cache.
func (c *cacheEstimate) recordEviction(window byterange.Range, position int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.capacity, c.evictedAt = min(c.getCapacityLocked(), float64(c.position-position)/2), time.Now()
	c.recentFraction = getFraction(window, position, c.position)
}

func (c *cacheEstimate) getCapacityLocked() float64 {
	if c.evictedAt.IsZero() {
		return math.Inf(1)
	}
	return c.capacity * math.Exp2(time.Since(c.evictedAt).Seconds()/capacityDoublingTime.Seconds())
}

// getWindowLimit returns the most bytes of a stream's next window, after the one at position. That is empty for a new stream.
func (c *cacheEstimate) getWindowLimit(window byterange.Range, position int64) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	fraction := cmp.Or(c.recentFraction, 1)
	if !window.IsEmpty() {
		fraction = getFraction(window, position, c.position)
	}
	return int64(min(max(fraction*c.getCapacityLocked(), minWindow), maxWindow))
}
