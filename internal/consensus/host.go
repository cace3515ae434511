package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/wait"
)

// Host runs this server's member of the Raft cluster, if it has one, and lets the leader give it a new one.
// Its methods are safe for concurrent use.
type Host struct {
	options Options
	current atomic.Pointer[node]

	// lifecycleLock serializes the creation and the retirement of members.
	lifecycleLock wait.Mutex
	// terminalError is set once the Host is closed or its disk has failed.
	terminalError error
}

// Open registers the Host's handlers with options.Server and starts the member that the data directory holds or
// that a bootstrap or restore file describes. A damaged database is set aside, and the server rejoins without it.
func Open(options Options) (*Host, error) {
	if options.FS == nil {
		options.FS = vfs.Default
	}
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.TickInterval = cmp.Or(options.TickInterval, 50*time.Millisecond)
	options.RetainedEntryCount = cmp.Or(options.RetainedEntryCount, 100_000)
	h := &Host{options: options}
	h.lifecycleLock.Lock()
	defer h.lifecycleLock.Unlock()
	n, err := h.openStoredNode()
	if err == nil && n != nil {
		err = h.startNodeLocked(n)
	}
	if err != nil {
		return nil, fmt.Errorf("open the catalog in %s: %w", options.DataDirectory, err)
	}
	options.Server.HandleInline(methodRaft, h.handleRaftMessage)
	probeEndpoint.Handle(options.Server, h.handleProbe)
	pollEndpoint.Handle(options.Server, h.handlePoll)
	joinEndpoint.Handle(options.Server, h.handleJoin)
	snapshotEndpoint.Handle(options.Server, h.handleSnapshot)
	return h, nil
}

// Close stops the member and closes its database.
func (h *Host) Close() error {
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
// damaged one is set aside. Any other cause is a failure: the stopped member stays current, so the server reports
// errors instead of an empty disk.
func (h *Host) retireNodeLocked(n *node, cause error) error {
	closeErr := n.close(cause)
	err := context.Cause(n.ctx)
	switch {
	case errors.Is(closeErr, errCloseTimeout):
	case errors.Is(err, errRemoved):
		h.options.Logger.Info("catalog member removed; deleting its state", "member", n.identity.Member)
		err = h.deleteDatabase()
	case isCorruption(err):
		err = h.quarantineDatabase(err)
	}
	if err == nil {
		h.current.Store(nil)
		return nil
	}
	h.terminalError = fmt.Errorf("the catalog member has stopped: %w", err)
	h.options.Logger.Error("catalog member stopped", "error", err)
	if h.options.OnFailure != nil {
		h.options.OnFailure(h.terminalError)
	}
	return h.terminalError
}

// closeTimeout applies only after a disk error, which can leave Pebble's locks held permanently.
const closeTimeout = 2 * time.Second

var errCloseTimeout = errors.New("the catalog database did not close after a disk error")

func (n *node) close(cause error) error {
	n.mutex.Lock() // No user of the database is added after this section.
	n.stop(cause)
	n.mutex.Unlock()
	result := startGuarded(func() error {
		n.users.Wait()
		n.discardTransfer()
		if n.database == nil {
			return nil
		}
		return n.closeDatabase()
	})
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(closeTimeout):
			if n.hasDiskFailure.Load() {
				return errCloseTimeout
			}
		}
	}
}

// joinRequest invites a server to become a learner.
type joinRequest struct {
	ClusterID  uint64
	Membership quorum.Membership
}

type joinResponse struct {
	// Member is chosen at random by the server, so no ID is ever used with two histories.
	Member quorum.MemberID
}

// handleJoin starts an empty member. An invitation alone never makes a server discard usable state.
func (h *Host) handleJoin(_ context.Context, peer *identity.Peer, request *joinRequest) (*joinResponse, error) {
	if err := peer.RequireServer(); err != nil {
		return nil, err
	}
	members := request.Membership.ListMembers()
	if len(members) > maxMemberCount || !slices.Contains(quorum.ListServers(request.Membership.Voters), peer.Server) {
		return nil, errcode.New(errcode.Invalid, "%s is not a voter of the catalog membership that it sent", peer.Server)
	}
	h.lifecycleLock.Lock()
	defer h.lifecycleLock.Unlock()
	if h.terminalError != nil {
		return nil, errcode.New(errcode.Unavailable, "%s cannot join the catalog: %v", h.options.Self, h.terminalError)
	}
	if n := h.current.Load(); n != nil {
		if err := n.withLock(func() error { return n.yieldToInvitationLocked(peer, request) }); err != nil {
			return nil, err
		}
		if err := h.retireNodeLocked(n, errRemoved); err != nil {
			return nil, err
		}
	}
	n, err := h.openNode(nil)
	if err == nil && n.hasStateLocked() {
		err = errors.Join(errors.New("the data directory holds a catalog database that the server did not start with"), n.close(errClosed))
	}
	if err != nil {
		return nil, errcode.New(errcode.Unavailable, "%s cannot join the catalog: %w", h.options.Self, err)
	}
	// The identity becomes durable with the first snapshot. Before that, a restart leaves an empty server.
	n.identity = identityRecord{formatVersion, request.ClusterID, quorum.NewMemberID(h.options.Self, rand.Uint64())}
	n.knownMembership = request.Membership
	n.gate.RequirePosition(quorum.LogPosition{Term: 1, Index: 1})
	if err := h.startNodeLocked(n); err != nil {
		return nil, err
	}
	return &joinResponse{n.identity.Member}, nil
}

// yieldToInvitationLocked returns nil if the member may be discarded in favor of a new one.
func (n *node) yieldToInvitationLocked(peer *identity.Peer, request *joinRequest) error {
	isMember := slices.Contains(quorum.ListServers(n.knownMembership.ListMembers()), peer.Server)
	if !n.hasStateLocked() && n.restoredIndex == 0 || n.isRolledBackLocked() && isMember && request.ClusterID == n.identity.ClusterID {
		return nil
	}
	n.inviters = quorum.ListServers(request.Membership.Voters)
	n.wakeMonitor.notify()
	return errcode.New(errcode.Unavailable, "%s still holds the state of catalog member %s", n.options.Self, n.identity.Member)
}
