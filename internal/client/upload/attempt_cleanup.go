package upload

import (
	"context"
	"errors"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

// renewalsPerTimeout is how often per abandon timeout an attempt that sends nothing else renews its shares.
const renewalsPerTimeout = 6

// renewal keeps servers from discarding the shares of an attempt that waits: for its reader or for the link.
// attempt.mutex guards it.
type renewal struct {
	timer *time.Timer // nil unless the renewals run
	// settledCount is the state's at the last expiry of timer.
	settledCount int
	// hasFinalBatch is set once servers may hold whole shares, which only the catalog can declare dead.
	hasFinalBatch bool
}

func (a *attempt) getRenewalInterval() time.Duration {
	return a.config.Timing.GetAbandonTimeout() / renewalsPerTimeout
}

// startRenewalsLocked follows the admission of batch.
func (a *attempt) startRenewalsLocked(batch *writeBatch) {
	a.renewal.hasFinalBatch = batch.isFinal
	if a.renewal.timer == nil && batch.isBulk() {
		a.renewal.timer = time.AfterFunc(a.getRenewalInterval(), a.renewShares)
	}
}

func (a *attempt) renewShares() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.renewal.timer == nil {
		return
	}
	a.renewal.timer.Reset(a.getRenewalInterval())
	if settledCount := a.state.GetSettledCount(); settledCount != a.renewal.settledCount {
		a.renewal.settledCount = settledCount
		return
	}
	for index := range a.state.GetHolders().Intersect(a.state.GetLive()).All() {
		a.sendRenewalLocked(index)
	}
}

func (a *attempt) sendRenewalLocked(index int) {
	renewal := shareapi.WriteRequest{Descriptor: a.encoder.GetDescriptor(), ShareLength: shareapi.UnknownLength, Token: a.encoder.GetWriteToken(index)}
	call := &transport.Call{Request: shareapi.Write.NewMessage(&renewal, nil), Tag: index, OnDone: a.recordRenewal}
	a.uploader.Transport.Go(context.Background(), a.servers[index], call, nil)
}

// recordRenewal drops a server that has lost its ranges, or whose process has ended before its share was complete.
func (a *attempt) recordRenewal(call *transport.Call) {
	call.Response.Body.Release()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	hasExited := !a.renewal.hasFinalBatch && errors.Is(call.Err, transport.ErrNotSent) && !a.isLinkFailureLocked(call.Err, wait.GetMonotonicTime())
	if (hasExited || errors.Is(call.Err, errcode.ErrStale)) && !a.state.GetStored().Has(call.Tag) {
		a.recordErrorLocked(call.Tag, call.Err)
		a.state.DropServers(mrlrc.NewShareSet(call.Tag), wait.GetMonotonicTime())
		wait.SendSignal(a.signal)
	}
}

// stopRenewals follows a commit, or one whose outcome is unknown.
func (a *attempt) stopRenewals() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.renewal.timer != nil {
		a.renewal.timer.Stop()
		a.renewal.timer = nil
	}
}

// discard has the shares of a finished attempt erased. It does not wait: servers erase them later anyway. a may be nil.
func (a *attempt) discard() {
	if a == nil {
		return
	}
	if a.stopRenewals(); a.renewal.hasFinalBatch {
		a.abandon()
	}
}

func (a *attempt) abandon() {
	request := catalog.AbandonRequest{Descriptors: []segment.Descriptor{a.record.Descriptor}, Placement: a.placement}
	a.uploader.startCleanup(func(ctx context.Context) error { return a.uploader.catalog.AbandonSegments(ctx, request) })
}

// startCleanup sends a request in the background whose failure only delays an erasure.
func (u *Uploader) startCleanup(send func(context.Context) error) {
	u.StartBackgroundWork()
	go func() {
		defer u.FinishBackgroundWork()
		ctx, cancel := context.WithTimeout(context.Background(), transfer.DrainTimeout)
		defer cancel()
		_ = send(ctx)
	}()
}
