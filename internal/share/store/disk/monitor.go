// Package disk watches the file system under a server's shares: its errors, its speed and its free space.
package disk

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/wait"
)

const (
	// sampleInterval is the mean time between two updates of the health.
	sampleInterval = 500 * time.Millisecond
	// blockedTimeout is the age of an operation at which the disk counts as failed, whatever other disks do.
	blockedTimeout = 20 * time.Second
	// A disk counts as failed until it has had no error for a recovery delay. The delay doubles with each failure
	// that follows the last within maxRecoveryDelay.
	minRecoveryDelay = 5 * time.Second
	maxRecoveryDelay = 10 * time.Minute
	// maxReadErrorCount is the number of files with read errors within readErrorWindow above which the disk is at fault, not a share.
	maxReadErrorCount = 32
	readErrorWindow   = 10 * time.Second
)

// Options configure NewMonitor.
type Options struct {
	FS vfs.FS
	// Directory must exist. The monitor keeps its probe file there.
	Directory string
	// ReservedSpace is the number of free bytes that shares may not use. Zero selects the default.
	ReservedSpace int64
	Logger        *slog.Logger
}

// Health is the state of a disk at the last sample.
type Health struct {
	// Failure is the cause for which the disk counts as lost, or nil.
	Failure error
	// ServiceTime is the recent busy time per unit of work. Unlike a latency, it does not grow with the queue.
	ServiceTime time.Duration
	// ProbeTime is the latency of the last probe's sync, which is the same work on every server. A disk that serves many
	// operations in parallel has a lower ServiceTime than an idle one of its kind, but no lower ProbeTime.
	ProbeTime time.Duration
	// SchedulingDelay is the recent median delay of this process's timers.
	SchedulingDelay time.Duration
}

// Monitor observes the operations on GetFS. Without Run, it accounts for space and never reports a failure.
// Only Run, Probe, MeasureSpace and Reserve may wait for the disk.
type Monitor struct {
	options Options
	health  atomic.Pointer[Health]
	load    loadMeter
	space   spaceAccount
	// probeMutex serializes the use of the probe file.
	probeMutex wait.Mutex
	// inaccessiblePath is the last file whose read failed without a media error. The disk counts as failed until it opens.
	inaccessiblePath atomic.Pointer[string]

	// mutex guards the fields below.
	mutex         sync.Mutex
	lastError     error
	lastErrorAt   time.Time
	recoveryDelay time.Duration
	// readErrorCount counts the files with read errors since readWindowStart, and failedPaths holds those with a known path.
	readErrorCount  int
	failedPaths     map[string]bool
	readWindowStart time.Time
}

// NewMonitor measures the free space once.
func NewMonitor(options Options) *Monitor {
	m := &Monitor{options: options}
	m.health.Store(new(Health))
	m.MeasureSpace()
	return m
}

// GetFS returns the file system through which all operations on the disk must go.
func (m *Monitor) GetFS() vfs.FS { return observedFS{m.options.FS, m} }

// GetHealth returns the last sample.
func (m *Monitor) GetHealth() Health { return *m.health.Load() }

// Run samples and probes until ctx ends, or until checkDirectory returns an error, which Run then returns.
func (m *Monitor) Run(ctx context.Context, checkDirectory func() error) error {
	var sampler sync.WaitGroup
	defer sampler.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sampler.Go(func() { m.runSamples(ctx) })
	return m.runProbes(ctx, checkDirectory)
}

// runSamples does no I/O, so it goes on while the disk blocks.
func (m *Monitor) runSamples(ctx context.Context) {
	for {
		// A fixed interval could resonate with periodic pauses of the process, and hide them.
		interval, start := sampleInterval*3/4+rand.N(sampleInterval/2), time.Now()
		if wait.Sleep(ctx, interval) != nil {
			return
		}
		health, oldestAge := m.load.takeSample(time.Since(start) - interval)
		if health.Failure = m.getRecentError(); health.Failure == nil && oldestAge >= blockedTimeout {
			health.Failure = fmt.Errorf("an operation has been blocked for %s", oldestAge)
		}
		switch previous := m.health.Swap(&health); {
		case previous.Failure == nil && health.Failure != nil:
			m.options.Logger.Error("the disk has failed, and its shares count as lost", "error", health.Failure)
		case previous.Failure != nil && health.Failure == nil:
			m.options.Logger.Warn("the disk works again")
		}
	}
}

func (m *Monitor) getRecentError() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.lastErrorAt) >= m.recoveryDelay {
		return nil
	}
	return m.lastError
}

// RecordFailure makes the disk count as failed from the next sample on.
func (m *Monitor) RecordFailure(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch elapsed := time.Since(m.lastErrorAt); {
	case elapsed >= m.recoveryDelay+maxRecoveryDelay:
		m.recoveryDelay = minRecoveryDelay
	case elapsed >= m.recoveryDelay:
		m.recoveryDelay = min(2*m.recoveryDelay, maxRecoveryDelay)
	}
	m.lastError, m.lastErrorAt = err, time.Now()
}

// IsLocalDamage reports whether readError is a media error of one file, whose share may then be erased and rebuilt. It is
// false if the disk as a whole fails, because its shares may be intact when it returns. Any other error of the device, such as
// EACCES or ESTALE, makes the disk count as failed.
func (m *Monitor) IsLocalDamage(readError error) bool {
	if !isMediaError(readError) {
		m.recordInaccessibleFile(readError)
		return false
	}
	if m.getRecentError() != nil || m.Probe() != nil {
		return false
	}
	m.mutex.Lock()
	if time.Since(m.readWindowStart) > readErrorWindow {
		m.readErrorCount, m.failedPaths, m.readWindowStart = 0, map[string]bool{}, time.Now()
	}
	if pathErr, hasPath := errors.AsType[*fs.PathError](readError); !hasPath {
		m.readErrorCount++
	} else if !m.failedPaths[pathErr.Path] {
		m.failedPaths[pathErr.Path] = true
		m.readErrorCount++
	}
	isLocal := m.readErrorCount <= maxReadErrorCount
	m.mutex.Unlock()
	if !isLocal {
		m.RecordFailure(fmt.Errorf("reads of more than %d files failed within %s: %w", maxReadErrorCount, readErrorWindow, readError))
	}
	return isLocal
}

// recordInaccessibleFile makes the disk count as failed if err is an error of the device other than a media error.
func (m *Monitor) recordInaccessibleFile(err error) {
	if !isDeviceError(err) || isMediaError(err) {
		return
	}
	if pathErr, hasPath := errors.AsType[*fs.PathError](err); hasPath {
		m.inaccessiblePath.Store(&pathErr.Path)
	}
	m.RecordFailure(err)
}
