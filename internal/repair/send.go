package repair

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// participantError means that another participant did not accept a message, or did not send the right one.
type participantError struct {
	server topology.ServerID
	cause  error
}

func (e *participantError) Error() string {
	return fmt.Sprintf("participant %s: %v", e.server, e.cause)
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
func (a *attempt) sendSymbols(ctx context.Context, kind Kind, receivers []topology.ServerID, bodies [][]byte) error {
	return a.sendMessages(ctx, receivers, func(position int) (Delivery, []byte) {
		return Delivery{Kind: kind}, bodies[position]
	})
}

// sendMessages is sendSymbols for the header and body that getMessage returns for each position of receivers.
// The transport verifies each receiver's certificate before it sends a byte.
func (a *attempt) sendMessages(ctx context.Context, receivers []topology.ServerID, getMessage func(position int) (Delivery, []byte)) error {
	sends, ctx := errgroup.WithContext(ctx)
	for position, receiver := range rotateRandomly(receivers) {
		delivery, body := getMessage(position)
		delivery.Job, delivery.Run = a.id, a.runID
		sends.Go(func() error { return a.sendMessage(ctx, receiver, delivery, body) })
	}
	return sends.Wait()
}

func (a *attempt) sendMessage(ctx context.Context, receiver topology.ServerID, delivery Delivery, body []byte) error {
	if receiver == a.self {
		return a.receiveMessage(a.self, &delivery, cloneToBuffer(body))
	}
	defer a.slowestStep.recordStep(receiver, time.Now())
	hasOtherSenders := delivery.Kind == KindBlindedShare && a.plan.laneCount == 1
	err := a.pacer.sendFragments(ctx, receiver, body, hasOtherSenders, func(offset int, fragment []byte) transport.Message {
		delivery.Offset, delivery.RemainingBytes = offset, len(body)-offset-len(fragment)
		return DeliverEndpoint.NewMessage(&delivery, fragment)
	})
	if err != nil && ctx.Err() == nil {
		return &participantError{receiver, err}
	}
	return err
}

// receiveMessage puts a message or fragment into its mailbox. It takes ownership of body, also when it refuses it.
func (a *attempt) receiveMessage(sender topology.ServerID, delivery *Delivery, body *buffer.Buffer) (err error) {
	if delivery.Kind >= kindCount || !a.isParticipant(sender) {
		err = errcode.New(errcode.Invalid, "unexpected repair message of kind %d from %s", delivery.Kind, sender)
	} else {
		err = a.runFilter.admitMessage(sender, delivery.Run)
	}
	if err != nil {
		eraseBuffer(body)
		return err
	}
	return a.inboxes[delivery.Kind].deliverFragment(mailboxKey{sender, delivery.Position}, delivery, body)
}

func cloneToBuffer(data []byte) *buffer.Buffer {
	clone := buffer.Get(len(data))
	copy(clone.Bytes, data)
	return clone
}
