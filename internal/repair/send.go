package repair

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// unreachableError means that another participant did not accept a message.
type unreachableError struct {
	server topology.ServerID
	cause  error
}

func (e *unreachableError) Error() string { return fmt.Sprintf("send to %s: %v", e.server, e.cause) }

// admitWork waits for the server's budgets.
func (a *attempt) admitWork(ctx context.Context, kind Kind, step work) error {
	class := globalAggregation
	switch {
	case a.plan.isLocal:
		class = localWork
	case kind == KindKeyPad:
		class = globalKeyDealing
	case kind == KindDataPad:
		class = globalDataDealing
	}
	return a.participant.options.Budget.admitWork(ctx, class, a.plan.Urgency, step)
}

// sendSymbols sends each bodies[i] that is not nil to receivers[i], once, and waits until all have been accepted.
// The transport verifies each receiver's certificate before it sends a byte.
func (a *attempt) sendSymbols(ctx context.Context, kind Kind, receivers []topology.ServerID, bodies [][]byte) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The transport borrows the bodies until every call is done.
	var pending sync.WaitGroup
	handleReply := func(call *transport.Call) {
		defer pending.Done()
		err := call.Err
		if err == nil && call.Request.Method == ExchangeEndpoint.Method {
			err = a.inboxes[KindKeyPad].deliver(mailboxKey{sender: call.Server}, call.Response.Body)
		} else {
			call.Response.Body.Release()
		}
		if err != nil {
			cancel(&unreachableError{call.Server, err})
		}
	}
	// Senders begin at different receivers, so that no receiver gets all its messages at once.
	first := rand.N(len(receivers))
	for step := 0; step < len(receivers) && ctx.Err() == nil; step++ {
		position := (first + step) % len(receivers)
		receiver, body, delivery := receivers[position], bodies[position], Delivery{Job: a.id, Kind: kind}
		if kind == KindPartialSum {
			delivery.Position = position
		}
		switch {
		case body == nil:
		case receiver == a.self:
			if err := a.inboxes[kind].deliver(mailboxKey{a.self, delivery.Position}, cloneToBuffer(body)); err != nil {
				cancel(err)
			}
		case a.admitMessage(ctx, kind, receiver, len(body)) == nil:
			message := DeliverEndpoint.NewMessage(&delivery, body)
			if kind == KindKeyPad && slices.Contains(a.plan.helpers, receiver) {
				message.Method = ExchangeEndpoint.Method
			}
			pending.Add(1)
			a.participant.options.Client.Go(ctx, receiver, &transport.Call{Request: message, OnDone: handleReply}, nil)
		}
	}
	pending.Wait()
	return context.Cause(ctx)
}

func (a *attempt) admitMessage(ctx context.Context, kind Kind, receiver topology.ServerID, length int) error {
	step := work{cpuSeconds: messageCost + float64(length)*sentByteCost, networkBytes: length}
	if load := a.participant.options.Client.GetLoad(receiver); !load.IsConnected && load.PendingCallCount == 0 {
		step.cpuSeconds += dialCost
	}
	return a.admitWork(ctx, kind, step)
}

func cloneToBuffer(data []byte) *buffer.Buffer {
	clone := buffer.Get(len(data))
	copy(clone.Bytes, data)
	return clone
}
