package timing

import (
	"slices"
	"sync"
	"time"
)

const (
	// A peer's delay is excessive above slowDelayFactor times the median of all peers plus slowDelayMargin.
	slowDelayFactor = 2
	slowDelayMargin = 20 * time.Millisecond
	// slowSampleCount is the number of consecutive samples that change the judgment of a peer.
	slowSampleCount = 4
)

// LatencyMeter measures a recurring disk operation. It is safe for concurrent use, with one operation at a time.
type LatencyMeter struct {
	mutex     sync.Mutex
	startTime time.Time // zero between operations
	recent    [3]time.Duration
}

// StartOperation returns the function that ends the measurement.
func (m *LatencyMeter) StartOperation() (finish func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.startTime = time.Now()
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.recent, m.startTime = [3]time.Duration{m.recent[1], m.recent[2], time.Since(m.startTime)}, time.Time{}
	}
}

// GetDelay returns the shortest of the recent operations, or the age of the one in progress if that is longer.
// A single slow operation therefore counts only while it lasts.
func (m *LatencyMeter) GetDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delay := slices.Min(m.recent[:])
	if !m.startTime.IsZero() {
		delay = max(delay, time.Since(m.startTime))
	}
	return delay
}

// SlownessDetector judges one peer by its delays, relative to the other peers. A load that slows all of them, or the
// observer itself, marks none.
type SlownessDetector struct {
	IsSlow bool
	// contraryCount counts the latest consecutive samples that contradict IsSlow.
	contraryCount int
}

// IsExcessiveDelay compares delay with the median of allDelays, which must not be empty.
func IsExcessiveDelay(delay time.Duration, allDelays []time.Duration) bool {
	return delay > slowDelayFactor*slices.Sorted(slices.Values(allDelays))[len(allDelays)/2]+slowDelayMargin
}

// AddSample judges the peer's latest delay.
func (d *SlownessDetector) AddSample(delay time.Duration, allDelays []time.Duration) {
	if isExcessive := IsExcessiveDelay(delay, allDelays); isExcessive == d.IsSlow {
		d.contraryCount = 0
	} else if d.contraryCount++; d.contraryCount == slowSampleCount {
		*d = SlownessDetector{IsSlow: isExcessive}
	}
}
