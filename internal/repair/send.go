package repair

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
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

var sendingStages = [kindCount]stage{
	KindKeyPad: keySending, KindDataPad: dataSending, KindBlindedShare: blindedSending,
	KindPartialSum: aggregateSending, KindAggregate: aggregateSending,
}

// admitStep waits for the server's budgets before one of its stepCount steps in current. step holds the bytes.
func (a *attempt) admitStep(ctx context.Context, current stage, stepCount int, step work) error {
	class := helperWork
	if a.plan.isLocal {
		class = localWork
	} else if current == dataDrawing || current == dataSending {
		class = dealerWork
	}
	step.cpuSeconds = a.costs[current] / float64(stepCount)
	return a.participant.options.Budget.admitWork(ctx, class, step)
}

// rotateRandomly iterates over servers from a random position, so that no receiver is the first of all senders.
func rotateRandomly(servers []topology.ServerID) iter.Seq2[int, topology.ServerID] {
	return func(yield func(int, topology.ServerID) bool) {
		first := rand.N(max(1, len(servers)))
		for step := range servers {
			if position := (first + step) % len(servers); !yield(position, servers[position]) {
				return
			}
		}
	}
}

// sendSymbols sends each bodies[i] to receivers[i], once, and waits until all have been accepted.
// The transport verifies each receiver's certificate before it sends a byte.
func (a *attempt) sendSymbols(ctx context.Context, kind Kind, receivers []topology.ServerID, bodies [][]byte) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The transport borrows the bodies until every call is done.
	var pending sync.WaitGroup
	handleReply := func(call *transport.Call) {
		defer pending.Done()
		call.Response.Body.Release()
		if call.Err != nil {
			cancel(&unreachableError{call.Server, call.Err})
		}
	}
	for position, receiver := range rotateRandomly(receivers) {
		body, delivery := bodies[position], Delivery{Job: a.id, Kind: kind}
		if kind == KindPartialSum {
			delivery.Position = position
		}
		switch {
		case ctx.Err() != nil:
		case receiver == a.self:
			if err := a.inboxes[kind].deliver(mailboxKey{a.self, delivery.Position}, cloneToBuffer(body)); err != nil {
				cancel(err)
			}
		case a.admitStep(ctx, sendingStages[kind], len(receivers), work{networkBytes: len(body)}) == nil:
			pending.Add(1)
			a.participant.options.Client.Go(ctx, receiver, &transport.Call{Request: DeliverEndpoint.NewMessage(&delivery, body), OnDone: handleReply}, nil)
		}
	}
	pending.Wait()
	return context.Cause(ctx)
}

func cloneToBuffer(data []byte) *buffer.Buffer {
	clone := buffer.Get(len(data))
	copy(clone.Bytes, data)
	return clone
}
