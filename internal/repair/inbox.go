package repair

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// mailboxKey identifies the one message that a mailbox accepts. sender comes from the certificate.
type mailboxKey struct {
	sender topology.ServerID
	// position is the target's position for KindPartialSum, and otherwise 0.
	position int
}

// inbox collects a job's messages of one kind: exactly one of messageBytes bytes for each key.
type inbox struct {
	messageBytes int
	// isSummed makes the inbox add each message to the first, and keep only that one.
	isSummed bool
	// The message of each of maskSenders ends in maskBytes more bytes, which go to masks.
	maskSenders []topology.ServerID
	masks       *inbox
	// complete is closed once every mailbox is filled.
	complete chan struct{}
	// arrival receives a signal after each message.
	arrival chan struct{}

	mutex sync.Mutex
	// empty maps the key of each unfilled mailbox to its position in bodies.
	empty  map[mailboxKey]int
	bodies []*buffer.Buffer
	// partial holds the fragments so far of each incomplete message.
	partial map[mailboxKey]*buffer.Buffer
}

// newInbox returns an inbox with positionCount mailboxes for each of senders.
func newInbox(senders []topology.ServerID, positionCount, messageBytes int) *inbox {
	b := &inbox{messageBytes: messageBytes, complete: make(chan struct{}), partial: map[mailboxKey]*buffer.Buffer{}}
	b.arrival = make(chan struct{}, 1)
	b.empty = make(map[mailboxKey]int, len(senders)*positionCount)
	for _, sender := range senders {
		for position := range positionCount {
			b.empty[mailboxKey{sender, position}] = len(b.empty)
		}
	}
	b.bodies = make([]*buffer.Buffer, len(b.empty))
	if len(b.empty) == 0 {
		close(b.complete)
	}
	return b
}

// getCapacityBytes counts every mailbox also for a sum, because the fragments of all messages may be incomplete at once.
func (b *inbox) getCapacityBytes() int { return len(b.bodies) * b.messageBytes }

func (b *inbox) getMessageBytes(key mailboxKey) int {
	if slices.Contains(b.maskSenders, key.sender) {
		return b.messageBytes + maskBytes
	}
	return b.messageBytes
}

// deliverFragment is deliver for the next part of a message.
func (b *inbox) deliverFragment(key mailboxKey, delivery *Delivery, fragment *buffer.Buffer) error {
	if delivery.Offset == 0 && delivery.RemainingBytes == 0 {
		return b.deliver(key, fragment)
	}
	defer eraseBuffer(fragment)
	body, err := b.appendFragment(key, delivery, fragment.GetBytes())
	if body == nil {
		return err
	}
	return b.deliver(key, body)
}

// appendFragment returns the message if fragment completes it.
func (b *inbox) appendFragment(key mailboxKey, delivery *Delivery, fragment []byte) (*buffer.Buffer, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	body := b.partial[key]
	_, isExpected := b.empty[key]
	if !isExpected || delivery.Offset != len(body.GetBytes()) ||
		delivery.RemainingBytes < 0 || delivery.RemainingBytes != b.getMessageBytes(key)-delivery.Offset-len(fragment) {
		return nil, errcode.New(errcode.Invalid, "unexpected or repeated repair fragment of %d bytes at offset %d from %s",
			len(fragment), delivery.Offset, key.sender)
	}
	if body == nil {
		body = buffer.Get(b.getMessageBytes(key))
		body.Bytes, b.partial[key] = body.Bytes[:0], body
	}
	body.Bytes = append(body.Bytes, fragment...)
	if delivery.RemainingBytes > 0 {
		return nil, nil
	}
	delete(b.partial, key)
	return body, nil
}

// deliver takes ownership of body, also when it refuses it.
func (b *inbox) deliver(key mailboxKey, body *buffer.Buffer) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	position, isExpected := b.empty[key]
	if length := len(body.GetBytes()); !isExpected || length != b.getMessageBytes(key) {
		eraseBuffer(body)
		return errcode.New(errcode.Invalid, "unexpected or repeated repair message of %d bytes from %s", length, key.sender)
	}
	if mask := body.Bytes[b.messageBytes:]; len(mask) > 0 {
		// A sender that has delivered another mask before keeps that one.
		_ = b.masks.deliver(key, cloneToBuffer(mask))
		clear(mask)
		body.Bytes = body.Bytes[:b.messageBytes]
	}
	switch {
	case !b.isSummed:
		b.bodies[position] = body
	case b.bodies[0] == nil:
		b.bodies = append(b.bodies[:0], body)
	default:
		gf64.Add(b.bodies[0].Bytes, body.Bytes)
		eraseBuffer(body)
	}
	delete(b.empty, key)
	wait.SendSignal(b.arrival)
	if len(b.empty) == 0 {
		close(b.complete)
	}
	return nil
}

// wait returns the messages in the order of the senders and positions, or their sum. They are valid until erase.
func (b *inbox) wait(ctx context.Context) ([][]byte, error) {
	select {
	case <-b.complete:
	case <-ctx.Done():
		return nil, b.explainFailure(context.Cause(ctx))
	}
	messages := make([][]byte, len(b.bodies))
	for position, body := range b.bodies {
		messages[position] = body.Bytes
	}
	return messages, nil
}

// waitForMessage is wait for the message at one position of an inbox that is not summed. It returns nil if the inbox has no
// mailbox. One goroutine at a time may call it.
func (b *inbox) waitForMessage(ctx context.Context, position int) ([]byte, error) {
	for {
		b.mutex.Lock()
		var body *buffer.Buffer
		isExpected := position < len(b.bodies)
		if isExpected {
			body = b.bodies[position]
		}
		b.mutex.Unlock()
		if body != nil || !isExpected {
			return body.GetBytes(), nil
		}
		select {
		case <-b.arrival:
		case <-ctx.Done():
			return nil, b.explainFailure(context.Cause(ctx))
		}
	}
}

// errMessageTimeout, as the cause of a context, makes wait name a sender whose message is missing.
var errMessageTimeout = errcode.New(errcode.Unavailable, "no repair message arrived in time")

func (b *inbox) explainFailure(cause error) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if errors.Is(cause, errMessageTimeout) {
		for key := range b.empty {
			return &participantError{key.sender, cause}
		}
	}
	return cause
}

// erase destroys the messages. The inbox accepts no more.
func (b *inbox) erase() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, body := range b.bodies {
		eraseBuffer(body)
	}
	for _, body := range b.partial {
		eraseBuffer(body)
	}
	b.empty, b.bodies, b.partial = nil, nil, nil
}

// eraseBuffer zeroes a buffer before it returns to its pool, so that no later user of the memory finds a pad in it.
func eraseBuffer(body *buffer.Buffer) {
	clear(body.GetBytes())
	body.Release()
}

// allocateSlices returns count slices of length bytes, and the buffer that holds them.
func allocateSlices(count, length int) (*buffer.Buffer, [][]byte) {
	storage := buffer.Get(count * length)
	return storage, splitBytes(storage.Bytes, count, length)
}

func splitBytes(data []byte, count, length int) [][]byte {
	parts := make([][]byte, count)
	for position := range parts {
		parts[position] = data[position*length:][:length:length]
	}
	return parts
}
