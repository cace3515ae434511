package memdisk

import (
	"io/fs"
	"runtime"
	"strings"
	"syscall"
	"time"
)

// Operation is a set of kinds of file system calls.
type Operation uint8

// The kinds of calls.
const (
	// Reads are the reads of file contents.
	Reads Operation = 1 << iota
	// Writes are the writes of file contents, and all changes of directories.
	Writes
	// Syncs are fsync and its variants.
	Syncs
	// Lookups open, list and stat files, and read the free space.
	Lookups
	AllOperations = Reads | Writes | Syncs | Lookups
)

// Fault describes the misbehavior of a disk. The zero value is a healthy disk, whose calls take no time.
//
// Virtual time stands still while a goroutine waits for a sync.Mutex. So a caller that holds a contended mutex across a
// delayed or blocked call stops the whole test. Pebble does that everywhere but in the syncs of its write-ahead log.
// So Delay and IsBlocked hold the writes of that log back until its next sync, and skip Pebble's other calls.
type Fault struct {
	// Operations selects the affected calls. Zero selects all.
	Operations Operation
	// PathContains restricts the fault to the paths that contain it, such as "/shares" or "/catalog".
	PathContains string
	// Delay is added to each call.
	Delay time.Duration
	// IsBlocked blocks each call until the next SetFault.
	IsBlocked bool
	// Err, such as syscall.EIO, fails each call.
	Err error
}

func (f *Fault) matches(operation Operation, path string) bool {
	return (f.Operations == 0 || f.Operations&operation != 0) && strings.Contains(path, f.PathContains)
}

func (f *Fault) delays(operation Operation, path string) bool {
	return (f.IsBlocked || f.Delay > 0) && f.matches(operation, path)
}

type activeFault struct {
	Fault
	// replaced is closed by the next SetFault.
	replaced chan struct{}
}

func newActiveFault(fault Fault) *activeFault { return &activeFault{fault, make(chan struct{})} }

// SetFault replaces the disk's fault, and ends the delays of the previous one.
func (d *Disk) SetFault(fault Fault) { close(d.fault.Swap(newActiveFault(fault)).replaced) }

// applyFault runs before each call. It returns the error with which the call must fail.
func (m *mount) applyFault(operation Operation, name, path string) error {
	for m.isAttached() {
		fault := m.disk.fault.Load()
		if !fault.matches(operation, path) {
			return nil
		}
		if fault.delays(operation, path) && !isCalledUnderPebbleMutex() && !m.waitForDelay(fault) {
			continue
		}
		if fault.Err != nil {
			return &fs.PathError{Op: name, Path: path, Err: fault.Err}
		}
		break
	}
	return nil
}

// waitForDelay returns false if the fault is replaced or the mount is detached before the delay has passed.
func (m *mount) waitForDelay(fault *activeFault) bool {
	var elapsed <-chan time.Time
	if !fault.IsBlocked {
		elapsed = time.After(fault.Delay)
	}
	select {
	case <-elapsed:
		return true
	case <-fault.replaced:
	case <-m.detached:
	}
	return false
}

// checkSpace returns ENOSPC if the disk cannot grow by the result of getGrowth.
func (m *mount) checkSpace(path string, getGrowth func() int64) error {
	if m.disk.isSpaceLimited() && m.isAttached() && getGrowth() > m.disk.countFreeBytes() {
		return &fs.PathError{Op: "write", Path: path, Err: syscall.ENOSPC}
	}
	return nil
}

// isCalledUnderPebbleMutex reports whether a function of Pebble's root package is on the stack.
func isCalledUnderPebbleMutex() bool {
	var counters [64]uintptr
	frames := runtime.CallersFrames(counters[:runtime.Callers(3, counters[:])])
	for {
		frame, hasMore := frames.Next()
		if isPebble := strings.HasPrefix(frame.Function, "github.com/cockroachdb/pebble/v2."); isPebble || !hasMore {
			return isPebble
		}
	}
}
