// Package locks has the parts of object locks that are outside the catalog's state machine: the confirmed time, the ends of locks,
// and the copies of lock records that outlast a restore.
package locks

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	callTimeout = 2 * time.Second
	// pollInterval is the time between two reads of the state, and between two attempts of a step that has failed.
	pollInterval = time.Second
	// maxEndCount bounds the versions of one command, behind which clients' commits wait.
	maxEndCount = 64
)

// Options configures a Leader. No field is optional.
type Options struct {
	Credentials *identity.Credentials
	Server      *transport.Server
	Client      *transport.Client
	Logger      *slog.Logger
	// GetSummary is that of the server's state.Machine, and ReadState runs query on that state.
	GetSummary func() *state.Summary
	ReadState  func(query func(*queries.View)) error
	Propose    func(context.Context, *commands.Command) (*commands.Result, error)
	ListVoters func() []topology.ServerID
	// IsInherited reports whether an arbiter record is nil or of an earlier catalog, so that the servers may have a newer one.
	IsInherited func(*topology.Arbiters) bool
	// ReadWallClock is the only source of dates.
	ReadWallClock func() time.Time
}

// Leader does the catalog leader's work for locks. Every server has one. It is safe for concurrent use.
type Leader struct {
	Options
	clockSample atomic.Pointer[clockSample]
	// replication is set while this server leads a catalog that needs no survey.
	replication atomic.Pointer[replication]
	// conflict is set while this server leads a catalog whose survey cannot end.
	conflict atomic.Pointer[error]
}

// NewLeader registers the handler by which other leaders read this server's clock.
func NewLeader(options Options) *Leader {
	l := &Leader{Options: options}
	readClock.Handle(options.Server, l.handleReadClock)
	return l
}

// Run returns when ctx, which must end with the leadership, ends.
func (l *Leader) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for l.GetSummary() == nil {
		if wait.Sleep(ctx, pollInterval) != nil {
			return
		}
	}
	tasks.Go(func() { l.runClockSamples(ctx) })
	for err := l.runSurvey(ctx); err != nil; err = l.runSurvey(ctx) {
		if wait.Sleep(ctx, pollInterval) != nil {
			return
		}
		l.Logger.Warn("collect the locks that the restored catalog lacks", "error", err)
	}
	r := &replication{ctx: ctx, keepers: map[topology.ServerID]*keeperProgress{}, progressed: make(chan struct{})}
	l.replication.Store(r)
	for wait.Sleep(ctx, pollInterval) == nil {
		_, err := l.updateKeepers(r)
		if err = errors.Join(err, l.endDueLocks(ctx)); err != nil && ctx.Err() == nil {
			l.Logger.Warn("copy the lock log, and end the locks that are due", "error", err)
		}
	}
	l.replication.Store(nil)
	r.mutex.Lock() // No later call of updateKeepers starts a task.
	clear(r.keepers)
	r.mutex.Unlock()
	r.tasks.Wait()
}

// endDueLocks uses a command of its own, because a tick has no conflict keys and a withdrawn version may be current.
func (l *Leader) endDueLocks(ctx context.Context) error {
	for {
		var ends []schema.LockEnd
		summary, now := l.GetSummary(), l.GetConfirmedTime()
		if summary == nil || summary.Map.HasProtectedShares || now == 0 {
			return nil
		}
		if err := l.ReadState(func(view *queries.View) { ends = view.ListDueLockEnds(now, maxEndCount) }); err != nil || len(ends) == 0 {
			return err
		}
		result, err := l.Propose(ctx, commands.NewEndLocksCommand(ends))
		if err != nil || len(ends) < maxEndCount && !result.HasBacklog {
			return err
		}
	}
}
