package locks

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// keeperCheckInterval is the longest time between two calls of a keeper, which may have got an empty disk.
	keeperCheckInterval = time.Minute
	// copyTimeout ends a call of a keeper. The next one continues where that has stopped.
	copyTimeout = 10 * time.Second
	// acknowledgementTimeout is how long a mutation waits for the keepers.
	acknowledgementTimeout = 5 * time.Second
)

var errNoArbiters = errcode.New(errcode.Unavailable, "the restored catalog has not yet taken the arbiter record from the servers")

// replication is what the leader knows of the keepers during one term.
type replication struct {
	// ctx ends with the term.
	ctx   context.Context
	tasks sync.WaitGroup

	mutex sync.Mutex
	// lastSequence is the end of the lock log.
	lastSequence uint64
	keepers      map[topology.ServerID]*keeperProgress
	// progressed is closed and replaced when a keeper has copied more.
	progressed chan struct{}
}

type keeperProgress struct {
	// copiedSequence is guarded by replication.mutex.
	copiedSequence uint64
	signal         chan struct{}
	stop           context.CancelFunc
}

// updateKeepers has every keeper copy the lock log up to its present end, which it returns. It starts nothing while the log is empty.
func (l *Leader) updateKeepers(r *replication) (uint64, error) {
	var logState schema.LockLogState
	if err := l.ReadState(func(view *queries.View) { logState = view.GetLockLogState() }); err != nil || logState.LastSequence == 0 {
		return 0, err
	}
	summary := l.GetSummary()
	if summary == nil || summary.Map.Arbiters == nil {
		return 0, errNoArbiters
	}
	keepers := slices.Concat(listKeeperSets(l.Credentials.GetConfig(), summary.Map.Arbiters)...)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	for server, progress := range r.keepers {
		if !slices.Contains(keepers, server) {
			progress.stop()
			delete(r.keepers, server)
		} else if logState.LastSequence > r.lastSequence {
			wait.SendSignal(progress.signal)
		}
	}
	r.lastSequence = max(r.lastSequence, logState.LastSequence)
	for _, server := range keepers {
		if r.keepers[server] == nil {
			ctx, stop := context.WithCancel(r.ctx)
			progress := &keeperProgress{signal: make(chan struct{}, 1), stop: stop}
			r.keepers[server] = progress
			r.tasks.Go(func() { l.runKeeperCalls(ctx, r, server, progress) })
		}
	}
	return logState.LastSequence, nil
}

func (l *Leader) runKeeperCalls(ctx context.Context, r *replication, server topology.ServerID, progress *keeperProgress) {
	for ctx.Err() == nil {
		r.mutex.Lock()
		through := r.lastSequence
		r.mutex.Unlock()
		callContext, cancel := context.WithTimeout(ctx, copyTimeout)
		_, err := copyLog.Call(callContext, l.Client, server, &through)
		if cancel(); err != nil {
			l.Logger.Debug("a keeper has not copied the lock log", "keeper", server, "error", err)
			_ = wait.Sleep(ctx, pollInterval)
			continue
		}
		r.mutex.Lock()
		progress.copiedSequence = through
		close(r.progressed)
		r.progressed = make(chan struct{})
		r.mutex.Unlock()
		_ = wait.SleepUntilSignal(ctx, keeperCheckInterval, progress.signal)
	}
}

// watchCopies returns nil if a write quorum of each of sets has sequence, and otherwise a channel that is closed at the next progress.
func (r *replication) watchCopies(sequence uint64, sets [][]topology.ServerID) <-chan struct{} {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, keepers := range sets {
		copyCount := 0
		for _, server := range keepers {
			if progress := r.keepers[server]; progress != nil && progress.copiedSequence >= sequence {
				copyCount++
			}
		}
		if copyCount < max(minCopyCount, topology.CountLockWriteQuorum(len(keepers))) {
			return r.progressed
		}
	}
	return nil
}

// WaitForCopies returns nil once every change of a lock that this server has applied would outlast a restore.
func (l *Leader) WaitForCopies(ctx context.Context) error {
	if !l.waitForKeepers(ctx, nil) {
		return errcode.New(errcode.OutcomeUnknown, "the change is in force, but fewer than two thirds of the servers have stored it, so a restore of the catalog could lose it")
	}
	return nil
}

// PrepareArbiterChange reports whether next may replace the arbiter record current without the loss of a lock at a restore.
func (l *Leader) PrepareArbiterChange(ctx context.Context, current, next *topology.Arbiters) bool {
	return l.IsInherited(current) || next.OutgoingGroups != nil || l.waitForKeepers(ctx, next)
}

// waitForKeepers reports whether the keepers of arbiters, or of the catalog's record if that is nil, have copied the present log in time.
func (l *Leader) waitForKeepers(ctx context.Context, arbiters *topology.Arbiters) bool {
	ctx, cancel := context.WithTimeout(ctx, acknowledgementTimeout)
	defer cancel()
	r := l.replication.Load()
	if r == nil {
		return false
	}
	sequence, err := l.updateKeepers(r)
	if err != nil || sequence == 0 {
		return err == nil
	}
	for summary := l.GetSummary(); summary != nil; summary = l.GetSummary() {
		progressed := r.watchCopies(sequence, listKeeperSets(l.Credentials.GetConfig(), cmp.Or(arbiters, summary.Map.Arbiters)))
		if progressed == nil {
			return true
		}
		select {
		case <-progressed:
		case <-ctx.Done():
			return false
		}
	}
	return false
}
