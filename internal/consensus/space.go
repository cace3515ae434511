package consensus

import (
	"errors"
	"math"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/wait"
)

// reserveFileName, inside the database directory, holds allocated space that the member frees when the disk is full.
const reserveFileName = "reserve"

// spaceLimits are the sizes that follow the size of the disk, so that a small disk's reserve covers the catalog.
type spaceLimits struct {
	memTableSize, reserveSize, retainedEntryCount uint64
}

// measureDisk treats a disk of unknown size as large and empty.
func measureDisk(options *Options) (limits spaceLimits, freeBytes uint64) {
	usage, err := options.FS.GetDiskUsage(options.DataDirectory)
	if err != nil {
		usage = vfs.DiskUsage{AvailBytes: math.MaxUint64, TotalBytes: math.MaxUint64}
	}
	return spaceLimits{
		memTableSize:       min(max(usage.TotalBytes/256, 1<<20), storage.MaxMemTableSize),
		reserveSize:        min(max(usage.TotalBytes/128, 4<<20), 2*storage.MaxMemTableSize),
		retainedEntryCount: min(max(usage.TotalBytes>>16, 1000), 100_000),
	}, usage.AvailBytes
}

// MemberSize is the disk space of a member.
type MemberSize struct {
	TableBytes int64
	// TotalBytes is twice TableBytes, because compactions copy them, and twice the size of the reserve for the write-ahead logs.
	TotalBytes int64
}

// EstimateMemberSize returns the disk space that a new member needs.
func (h *Host) EstimateMemberSize() (size MemberSize, err error) {
	n, err := h.getNode()
	if err != nil {
		return size, err
	}
	err = n.useDatabase(func() error {
		limits, _ := measureDisk(n.options)
		size.TableBytes = n.database.Metrics().Total().TablesSize
		size.TotalBytes = 2 * (size.TableBytes + int64(limits.reserveSize))
		return nil
	})
	return size, err
}

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// isResourceExhausted reports whether err shows a lack of disk space or file descriptors, which suspends a member.
func isResourceExhausted(err error) bool {
	return isDiskFull(err) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

func getReservePath(options *Options) string {
	return options.FS.PathJoin(options.DataDirectory, DatabaseDirectoryName, reserveFileName)
}

// adjustReserve deletes the reserve file when less than its size is free, and allocates it when there is room again.
// It ignores errors: the database's own writes report a disk that is full or has failed.
func adjustReserve(options *Options) {
	limits, freeBytes := measureDisk(options)
	path := getReservePath(options)
	_, err := options.FS.Stat(path)
	switch {
	case err == nil && freeBytes < limits.reserveSize:
		options.Logger.Warn("the disk is full; the catalog uses its reserve", "free_bytes", freeBytes, "reserve_bytes", limits.reserveSize)
		_ = options.FS.Remove(path)
	case err != nil && freeBytes > 4*limits.reserveSize:
		if file, err := options.FS.Create(path, vfs.WriteCategoryUnspecified); err == nil {
			_ = errors.Join(file.Preallocate(0, int64(limits.reserveSize)), file.Close())
		}
	}
}

func (n *node) runReserveMonitor() error {
	for {
		adjustReserve(n.options)
		if wait.Sleep(n.ctx, 2*n.getElectionTimeout()) != nil {
			return nil
		}
	}
}

// suspendLocked leaves the server without a running member until the disk has room to open the database again.
func (h *Host) suspendLocked(cause error) {
	h.options.Logger.Error("the disk is full or no file descriptor is free; the catalog member stops until that changes", "error", cause)
	h.isSuspended.Store(true)
	h.current.Store(nil)
	_ = h.options.FS.Remove(getReservePath(&h.options)) // It may be gone already.
	go h.resumeWhenSpaceIsFree()
}

func (h *Host) resumeWhenSpaceIsFree() {
	timeout := electionTickCount * h.options.TickInterval
	for delay := timeout; wait.Sleep(h.ctx, delay) == nil; delay = min(2*delay, 10*timeout) {
		// Opening writes the recovered log to a table. An attempt that is bound to fail would take what space is left.
		if limits, freeBytes := measureDisk(&h.options); freeBytes >= limits.memTableSize && !isResourceExhausted(h.resumeMember()) {
			return
		}
	}
}

func (h *Host) resumeMember() error {
	h.lifecycleLock.Lock()
	defer h.lifecycleLock.Unlock()
	if h.terminalError != nil {
		return h.terminalError
	}
	err := h.startStoredNodeLocked()
	switch {
	case err == nil:
		h.options.Logger.Info("the catalog member has resumed")
		h.isSuspended.Store(false)
	case !isResourceExhausted(err):
		return h.failLocked(err)
	}
	return err
}
