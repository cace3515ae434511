package disk

import (
	"slices"
	"sync"
	"time"
)

const (
	// windowLength is the number of samples that a Health covers.
	windowLength = 6
	// One unit of work is an operation that reaches the device, or bytesPerWorkUnit transferred bytes. Each takes a
	// hard disk about 5 ms.
	bytesPerWorkUnit = 512 << 10
	// minDeviceLatency is the duration below which an operation other than a sync was served from memory.
	minDeviceLatency = time.Millisecond
	// An operation of minStallAge sets the service time, unless the window's minBusyBytes explain its wait.
	minStallAge  = 3 * time.Second
	minBusyBytes = 24 << 20
)

// sample is the activity between two calls of takeSample.
type sample struct {
	// busyTime ends at the last completed operation.
	busyTime, schedulingDelay time.Duration
	operationCount, byteCount int64
}

// loadMeter measures the time during which any operation is in progress, and the work that is done in it.
type loadMeter struct {
	mutex sync.Mutex
	// activeCounts counts the operations in progress by the number of the sample in which they began. Ages are measured
	// in samples, so that a pause of the process does not count against the disk.
	activeCounts map[int]int
	// busySince is the start of the busy time that no sample has yet.
	busySince    time.Time
	sampleNumber int
	current      sample
	window       [windowLength]sample
	// probeStart is the start of the probe's sync in progress, or zero. lastProbeTime is the duration of the one before.
	probeStart    time.Time
	lastProbeTime time.Duration
}

// measureProbe runs the sync of a probe.
func (l *loadMeter) measureProbe(syncFile func() error) error {
	l.mutex.Lock()
	l.probeStart = time.Now()
	l.mutex.Unlock()
	err := syncFile()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastProbeTime, l.probeStart = time.Since(l.probeStart), time.Time{}
	return err
}

// operation is an operation in progress.
type operation struct {
	sampleNumber int
	start        time.Time
}

func (l *loadMeter) beginOperation() operation {
	now := time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.activeCounts == nil {
		l.activeCounts = map[int]int{}
	}
	if len(l.activeCounts) == 0 {
		l.busySince = now
	}
	l.activeCounts[l.sampleNumber]++
	return operation{l.sampleNumber, now}
}

func (l *loadMeter) endOperation(ended operation, kind operationKind, byteCount int) {
	now := time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.activeCounts[ended.sampleNumber]--; l.activeCounts[ended.sampleNumber] == 0 {
		delete(l.activeCounts, ended.sampleNumber)
	}
	hasReachedDevice := kind == syncOperation || now.Sub(ended.start) >= minDeviceLatency
	if hasReachedDevice || len(l.activeCounts) == 0 {
		l.current.busyTime += now.Sub(l.busySince)
		l.busySince = now
	}
	if hasReachedDevice {
		l.current.operationCount++
	}
	if hasReachedDevice || kind == writeOperation {
		l.current.byteCount += int64(byteCount)
	}
}

// takeSample ends the current sample, whose timer fired schedulingDelay late. oldestAge is that of the operations in progress.
func (l *loadMeter) takeSample(schedulingDelay time.Duration) (health Health, oldestAge time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if schedulingDelay > sampleInterval/2 {
		l.current.busyTime, l.busySince = 0, time.Now() // The process was paused, perhaps inside an operation.
	}
	l.current.schedulingDelay = schedulingDelay
	l.window[l.sampleNumber%windowLength], l.current = l.current, sample{}
	for number := range l.activeCounts {
		oldestAge = max(oldestAge, time.Duration(l.sampleNumber-number)*sampleInterval)
	}
	l.sampleNumber++

	var total sample
	var delays [windowLength]time.Duration
	for index, past := range l.window {
		total.busyTime += past.busyTime
		total.operationCount += past.operationCount
		total.byteCount += past.byteCount
		delays[index] = past.schedulingDelay
	}
	slices.Sort(delays[:])
	health.SchedulingDelay = delays[windowLength/2]
	unitCount := time.Duration(total.operationCount + total.byteCount/bytesPerWorkUnit)
	health.ServiceTime = total.busyTime / max(1, unitCount)
	if len(l.activeCounts) > 0 {
		// This is the result if an operation in progress ends now. It can only be higher later.
		health.ServiceTime = max(health.ServiceTime, (total.busyTime+time.Since(l.busySince))/(unitCount+1))
	}
	if health.ProbeTime = l.lastProbeTime; !l.probeStart.IsZero() {
		health.ProbeTime = max(health.ProbeTime, time.Since(l.probeStart))
	}
	if oldestAge >= minStallAge && total.byteCount < minBusyBytes {
		health.ServiceTime = max(health.ServiceTime, oldestAge)
	}
	return health, oldestAge
}
