package transfer

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// Saturated cores refuse nothing, so their sign is that more than delayedBacklog operations, most of them delayed, have been in
	// progress for backlogDuration. A client that starts overloaded knows no lower latency, so maxBacklog suffices without a delay.
	delayedBacklog, maxBacklog = 512, 2 * maxSlotCount
	backlogDuration            = time.Second
	// The client then admits nothing until its backlog is down to drainedBacklog, but for at most maxDrainDuration.
	drainedBacklog   = 2 * minLimit
	maxDrainDuration = 5 * time.Second
)

// backlogState holds when the current backlog and its drain began, or 0.
type backlogState struct {
	mutex                sync.Mutex
	startTime, drainTime time.Duration
}

func newBacklogError(operationCount int, name string) error {
	return errcode.New(errcode.Overloaded, "the cluster or this machine is overloaded: this client has %d %s in progress; retry later", operationCount, name)
}

// checkBacklog starts the limits once a backlog has drained. They would only slow a client whose callers all wait.
func (e *Engine) checkBacklog() error {
	limiters := [...]*Limiter{e.CatalogLimiter, e.FetchLimiter, e.WriteLimiter}
	backlog, isDelayed := e.OvercommitLimiter.getBacklog()
	backlog += e.Budget.CountWaiters()
	for _, limiter := range limiters {
		operationCount, areMostDelayed := limiter.getBacklog()
		backlog, isDelayed = backlog+operationCount, isDelayed || areMostDelayed
	}
	state, now := &e.backlog, max(wait.GetMonotonicTime(), 1)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	switch {
	case state.drainTime != 0 && (backlog <= drainedBacklog || now-state.drainTime >= maxDrainDuration):
		// The callers may have left long ago.
		if now-state.drainTime < maxDrainDuration+overloadExpiry {
			for _, limiter := range limiters {
				limiter.startLimit()
			}
		}
		state.startTime, state.drainTime = 0, 0
	case state.drainTime != 0:
		return newBacklogError(backlog, "operations")
	case backlog <= delayedBacklog || backlog <= maxBacklog && !isDelayed:
		state.startTime = 0
	case state.startTime == 0:
		state.startTime = now
	case now-state.startTime >= backlogDuration:
		state.drainTime = now
	}
	return nil
}

// ErrRefused is wrapped by the error of a read that has not waited for overloaded servers. Like the end of a context, it concerns only its caller.
var ErrRefused = errors.New("the servers' disks are overloaded; retry later")

// admission is the state of an operation whose caller prefers a refusal to a wait.
type admission struct {
	mutex       sync.Mutex
	isConfirmed bool
	refusal     error
}

type admissionKey struct{}

// Admit is that of the public package.
func (e *Engine) Admit(ctx context.Context) (admitted context.Context, confirm func() error, err error) {
	if err := cmp.Or(e.checkBacklog(), e.CatalogLimiter.checkCapacity(), e.FetchLimiter.checkCapacity(), e.WriteLimiter.checkCapacity()); err != nil {
		return nil, nil, err
	}
	state := new(admission)
	return context.WithValue(ctx, admissionKey{}, state), func() error {
		state.mutex.Lock()
		defer state.mutex.Unlock()
		state.isConfirmed = true
		return state.refusal
	}, nil
}

// RefuseOperation returns the error that ends the operation of ctx, or nil if that must wait for the overloaded servers.
func RefuseOperation(ctx context.Context) error {
	state, isAdmitted := ctx.Value(admissionKey{}).(*admission)
	if !isAdmitted {
		return nil
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if !state.isConfirmed {
		state.refusal = errcode.New(errcode.Overloaded, "%w", ErrRefused)
	}
	return state.refusal
}
