package repair

import (
	"context"
	"slices"
	"sync"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// Every two helpers deal key pads to each other. One of them calls the other, whose symbols travel in the response.
// That halves the connections and messages of the step that dominates the repair of small files.

// isExchangeCaller reports whether caller calls callee. It holds for one order of each pair, and for half of each
// server's pairs. It does not depend on the job, so that later jobs use the same connection.
func isExchangeCaller(caller, callee topology.ServerID) bool {
	isEven := (int(caller.Group)+int(caller.Slot)+int(callee.Group)+int(callee.Slot))%2 == 0
	return caller != callee && isEven == (caller.Compare(callee) < 0)
}

// keyPadReplies holds the symbols that a helper has drawn for the helpers that call it. Each is taken at most once.
type keyPadReplies struct {
	// settled is closed once the symbols are drawn, or the attempt has ended.
	settled chan struct{}
	settle  sync.Once

	mutex  sync.Mutex
	bodies map[topology.ServerID]*buffer.Buffer
}

// publish replaces the replies and erases those that nobody has taken.
func (r *keyPadReplies) publish(bodies map[topology.ServerID]*buffer.Buffer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, body := range r.bodies {
		eraseBuffer(body)
	}
	r.bodies = bodies
	r.settle.Do(func() { close(r.settled) })
}

func (r *keyPadReplies) take(ctx context.Context, caller topology.ServerID) (*buffer.Buffer, error) {
	select {
	case <-r.settled:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	body := r.bodies[caller]
	if body == nil {
		return nil, errcode.New(errcode.NotFound, "the repair job has ended, or holds no key pad for %s", caller)
	}
	delete(r.bodies, caller)
	return body, nil
}

// reserveKeyPadReplies moves the words of the helpers that call this one from words to its replies.
func (a *attempt) reserveKeyPadReplies(words [][]byte) {
	bodies := map[topology.ServerID]*buffer.Buffer{}
	for position, receiver := range a.plan.receivers {
		if isExchangeCaller(receiver, a.self) && slices.Contains(a.plan.helpers, receiver) {
			bodies[receiver], words[position] = cloneToBuffer(words[position]), nil
		}
	}
	a.keyPadReplies.publish(bodies)
}

func (p *Participant) handleExchange(ctx context.Context, request *transport.Request) (transport.Response, error) {
	a, _, err := p.findDeliveryAttempt(request)
	if err != nil {
		return transport.Response{}, err
	}
	// The reply comes first, because the attempt may end as soon as its inbox is complete.
	reply, err := a.keyPadReplies.take(ctx, request.Peer.Server)
	if err != nil {
		return transport.Response{}, err
	}
	if err := a.inboxes[KindKeyPad].deliver(mailboxKey{sender: request.Peer.Server}, request.TakeBody()); err != nil {
		eraseBuffer(reply)
		return transport.Response{}, err
	}
	return transport.Response{Body: reply}, nil
}
