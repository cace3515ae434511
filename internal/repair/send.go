package repair

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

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
	sends, ctx := errgroup.WithContext(ctx)
	for position, receiver := range rotateRandomly(receivers) {
		delivery := Delivery{Job: a.id, Kind: kind}
		if kind == KindPartialSum {
			delivery.Position = position
		}
		sends.Go(func() error { return a.sendMessage(ctx, receiver, delivery, bodies[position]) })
	}
	return sends.Wait()
}

func (a *attempt) sendMessage(ctx context.Context, receiver topology.ServerID, delivery Delivery, body []byte) error {
	if receiver == a.self {
		return a.inboxes[delivery.Kind].deliver(mailboxKey{a.self, delivery.Position}, cloneToBuffer(body))
	}
	err := a.pacer.sendFragments(ctx, receiver, body, func(offset int, fragment []byte) transport.Message {
		delivery.Offset, delivery.RemainingBytes = offset, len(body)-offset-len(fragment)
		return DeliverEndpoint.NewMessage(&delivery, fragment)
	})
	if err != nil && ctx.Err() == nil {
		return &unreachableError{receiver, err}
	}
	return err
}

func cloneToBuffer(data []byte) *buffer.Buffer {
	clone := buffer.Get(len(data))
	copy(clone.Bytes, data)
	return clone
}
