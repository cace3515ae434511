package repair

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/transport"
)

const (
	// DefaultMemoryLimit is the default of Options.MemoryLimit.
	DefaultMemoryLimit = 512 << 20
	// maxJobCount limits the jobs that one server takes part in at a time.
	maxJobCount = 256
	// startTimeout ends a prepared job that its coordinator does not run.
	startTimeout = 20 * time.Second
)

// Options configures a Participant.
type Options struct {
	Credentials *identity.Credentials
	Server      *transport.Server
	Client      *transport.Client
	Store       *store.Store
	Entropy     entropy.Source
	Logger      *slog.Logger
	// Catalog tells a verifier the placements of its shares.
	Catalog Catalog
	// WaitForDiskRegistration, if set, is that of membership.Monitor. A target calls it before each job.
	WaitForDiskRegistration func(context.Context) error
	// Throttle paces the work. Nil means no limit.
	Throttle Throttle
	// MemoryLimit is the MaxRequestMemory of Server, which the buffers of all jobs share with its requests. A job beyond it, or beyond
	// GetJobMemoryLimit, gets errcode.ErrOverloaded.
	MemoryLimit int
}

// GetJobMemoryLimit returns the part of Options.MemoryLimit that jobs may reserve. It leaves room for their messages in transit.
func GetJobMemoryLimit(memoryLimit int) int { return memoryLimit / 8 * 5 }

// Participant performs one server's roles in repair jobs: dealer, helper, witness, processing node, target and verifier.
// It has no goroutine of its own; closing Options.Server ends its work.
type Participant struct {
	options              Options
	globalHelperJobCount atomic.Int64
	coverage             coverage
	placements           *placementCache

	mutex         sync.Mutex
	attempts      map[JobID]*attempt
	reservedBytes int
}

// NewParticipant registers the repair methods with options.Server.
func NewParticipant(options Options) *Participant {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.MemoryLimit = cmp.Or(options.MemoryLimit, DefaultMemoryLimit)
	options.Throttle = cmp.Or[Throttle](options.Throttle, noThrottle{})
	p := &Participant{options: options, attempts: map[JobID]*attempt{}, placements: newPlacementCache()}
	PrepareEndpoint.Handle(options.Server, p.handlePrepare)
	RunEndpoint.Handle(options.Server, p.handleRun)
	options.Server.Handle(CheckEndpoint.Method, p.handleCheck)
	AbortEndpoint.Handle(options.Server, p.handleAbort)
	StatisticsEndpoint.Handle(options.Server, p.handleStatistics)
	extendEndpoint.Handle(options.Server, p.handleExtend)
	ConnectEndpoint.Handle(options.Server, p.handleConnect)
	options.Server.HandleInline(DeliverEndpoint.Method, p.handleDelivery)
	return p
}

func (p *Participant) handlePrepare(ctx context.Context, peer *identity.Peer, job *Job) (*Preparation, error) {
	if err := peer.RequireServer(); err != nil {
		return nil, err
	}
	job.restoreDecisions()
	a, err := newAttempt(p, peer.Server, job)
	if err == nil {
		err = a.acceptDecisions(ctx)
	}
	if err == nil && a.isTarget && p.options.WaitForDiskRegistration != nil {
		err = p.options.WaitForDiskRegistration(ctx)
	}
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.attempts[a.id] != nil {
		return nil, errcode.New(errcode.Exists, "repair job %s is already prepared", a.id)
	}
	limit := GetJobMemoryLimit(p.options.MemoryLimit)
	if len(p.attempts) >= maxJobCount || a.reservedBytes > limit-p.reservedBytes || !p.options.Server.ReserveMemory(a.reservedBytes) {
		return nil, errcode.New(errcode.Overloaded, "repair job needs %d bytes; %d jobs hold %d of the %d bytes that memory_limit allows them, and share those with requests",
			a.reservedBytes, len(p.attempts), p.reservedBytes, limit)
	}
	p.attempts[a.id] = a
	p.reservedBytes += a.reservedBytes
	a.expiry = time.AfterFunc(startTimeout, func() { p.abortAttempt(a) })
	if !a.isChecked() {
		return &Preparation{}, nil
	}
	return &Preparation{Commitment: a.getCommitment()}, nil
}

func (p *Participant) findAttempt(peer *identity.Peer, id JobID) (*attempt, error) {
	if err := peer.RequireServer(); err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if a := p.attempts[id]; a != nil {
		return a, nil
	}
	return nil, errcode.New(errcode.NotFound, "repair job %s is not prepared, or has ended", id)
}

func (p *Participant) findCoordinatedAttempt(peer *identity.Peer, id JobID) (*attempt, error) {
	a, err := p.findAttempt(peer, id)
	if err == nil && a.coordinator != peer.Server {
		return nil, errcode.New(errcode.Permission, "repair job %s belongs to %s, not to %s", id, a.coordinator, peer.Name)
	}
	return a, err
}

func (p *Participant) handleRun(ctx context.Context, peer *identity.Peer, request *RunRequest) (*Outcome, error) {
	a, err := p.claimAttempt(peer, request.Job, awaitingRun)
	if err != nil {
		return nil, err
	}
	runContext, stop := p.limitRun(ctx, a)
	outcome, err := a.runRoles(runContext, request)
	stop()
	if err != nil || !a.isChecked() || !p.awaitCheck(a) {
		p.removeAttempt(a)
	}
	return p.reportOutcome(ctx, a, outcome, err)
}

func (p *Participant) handleCheck(ctx context.Context, request *transport.Request) (transport.Response, error) {
	check, err := CheckEndpoint.DecodeRequest(request.Header)
	if err != nil {
		return transport.Response{}, err
	}
	a, err := p.claimAttempt(request.Peer, check.Job, awaitingCheck)
	if err != nil {
		return transport.Response{}, err
	}
	defer p.removeAttempt(a)
	outcome, err := a.runCheck(ctx, check.Nonces)
	if outcome, err = p.reportOutcome(ctx, a, outcome, err); err != nil {
		return transport.Response{}, err
	}
	return transport.Response{Header: codec.Marshal(outcome), Body: buffer.Wrap(outcome.Projections)}, nil
}

// claimAttempt makes the caller the owner of an attempt that is in the expected phase. So each phase runs at most once.
func (p *Participant) claimAttempt(peer *identity.Peer, id JobID, expected phase) (*attempt, error) {
	a, err := p.findCoordinatedAttempt(peer, id)
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if a.phase != expected {
		return nil, errcode.New(errcode.Exists, "repair job %s has already passed this phase, or has not reached it", id)
	}
	a.phase = busy
	a.expiry.Stop()
	return a, nil
}

// awaitCheck passes an attempt on to its check, and reports false if it has been aborted.
func (p *Participant) awaitCheck(a *attempt) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !a.isAborted {
		a.phase = awaitingCheck
		a.expiry.Reset(MaxJobDuration)
	}
	return !a.isAborted
}

// reportOutcome turns the fault of another participant into an Outcome that names it.
func (p *Participant) reportOutcome(ctx context.Context, a *attempt, outcome *Outcome, err error) (*Outcome, error) {
	if err != nil && ctx.Err() == nil {
		p.options.Logger.Debug("repair job failed", "job", a.id.String(), "coordinator", a.coordinator.String(), "error", err)
	}
	if failure, hasCulprit := errors.AsType[*participantError](err); hasCulprit {
		return &Outcome{Culprit: &failure.server, Code: errcode.GetCode(failure.cause), Failure: failure.Error()}, nil
	}
	if wait := a.pacer.waits.getLongest(); err == nil && wait.Duration > 0 {
		// Whole milliseconds let the secrecy audit tell a long wait from a hash.
		wait.Duration = (wait.Duration + time.Millisecond - 1).Truncate(time.Millisecond)
		outcome.Wait = &wait
	}
	return outcome, err
}

func (p *Participant) handleAbort(_ context.Context, peer *identity.Peer, request *JobReference) (*empty, error) {
	a, err := p.findCoordinatedAttempt(peer, request.Job)
	if err != nil {
		return nil, err
	}
	p.abortAttempt(a)
	return &empty{}, nil
}

// abortAttempt ends an attempt that waits for a request. One that is busy ends with its request.
func (p *Participant) abortAttempt(a *attempt) {
	p.mutex.Lock()
	isWaiting := a.phase != busy
	a.phase, a.isAborted = busy, true
	p.mutex.Unlock()
	if isWaiting {
		p.removeAttempt(a)
	}
}

func (p *Participant) removeAttempt(a *attempt) {
	a.eraseSecrets()
	p.reduceReservation(a, 0)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	a.expiry.Stop()
	delete(p.attempts, a.id)
}

// reduceReservation releases what an attempt has reserved beyond byteCount.
func (p *Participant) reduceReservation(a *attempt, byteCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	releasedBytes := max(0, a.reservedBytes-byteCount)
	a.reservedBytes, p.reservedBytes = a.reservedBytes-releasedBytes, p.reservedBytes-releasedBytes
	p.options.Server.ReleaseMemory(releasedBytes)
}

func (p *Participant) handleDelivery(_ context.Context, request *transport.Request) (transport.Response, error) {
	delivery, err := DeliverEndpoint.DecodeRequest(request.Header)
	if err != nil {
		return transport.Response{}, err
	}
	a, err := p.findAttempt(request.Peer, delivery.Job)
	if err != nil {
		return transport.Response{}, err
	}
	return transport.Response{}, a.receiveMessage(request.Peer.Server, delivery, request.TakeBody())
}
