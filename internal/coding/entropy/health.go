package entropy

import (
	"bytes"
	"encoding/binary"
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
	case isReplayed || hasRecurringSample(p, checkpoint):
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

// hasRecurringSample reports whether p contains checkpoint, or its own first sample again, at any
// offset. Every occurrence covers a pair of bytes at a multiple of probeStride, so it searches only
// around the pairs that also occur in one of the two samples.
func hasRecurringSample(p []byte, checkpoint sample) bool {
	const probeStride, filterSize = sampleSize - 1, 1 << 12
	first := sample(p)
	var filter [filterSize]bool
	for i := range probeStride {
		filter[binary.LittleEndian.Uint16(first[i:])%filterSize] = true
		filter[binary.LittleEndian.Uint16(checkpoint[i:])%filterSize] = true
	}
	for probe := 0; probe < len(p)-1; probe += probeStride {
		if !filter[binary.LittleEndian.Uint16(p[probe:probe+2])%filterSize] {
			continue
		}
		for start := max(probe-probeStride+1, 0); start <= min(probe, len(p)-sampleSize); start++ {
			if candidate := sample(p[start:]); candidate == checkpoint || candidate == first && start > 0 {
				return true
			}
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
