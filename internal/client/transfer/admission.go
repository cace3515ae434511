package transfer

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/tinmoor/coset/internal/errcode"
)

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
	if err := cmp.Or(e.CatalogLimiter.checkCapacity(), e.FetchLimiter.checkCapacity(), e.WriteLimiter.checkCapacity()); err != nil {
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
