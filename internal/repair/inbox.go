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

// mailbox is the state of one incomplete message.
type mailbox struct {
	// position is that of the message among those of its inbox.
	position, receivedBytes int
}

// inbox collects a job's messages of one kind: exactly one of messageBytes bytes for each key.
type inbox struct {
	messageBytes int
	// isSummed makes the inbox add each fragment to one sum as it arrives, and keep only that sum.
	isSummed bool
	// The message of each of maskSenders ends in maskBytes more bytes, which go to masks.
	maskSenders []topology.ServerID
	masks       *inbox
	// complete is closed once every mailbox is filled.
	complete chan struct{}
	// arrival receives a signal after each message.
	arrival chan struct{}

	mutex sync.Mutex
	// incomplete holds the mailboxes that still lack bytes, and isFilled marks the positions of the others.
	incomplete map[mailboxKey]mailbox
	isFilled   []bool
	// bodies holds the message at each position, or the sum at position 0.
	bodies []*buffer.Buffer
}

// newInbox returns an inbox with positionCount mailboxes for each of senders.
func newInbox(senders []topology.ServerID, positionCount, messageBytes int) *inbox {
	b := &inbox{messageBytes: messageBytes, complete: make(chan struct{}), arrival: make(chan struct{}, 1)}
	b.incomplete = make(map[mailboxKey]mailbox, len(senders)*positionCount)
	for _, sender := range senders {
		for position := range positionCount {
			b.incomplete[mailboxKey{sender, position}] = mailbox{position: len(b.incomplete)}
		}
	}
	b.isFilled, b.bodies = make([]bool, len(b.incomplete)), make([]*buffer.Buffer, len(b.incomplete))
	if len(b.incomplete) == 0 {
		close(b.complete)
	}
	return b
}

// enableSum sets isSummed before the first delivery, unless there is nothing to add.
func (b *inbox) enableSum() {
	if len(b.bodies) > 1 {
		b.isSummed, b.bodies = true, b.bodies[:1]
	}
}

// getCapacityBytes counts every mailbox also for a sum, because the transport may be receiving all messages at once.
func (b *inbox) getCapacityBytes() int { return len(b.isFilled) * b.messageBytes }

func (b *inbox) getMessageBytes(key mailboxKey) int {
	if slices.Contains(b.maskSenders, key.sender) {
		return b.messageBytes + maskBytes
	}
	return b.messageBytes
}

// deliver is deliverFragment for a whole message.
func (b *inbox) deliver(key mailboxKey, body *buffer.Buffer) error {
	return b.deliverFragment(key, &Delivery{}, body)
}

// deliverFragment accepts the next part of a message. It takes ownership of fragment, also when it refuses it.
func (b *inbox) deliverFragment(key mailboxKey, delivery *Delivery, fragment *buffer.Buffer) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	box, isExpected := b.incomplete[key]
	offset, length := delivery.Offset, len(fragment.GetBytes())
	if !isExpected || offset != box.receivedBytes || length == 0 ||
		delivery.RemainingBytes < 0 || delivery.RemainingBytes != b.getMessageBytes(key)-offset-length {
		eraseBuffer(fragment)
		return errcode.New(errcode.Invalid, "unexpected or repeated repair message of %d bytes at offset %d from %s", length, offset, key.sender)
	}
	if maskStart := max(0, b.messageBytes-offset); maskStart < length {
		mask := fragment.Bytes[maskStart:]
		maskDelivery := Delivery{Offset: offset + maskStart - b.messageBytes, RemainingBytes: delivery.RemainingBytes}
		// A sender that has delivered another mask before keeps that one.
		_ = b.masks.deliverFragment(key, &maskDelivery, cloneToBuffer(mask))
		clear(mask)
		fragment.Bytes = fragment.Bytes[:maskStart]
	}
	b.storeFragmentLocked(box.position, min(offset, b.messageBytes), fragment)
	if box.receivedBytes += length; delivery.RemainingBytes > 0 {
		b.incomplete[key] = box
		return nil
	}
	delete(b.incomplete, key)
	b.isFilled[box.position] = true
	wait.SendSignal(b.arrival)
	if len(b.incomplete) == 0 {
		close(b.complete)
	}
	return nil
}

// storeFragmentLocked takes ownership of fragment, and puts it at offset in the message at position, or adds it to the sum.
func (b *inbox) storeFragmentLocked(position, offset int, fragment *buffer.Buffer) {
	if b.isSummed {
		position = 0
	}
	if b.bodies[position] == nil {
		if len(fragment.Bytes) == b.messageBytes {
			b.bodies[position] = fragment
			return
		}
		if b.bodies[position] = buffer.Get(b.messageBytes); b.isSummed {
			clear(b.bodies[position].Bytes)
		}
	}
	if destination := b.bodies[position].Bytes[offset:][:len(fragment.Bytes)]; b.isSummed {
		gf64.Add(destination, fragment.Bytes)
	} else {
		copy(destination, fragment.Bytes)
	}
	eraseBuffer(fragment)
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
		if isExpected && b.isFilled[position] {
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
		for key := range b.incomplete {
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
	b.incomplete, b.bodies = nil, nil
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
