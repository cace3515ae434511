package consensus

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tinmoor/coset/internal/consensus/backupfile"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/lineage"
	"go.etcd.io/raft/v3/raftpb"
)

// Backup writes a consistent copy of the state that includes every command committed before the call. Any member
// can serve it while the cluster runs. It ends early if ctx ends.
func (h *Host) Backup(ctx context.Context, destination io.Writer) error {
	return h.ReadLinearizable(ctx, func(reader pebble.Reader) error { return backupfile.WriteSnapshot(ctx, reader, destination) })
}

// BackupAtMarker is Backup for the state after the first command that contains marker, and is applied after the call of onWaiting.
// Members that apply the same such command write the same bytes.
func (h *Host) BackupAtMarker(ctx context.Context, marker []byte, onWaiting func(), destination io.Writer) error {
	n, err := h.getNode()
	if err != nil {
		return err
	}
	return n.useDatabase(func() error {
		waiter := n.digests.backups.addWaiter(marker)
		defer n.digests.backups.removeWaiter(waiter)
		onWaiting()
		if err := n.waitForChannel(ctx, waiter.taken); err != nil {
			return err
		}
		return backupfile.WriteSnapshot(ctx, waiter.snapshot, destination)
	})
}

// backupWaiters holds the calls of BackupAtMarker that have no snapshot yet.
type backupWaiters struct {
	mutex   sync.Mutex
	waiters []*backupWaiter
}

type backupWaiter struct {
	marker []byte
	// snapshot is set before taken is closed.
	snapshot *pebble.Snapshot
	taken    chan struct{}
}

func (b *backupWaiters) addWaiter(marker []byte) *backupWaiter {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	waiter := &backupWaiter{marker: marker, taken: make(chan struct{})}
	b.waiters = append(b.waiters, waiter)
	return waiter
}

func (b *backupWaiters) removeWaiter(waiter *backupWaiter) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.waiters = slices.DeleteFunc(b.waiters, func(other *backupWaiter) bool { return other == waiter }); waiter.snapshot != nil {
		_ = waiter.snapshot.Close()
	}
}

func (b *backupWaiters) isAwaited(entry *raftpb.Entry) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.ContainsFunc(b.waiters, func(waiter *backupWaiter) bool { return bytes.Contains(entry.GetData(), waiter.marker) })
}

// takeSnapshots serves the waiters for entry. The caller holds applyLock, and has applied entry last.
func (b *backupWaiters) takeSnapshots(entry *raftpb.Entry, database *pebble.DB) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.waiters = slices.DeleteFunc(b.waiters, func(waiter *backupWaiter) bool {
		if bytes.Contains(entry.GetData(), waiter.marker) {
			waiter.snapshot = database.NewSnapshot()
			close(waiter.taken)
		}
		return waiter.snapshot != nil
	})
}

// restoreFromFile writes the first state of a restored voter, unless an earlier start has.
func (n *node) restoreFromFile(path string) error {
	file, err := n.options.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, header, err := backupfile.Open(file)
	if err != nil {
		return err
	}
	if header.ClusterID == 0 {
		return errcode.New(errcode.Config, "%s is a plain backup; convert it with the restore command", path)
	}
	state, err := storage.ReadState(n.database.DB)
	switch {
	case err != nil:
		return storage.ClassifyDamage(err)
	case !n.acceptsRestore(&header):
		n.logger.Error("the restore file is ignored: the cluster has a later lineage, or its signer is unknown, revoked or expired", "path", path)
		return nil
	case state.Identity.ClusterID == header.ClusterID:
		n.options.Lineage.AddChains(header.Chain)
		return nil
	case state.Identity.Member != 0:
		return errcode.New(errcode.Config, "both %s and the database %s exist; remove one of them", path, n.database.Directory)
	}
	return n.createState(header.ClusterID, header.Voters, header.Position, func(builder *storage.TableBuilder) error {
		err := reader.ReadChunks(builder.AddChunk)
		if err == nil {
			n.options.Lineage.AddChains(header.Chain)
		}
		return err
	})
}

// acceptsRestore reports whether the lineage of a restore file would become the current one.
func (n *node) acceptsRestore(header *backupfile.Header) bool {
	if slices.ContainsFunc(header.Chain, func(link lineage.Link) bool { return n.options.Lineage.CheckRecoverySigner(&link) != nil }) {
		return false
	}
	next := n.options.Lineage.GetState().AddChains(header.Chain)
	return !next.HasConflict() && next.Current.Index == header.Position.Index && next.Current.CatalogID == header.ClusterID
}
