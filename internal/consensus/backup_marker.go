package consensus

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
)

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
		return writeSnapshotBackup(ctx, waiter.snapshot, destination)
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
