package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/vfsfile"
)

const (
	// DatabaseDirectoryName is the member's database within the data directory.
	DatabaseDirectoryName = "catalog"
	// damagedDirectoryName keeps the last database that could not be used, for the operator.
	damagedDirectoryName = "catalog-damaged"
	// fencedDirectoryName keeps the database of a voter that a recovery left out. It may hold commits that were lost.
	fencedDirectoryName  = "catalog-fenced"
	removedDirectoryName = "catalog-removed"
)

func (h *Host) getPath(name string) string {
	return h.options.FS.PathJoin(h.options.DataDirectory, name)
}

func (h *Host) hasFile(name string) (bool, error) {
	_, err := h.options.FS.Stat(h.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// openStoredNode returns the member that this server starts with, or nil.
func (h *Host) openStoredNode() (*node, error) {
	hasDatabase, databaseErr := h.hasFile(DatabaseDirectoryName)
	hasBootstrapFile, bootstrapErr := h.hasFile(BootstrapFileName)
	hasRestoreFile, restoreErr := h.hasFile(RestoreFileName)
	if err := errors.Join(databaseErr, bootstrapErr, restoreErr, h.options.FS.RemoveAll(h.getPath(removedDirectoryName))); err != nil {
		return nil, err
	}
	var initialize func(*node) error
	switch {
	case hasRestoreFile:
		initialize = func(n *node) error { return n.restoreFromFile(h.getPath(RestoreFileName)) }
	case hasBootstrapFile:
		initialize = (*node).bootstrap
	case !hasDatabase:
		return nil, nil
	}
	n, err := h.openNode(initialize)
	if errors.Is(err, errcode.ErrCorrupt) {
		if err := h.quarantineDatabase(err); err != nil || initialize == nil {
			return nil, err
		}
		n, err = h.openNode(initialize)
	}
	if err != nil {
		return nil, err
	}
	if !n.hasStateLocked() {
		return nil, errors.Join(n.close(errRemoved), h.deleteDatabase())
	}
	if initialize != nil {
		// The files must be gone before the member votes, or the loss of its database would bootstrap it again.
		fs := h.options.FS
		if err = h.lineageStore.Flush(); err == nil {
			err = errors.Join(fs.RemoveAll(h.getPath(BootstrapFileName)), fs.RemoveAll(h.getPath(RestoreFileName)),
				vfsfile.SyncDirectory(fs, h.options.DataDirectory))
		}
		if err != nil {
			return nil, errors.Join(err, n.close(err))
		}
	}
	return n, nil
}

// openNode opens or creates the database, calls initialize unless it is nil, and loads the state. It returns
// errcode.ErrCorrupt if the files are damaged.
func (h *Host) openNode(initialize func(*node) error) (*node, error) {
	n := newNode(&h.options, h.lineageStore, h.getPath(DatabaseDirectoryName))
	adjustReserve(&h.options)
	err := <-storage.StartGuarded(func() error {
		if err := n.database.Open(); err != nil {
			return err
		}
		if initialize != nil {
			if err := initialize(n); err != nil {
				return err
			}
		}
		return n.loadState()
	})
	// The cause comes first: a disk error is hidden from Pebble, and the state machine need not wrap Pebble's errors.
	if err = cmp.Or(context.Cause(n.ctx), err); err != nil {
		_ = n.close(err) // Its error would only follow from err.
		return nil, err
	}
	if owner := n.identity.Member.GetServer(); n.hasStateLocked() && owner != h.options.Self {
		err := errcode.New(errcode.Config, "the database belongs to server %s, not %s", owner, h.options.Self)
		return nil, errors.Join(err, n.close(err))
	}
	return n, nil
}

func (n *node) loadState() (err error) {
	if n.log, err = storage.OpenLog(n.database.DB); err != nil {
		return storage.ClassifyDamage(err)
	}
	n.identity, n.knownMembership = n.log.Identity, n.log.Applied.Membership
	if !n.hasStateLocked() {
		return nil
	}
	if err := storage.CheckContinuity(n.database.DB, n.log.Applied.Position.Index); err != nil {
		return storage.ClassifyDamage(err)
	}
	err = n.log.ScanEntries(n.log.Applied.Position.Index+1, n.log.Last.Index+1, func(entry *raftpb.Entry) bool {
		n.conflicts.AddEntries(n.findConflicts(entry))
		return true
	})
	if err != nil {
		return storage.ClassifyDamage(err)
	}
	return n.options.StateMachine.Load(n.database.DB)
}

// bootstrap writes the first state of an initial voter, unless an earlier start has.
func (n *node) bootstrap() error {
	state, err := storage.ReadState(n.database.DB)
	if err != nil || state.Identity.Member != 0 {
		return storage.ClassifyDamage(err)
	}
	return n.createState(topology.InitialCatalogID, n.options.InitialVoters, quorum.LogPosition{Term: 1, Index: 1},
		func(*storage.TableBuilder) error { return nil })
}

// createState starts a Raft cluster whose log is truncated at position, so every later member gets a snapshot.
// Every voter must do so with equal arguments.
func (n *node) createState(clusterID uint64, voters []topology.ServerID, position quorum.LogPosition,
	fill func(*storage.TableBuilder) error) error {
	var members []quorum.MemberID
	for _, voter := range voters {
		members = append(members, quorum.NewMemberID(voter, clusterID))
	}
	state := storage.State{
		Applied: storage.Applied{Position: position,
			Membership: quorum.Membership{Index: position.Index, Voters: slices.Sorted(slices.Values(members))}},
		HardState: storage.HardState{Term: position.Term, Commit: position.Index},
		Identity: storage.Identity{FormatVersion: storage.FormatVersion, ClusterID: clusterID,
			Member: quorum.NewMemberID(n.options.Self, clusterID)},
		Truncated: position,
	}
	if !state.Applied.Membership.HasMember(state.Identity.Member) {
		return errcode.New(errcode.Config, "%s has a bootstrap or restore file, but the voters are %v; remove the file", n.options.Self, voters)
	}
	builder, err := n.database.NewTableBuilder()
	if err != nil {
		return err
	}
	defer builder.Discard()
	if err := fill(builder); err != nil {
		return err
	}
	n.isNewCatalog = true
	return builder.Ingest(n.database.DB, state)
}

// moveDatabase renames the database directory, so that a crash never leaves a part of it in use.
func (h *Host) moveDatabase(name string) error {
	fs := h.options.FS
	if err := fs.RemoveAll(h.getPath(name)); err != nil {
		return err
	}
	if err := fs.Rename(h.getPath(DatabaseDirectoryName), h.getPath(name)); err != nil {
		return err
	}
	return vfsfile.SyncDirectory(fs, h.options.DataDirectory)
}

func (h *Host) deleteDatabase() error {
	if err := h.moveDatabase(removedDirectoryName); err != nil {
		return fmt.Errorf("delete the catalog database: %w", err)
	}
	return h.options.FS.RemoveAll(h.getPath(removedDirectoryName))
}

func (h *Host) quarantineDatabase(cause error) error {
	h.options.Logger.Error("the catalog database is damaged; the server rejoins without it", "error", cause, "moved_to",
		h.getPath(damagedDirectoryName))
	return h.moveDatabase(damagedDirectoryName)
}
