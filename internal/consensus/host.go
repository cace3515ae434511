package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/bootclock"
	"github.com/tinmoor/coset/internal/consensus/lineagestore"
	"github.com/tinmoor/coset/internal/consensus/recoveryplan"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/wait"
)

// Host runs this server's member of the Raft cluster, if it has one, and lets the leader give it a new one.
// Its methods are safe for concurrent use.
type Host struct {
	options Options
	current atomic.Pointer[node]
	// isSuspended is set while a full disk keeps the server from running the member that it may hold.
	isSuspended atomic.Bool
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc

	// lifecycleLock serializes the creation and the retirement of members.
	lifecycleLock wait.Mutex
	// terminalError is set once the Host is closed or its disk has failed.
	terminalError error

	lineageStore *lineagestore.Store
}

// Open registers the Host's handlers with options.Server and starts the member that the data directory holds or
// that a bootstrap or restore file describes. A damaged database is set aside, and the server rejoins without it.
// On a full disk the member starts later, once there is room.
func Open(options Options) (*Host, error) {
	if options.FS == nil {
		options.FS = vfs.Default
	}
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.TickInterval = cmp.Or(options.TickInterval, 50*time.Millisecond)
	limits, _ := measureDisk(&options)
	options.RetainedEntryCount = cmp.Or(options.RetainedEntryCount, limits.retainedEntryCount)
	if options.getLeaseTime == nil {
		options.getLeaseTime = bootclock.Now
	}
	h := &Host{options: options}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	var err error
	h.lineageStore, err = lineagestore.Open(h.ctx, lineagestore.Options{
		Self: options.Self, Tracker: options.Lineage, Client: options.Client, FS: options.FS, DataDirectory: options.DataDirectory, Logger: options.Logger,
		GetArbiters: options.GetArbiters,
	})
	if err != nil {
		h.cancel()
		return nil, fmt.Errorf("read the catalog's lineage: %w", err)
	}
	h.lifecycleLock.Lock()
	defer h.lifecycleLock.Unlock()
	if err := h.startStoredNodeLocked(); isResourceExhausted(err) {
		h.suspendLocked(err)
	} else if err != nil {
		h.cancel()
		return nil, fmt.Errorf("open the catalog in %s: %w", options.DataDirectory, err)
	}
	lineage.ExchangeEndpoint.Handle(options.Server, h.lineageStore.HandleExchange)
	go h.lineageStore.RunFlusher()
	if options.Client.GetCredentials().GetSelf().Spare != nil {
		return h, nil // Its primary may still run and be a voter, so a spare is none.
	}
	options.Server.HandleInline(methodRaft, h.handleRaftMessage)
	probeEndpoint.Handle(options.Server, h.handleProbe)
	pollEndpoint.Handle(options.Server, h.handlePoll)
	recoveryplan.SurveyEndpoint.Handle(options.Server, h.handleSurvey)
	recoveryplan.FenceEndpoint.Handle(options.Server, h.handleFence)
	recoveryplan.RebuildEndpoint.Handle(options.Server, h.handleRebuild)
	joinEndpoint.Handle(options.Server, h.handleJoin)
	snapshotEndpoint.Handle(options.Server, h.handleSnapshot)
	signEndpoint.Handle(options.Server, h.handleSign)
	return h, nil
}

// shutdownTimeout bounds the wait for a disk that blocks. Everything that the member has acknowledged is durable.
const shutdownTimeout = 5 * time.Second

// Close stops the member and closes its database.
func (h *Host) Close() error {
	h.cancel()
	closeAll := func() error {
		err := h.closeMember()
		_ = h.lineageStore.Flush() // It waits for a write in progress, and starts none.
		return err
	}
	select {
	case err := <-storage.StartGuarded(closeAll):
		return err
	case <-time.After(shutdownTimeout):
		return fmt.Errorf("the catalog database did not close within %s; check the disk", shutdownTimeout)
	}
}

func (h *Host) closeMember() error {
	h.lifecycleLock.Lock()
	defer h.lifecycleLock.Unlock()
	if h.terminalError != nil {
		return nil
	}
	h.terminalError = errClosed
	if n := h.current.Swap(nil); n != nil {
		return n.close(errClosed)
	}
	return nil
}

func (h *Host) getNode() (*node, error) {
	if n := h.current.Load(); n != nil {
		return n, nil
	}
	return nil, errcode.New(errcode.NotLeader, "%s is not a catalog member", h.options.Self)
}

// checkNotSuspended returns an error if the server may hold state although it runs no member.
func (h *Host) checkNotSuspended() error {
	if h.ctx.Err() != nil {
		return errcode.New(errcode.Unavailable, "%s is stopping", h.options.Self)
	}
	if h.isSuspended.Load() {
		return errcode.New(errcode.Unavailable, "%s lacks the disk space or the file descriptors for the catalog", h.options.Self)
	}
	return nil
}

func (h *Host) startStoredNodeLocked() error {
	n, err := h.openStoredNode()
	if err != nil || n == nil {
		return err
	}
	return h.startNodeLocked(n)
}

func (h *Host) startNodeLocked(n *node) error {
	if err := n.withLock(n.startRaftLocked); err != nil {
		return errors.Join(err, n.close(err))
	}
	h.current.Store(n)
	context.AfterFunc(n.ctx, func() {
		h.lifecycleLock.Lock()
		defer h.lifecycleLock.Unlock()
		if h.current.Load() == n && h.terminalError == nil {
			_ = h.retireNodeLocked(n, nil) // OnFailure reports the error.
		}
	})
	return nil
}

// retireNodeLocked stops n, with cause unless it has stopped already. The state of a removed member is deleted and a
// damaged or fenced one is set aside, and a full disk suspends the member. Any other cause is a failure: the stopped member
// stays current, so the server reports errors instead of an empty disk.
func (h *Host) retireNodeLocked(n *node, cause error) error {
	closeErr := n.close(cause)
	err := context.Cause(n.ctx)
	switch {
	case errors.Is(closeErr, errCloseTimeout):
		if storage.IsCorruption(err) {
			err = errors.Join(err, h.quarantineDatabase(err)) // The restarted server must not meet the damage again.
		}
		return h.failLocked(err)
	case errors.Is(err, errRemoved):
		h.options.Logger.Info("catalog member removed; deleting its state", "member", n.identity.Member)
		err = h.deleteDatabase()
	case errors.Is(err, errFenced):
		h.options.Logger.Warn("the catalog has been recovered without this member", "member", n.identity.Member, "moved_to",
			h.getPath(fencedDirectoryName))
		err = h.moveDatabase(fencedDirectoryName)
	case storage.IsCorruption(err):
		err = h.quarantineDatabase(err)
	}
	switch {
	case err == nil:
		h.current.Store(nil)
	case isResourceExhausted(err):
		h.suspendLocked(err)
	default:
		return h.failLocked(err)
	}
	return nil
}

func (h *Host) failLocked(err error) error {
	h.terminalError = fmt.Errorf("the catalog member has stopped: %w", err)
	h.options.Logger.Error("catalog member stopped", "error", err)
	if h.options.OnFailure != nil {
		h.options.OnFailure(h.terminalError)
	}
	return h.terminalError
}
