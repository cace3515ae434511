package entropy

import (
	"bytes"
	"fmt"
	"sync"
)

// The tests follow NIST SP 800-90B section 4.4, for a source that claims full entropy.
// Together they reject an ideal source with probability below 2^-64 per 10^15 bytes.
// They detect gross failures. No test can show that a source is unpredictable.
const (
	// sampleSize is the length of the byte strings that must never occur twice.
	sampleSize = 16
	// proportionWindow and proportionCutoff define the adaptive proportion test: the first byte
	// of a window must occur fewer than proportionCutoff times in it. The mean is 3.
	proportionWindow = 512
	proportionCutoff = 40
	// recentSampleCount is the size of the table that detects a replayed read.
	recentSampleCount = 256
)

type sample [sampleSize]byte

// healthMonitor holds the state of the continuous health tests. The zero value is ready.
type healthMonitor struct {
	mutex sync.Mutex
	// failure is the first failed test. It is permanent.
	failure error
	// recentSamples holds the first samples of earlier reads, indexed by their first byte.
	recentSamples [recentSampleCount]sample
	// checkpoint is searched for in all later output. It is replaced whenever byteCount has
	// doubled (Brent's cycle detection), so a cycle of any period is eventually detected.
	checkpoint               sample
	byteCount, nextByteCount uint64
}

// checkOutput tests one read of at least sampleSize bytes. The scans run outside the mutex.
func (m *healthMonitor) checkOutput(p []byte) error {
	checkpoint, isReplayed := m.recordOutput(p)
	var failedTest string
	switch {
	case hasRepeatedSample(p):
		failedTest = "repetition count test"
	case hasFrequentByte(p):
		failedTest = "adaptive proportion test"
	case isReplayed || bytes.Contains(p, checkpoint[:]) || bytes.Contains(p[1:], p[:sampleSize]):
		failedTest = "cycle test"
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if failedTest != "" && m.failure == nil {
		m.failure = fmt.Errorf("%w: %s", ErrUnhealthy, failedTest)
	}
	return m.failure
}

// recordOutput returns the checkpoint from before p, and whether a recent read began like p.
func (m *healthMonitor) recordOutput(p []byte) (checkpoint sample, isReplayed bool) {
	first := sample(p)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	checkpoint, isReplayed = m.checkpoint, m.recentSamples[first[0]] == first
	m.recentSamples[first[0]] = first
	m.byteCount += uint64(len(p))
	if m.byteCount >= m.nextByteCount {
		m.checkpoint, m.nextByteCount = first, 2*m.byteCount
	}
	return checkpoint, isReplayed
}

// hasRepeatedSample reports whether two consecutive samples of p are equal.
func hasRepeatedSample(p []byte) bool {
	for ; len(p) >= 2*sampleSize; p = p[sampleSize:] {
		if sample(p) == sample(p[sampleSize:]) {
			return true
		}
	}
	return false
}

func hasFrequentByte(p []byte) bool {
	for len(p) >= proportionCutoff {
		window := p[:min(len(p), proportionWindow)]
		if bytes.Count(window, window[:1]) >= proportionCutoff {
			return true
		}
		p = p[len(window):]
	}
	return false
}
