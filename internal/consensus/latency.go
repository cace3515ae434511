package consensus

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

// latencyMeter measures a recurring disk operation. It is safe for concurrent use, with one operation at a time.
type latencyMeter struct {
	mutex     sync.Mutex
	startTime time.Time // zero between operations
	recent    [3]time.Duration
}

// startOperation returns the function that ends the measurement.
func (m *latencyMeter) startOperation() (finish func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.startTime = time.Now()
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.recent, m.startTime = [3]time.Duration{m.recent[1], m.recent[2], time.Since(m.startTime)}, time.Time{}
	}
}

// getDelay returns the shortest of the recent operations, or the age of the one in progress if that is longer.
// A single slow operation therefore counts only while it lasts.
func (m *latencyMeter) getDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delay := slices.Min(m.recent[:])
	if !m.startTime.IsZero() {
		delay = max(delay, time.Since(m.startTime))
	}
	return delay
}

// slownessDetector judges one peer by its delays, relative to the other peers. A load that slows all of them, or the
// observer itself, marks none.
type slownessDetector struct {
	isSlow bool
	// contraryCount counts the latest consecutive samples that contradict isSlow.
	contraryCount int
}

func isExcessiveDelay(delay time.Duration, allDelays []time.Duration) bool {
	return delay > slowDelayFactor*slices.Sorted(slices.Values(allDelays))[len(allDelays)/2]+slowDelayMargin
}

func (d *slownessDetector) addSample(delay time.Duration, allDelays []time.Duration) {
	if isExcessive := isExcessiveDelay(delay, allDelays); isExcessive == d.isSlow {
		d.contraryCount = 0
	} else if d.contraryCount++; d.contraryCount == slowSampleCount {
		*d = slownessDetector{isSlow: isExcessive}
	}
}

func (n *node) getDiskDelay() time.Duration {
	return max(n.appendMeter.getDelay(), n.applyMeter.getDelay())
}
