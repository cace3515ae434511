package repair

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

// A participant that waits for a message cannot tell a stalled job from one whose steps wait for a busy link elsewhere.
// So the coordinator asks all of them, and restarts their timeouts while any has a step in its throttle.

const (
	extensionInterval = MaxJobDuration / 4
	// maxExtendedDuration ends the extensions, because a lying participant could claim a busy link for ever.
	maxExtendedDuration = time.Hour
	// replyTimeout runs from the last extension. The participants' own timeouts end before it, and name a missing sender.
	replyTimeout = 2 * MaxJobDuration
)

type extendRequest struct {
	_   struct{} `cbor:",toarray"`
	Job JobID
	// RestartsTimeout is set if some participant answered the previous request with IsActive.
	RestartsTimeout bool
}

type extendResponse struct {
	_ struct{} `cbor:",toarray"`
	// IsActive means that a step waits for the throttle, or was admitted since the previous request.
	IsActive bool
}

var extendEndpoint = transport.Endpoint[extendRequest, extendResponse]{
	Method: transport.RepairMethods + 0x43, Priority: transport.Background,
}

// extendJob returns when ctx ends, or after replyTimeout. Only a participant that withholds its reply can cause that.
func (c Coordinator) extendJob(ctx context.Context, id JobID, participants []topology.ServerID) {
	request := &extendRequest{Job: id}
	start := time.Now()
	for extendedAt := start; wait.Sleep(ctx, extensionInterval) == nil && time.Since(extendedAt) < replyTimeout; {
		if time.Since(start) >= maxExtendedDuration {
			continue
		}
		message := extendEndpoint.NewMessage(request, nil)
		request.RestartsTimeout = false
		callContext, cancel := context.WithTimeout(ctx, extensionInterval/2)
		getMessage := func(topology.ServerID) transport.Message { return message }
		_ = c.callParticipants(callContext, participants, getMessage, func(call *transport.Call) error {
			// A participant that has done its part no longer knows the job.
			if response, err := decodeReply(extendEndpoint, call); err == nil && response.IsActive {
				request.RestartsTimeout, extendedAt = true, time.Now()
			}
			return nil
		})
		cancel()
	}
}

func (p *Participant) handleExtend(_ context.Context, peer *identity.Peer, request *extendRequest) (*extendResponse, error) {
	a, err := p.findCoordinatedAttempt(peer, request.Job)
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A timer that has been stopped, or has fired, stays so.
	if request.RestartsTimeout && a.phase != awaitingRun && a.expiry.Stop() {
		a.expiry.Reset(MaxJobDuration)
	}
	return &extendResponse{IsActive: a.pacer.takeActivity()}, nil
}

// limitRun returns a context that ends with errMessageTimeout after MaxJobDuration without an extension.
func (p *Participant) limitRun(ctx context.Context, a *attempt) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	abortTimer := a.expiry
	a.expiry = time.AfterFunc(MaxJobDuration, func() { cancel(errMessageTimeout) })
	return ctx, func() {
		cancel(nil)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		a.expiry.Stop()
		a.expiry = abortTimer
	}
}
