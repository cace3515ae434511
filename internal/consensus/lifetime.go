package consensus

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// lifetime holds the mutex of a member, tracks the goroutines that use its database, and ends them together.
type lifetime struct {
	self topology.ServerID
	// ctx ends when the member stops. Its cause says why.
	ctx  context.Context
	stop context.CancelCauseFunc
	// users counts the goroutines that may use the database.
	users sync.WaitGroup
	// hasDiskFailure is set once Pebble has reported an error that it may not recover from.
	hasDiskFailure atomic.Bool

	mutex sync.Mutex
	// changed is closed and replaced when the applied index, the leader, the durable term or the gate changes.
	changed chan struct{}
}

func newLifetime(self topology.ServerID) *lifetime {
	l := &lifetime{self: self, changed: make(chan struct{})}
	l.ctx, l.stop = context.WithCancelCause(context.Background())
	return l
}

// fail stops the member after an error of its database.
func (l *lifetime) fail(err error) {
	if storage.IsDiskError(err) || !errors.Is(err, errcode.ErrCorrupt) {
		l.hasDiskFailure.Store(true)
	}
	l.stop(err)
}

// spawnLocked runs task in the background and reports true, unless the member has stopped. An error of task stops the member.
func (l *lifetime) spawnLocked(task func() error) bool {
	if l.ctx.Err() != nil {
		return false
	}
	l.users.Go(func() {
		if err := <-storage.StartGuarded(task); storage.IsDiskError(err) {
			l.fail(err)
		} else if err != nil {
			l.stop(err)
		}
	})
	return true
}

// useDatabase runs operation unless the member has stopped, and keeps the database open meanwhile.
func (l *lifetime) useDatabase(operation func() error) error {
	if err := l.withLock(func() error { l.users.Add(1); return nil }); err != nil {
		return err
	}
	defer l.users.Done()
	return operation()
}

// withLock runs operation under mutex unless the member has stopped.
func (l *lifetime) withLock(operation func() error) (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.ctx.Err() != nil {
		return l.getStopError()
	}
	defer func() {
		if value := recover(); value != nil {
			readError, ok := value.(storage.LogReadError)
			if !ok {
				panic(value)
			}
			l.stop(readError.Cause)
			err = l.getStopError()
		}
	}()
	return operation()
}

func (l *lifetime) getStopError() error {
	return errcode.New(errcode.Unavailable, "catalog member on %s has stopped: %v", l.self, context.Cause(l.ctx))
}

// waitUntil evaluates condition under mutex after every change until it returns true or an error.
func (l *lifetime) waitUntil(ctx context.Context, condition func() (bool, error)) error {
	for {
		var done bool
		var changed chan struct{}
		err := l.withLock(func() (err error) {
			changed = l.changed
			done, err = condition()
			return err
		})
		if done || err != nil {
			return err
		}
		if err := l.waitForChannel(ctx, changed); err != nil {
			return err
		}
	}
}

func (l *lifetime) waitForChannel(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-l.ctx.Done():
		return l.getStopError()
	case <-ctx.Done():
		return errcode.New(errcode.Unavailable, "wait for the catalog on %s: %w", l.self, ctx.Err())
	}
}

func (l *lifetime) broadcastChangeLocked() {
	close(l.changed)
	l.changed = make(chan struct{})
}

// closeTimeout applies only after a disk error. A failed read can leave Pebble's locks held permanently.
const closeTimeout = 2 * time.Second

var errCloseTimeout = errors.New("the catalog database did not close after a disk error")

// shutDown stops the member, and calls release once the last user of the database has ended.
func (l *lifetime) shutDown(cause error, release func() error) error {
	l.mutex.Lock() // No user of the database is added after this section.
	l.stop(cause)
	l.mutex.Unlock()
	result := storage.StartGuarded(func() error {
		l.users.Wait()
		return release()
	})
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(closeTimeout):
			if l.hasDiskFailure.Load() {
				return errCloseTimeout
			}
		}
	}
}

// signal wakes one goroutine. Notifications that arrive while it is busy are merged.
type signal chan struct{}

func (s signal) notify() { wait.SendSignal(s) }

// messageQueue passes Raft's storage messages to one goroutine. The lifetime's mutex guards messages.
type messageQueue struct {
	messages []*raftpb.Message
	wake     signal
}

func (q *messageQueue) addMessageLocked(message *raftpb.Message) {
	q.messages = append(q.messages, message)
	q.wake.notify()
}

// takeMessages waits until the queue is not empty. It returns nil once the member has stopped.
func (q *messageQueue) takeMessages(member *lifetime) (messages []*raftpb.Message) {
	for len(messages) == 0 {
		if member.waitForChannel(member.ctx, q.wake) != nil {
			return nil
		}
		member.mutex.Lock()
		messages, q.messages = q.messages, nil
		member.mutex.Unlock()
	}
	return messages
}
