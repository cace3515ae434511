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
)

// mailboxKey identifies the one message that a mailbox accepts. sender comes from the certificate.
type mailboxKey struct {
	sender topology.ServerID
	// position is Delivery.Position.
	position int
}

// mailbox is the state of one incomplete message.
type mailbox struct {
	// position is that of the message among those of its inbox.
	position, receivedBytes int
}

// mailboxList describes the messages of one kind that a server expects.
type mailboxList struct {
	senders      []topology.ServerID
	messageBytes int
	// firstExtraBytes lengthens the first sender's message.
	firstExtraBytes int
	// isSummed makes the inbox add each fragment to one sum as it arrives, and keep only that sum.
	isSummed bool
}

// getCapacityBytes returns the memory of the inbox. The transport accounts for the fragments that are still arriving.
func (l *mailboxList) getCapacityBytes() int {
	if l.isSummed {
		return min(1, len(l.senders)) * l.messageBytes
	}
	return len(l.senders)*l.messageBytes + l.firstExtraBytes
}

// getSymbolBytes returns the length of the message at position, without a mask.
func (l *mailboxList) getSymbolBytes(position int) int {
	if position == 0 {
		return l.messageBytes + l.firstExtraBytes
	}
	return l.messageBytes
}

// inbox collects a job's messages of one kind: exactly one of the expected length for each key.
type inbox struct {
	mailboxList
	// The message of each of maskSenders ends in maskBytes more bytes, which go to masks.
	maskSenders []topology.ServerID
	masks       *inbox
	// complete is closed once every mailbox is filled.
	complete chan struct{}

	mutex sync.Mutex
	// incomplete holds the mailboxes that still lack bytes.
	incomplete map[mailboxKey]mailbox
	// bodies holds the message at each position, or the sum at position 0.
	bodies []*buffer.Buffer
}

func newInbox(list mailboxList) *inbox {
	b := &inbox{mailboxList: list, complete: make(chan struct{})}
	if len(list.senders) == 0 {
		close(b.complete)
		return b
	}
	b.incomplete, b.bodies = make(map[mailboxKey]mailbox, len(list.senders)), make([]*buffer.Buffer, len(list.senders))
	for _, sender := range list.senders {
		b.incomplete[mailboxKey{sender: sender}] = mailbox{position: len(b.incomplete)}
	}
	if list.isSummed {
		b.bodies = b.bodies[:1]
	}
	return b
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
	symbolBytes := b.getSymbolBytes(box.position)
	totalBytes := symbolBytes
	if slices.Contains(b.maskSenders, key.sender) {
		totalBytes += maskBytes
	}
	if !isExpected || offset != box.receivedBytes || length == 0 ||
		delivery.RemainingBytes < 0 || delivery.RemainingBytes != totalBytes-offset-length {
		eraseBuffer(fragment)
		return errcode.New(errcode.Invalid, "unexpected or repeated repair message of %d bytes at offset %d from %s", length, offset, key.sender)
	}
	if maskStart := max(0, symbolBytes-offset); maskStart < length {
		mask := fragment.Bytes[maskStart:]
		maskDelivery := Delivery{Offset: offset + maskStart - symbolBytes, RemainingBytes: delivery.RemainingBytes}
		// A sender that has delivered another mask before keeps that one.
		_ = b.masks.deliverFragment(key, &maskDelivery, cloneToBuffer(mask))
		clear(mask)
		fragment.Bytes = fragment.Bytes[:maskStart]
	}
	b.storeFragmentLocked(box.position, min(offset, symbolBytes), fragment)
	if box.receivedBytes += length; delivery.RemainingBytes > 0 {
		b.incomplete[key] = box
		return nil
	}
	delete(b.incomplete, key)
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
		if len(fragment.Bytes) == b.getSymbolBytes(position) {
			b.bodies[position] = fragment
			return
		}
		if b.bodies[position] = buffer.Get(b.getSymbolBytes(position)); b.isSummed {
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

// takeSum passes the ownership of the sum that wait has returned to the caller.
func (b *inbox) takeSum() *buffer.Buffer {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	sum := b.bodies[0]
	b.bodies = nil
	return sum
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

// tileBytes is the length of a step of applyAndErase. The tiles of 12 dealers and 15 lanes fit in a core's second-level cache.
const tileBytes = 16 << 10

// applyAndErase is matrix.Apply followed by erase, for inputs that include the messages. It zeroes each part of a message right after
// its use, which saves a second pass over the memory.
func (b *inbox) applyAndErase(matrix *gf64.Matrix, outputs, inputs [][]byte) {
	buffers := slices.Concat(outputs, inputs)
	tiles, length := make([][]byte, len(buffers)), len(inputs[0])
	for start := 0; start < length; start += tileBytes {
		end := min(start+tileBytes, length)
		for position, whole := range buffers {
			tiles[position] = whole[start:end]
		}
		matrix.Apply(tiles[:len(outputs)], tiles[len(outputs):])
		// Nothing else uses bodies once the inbox is complete.
		for _, body := range b.bodies {
			clear(body.Bytes[start:end])
		}
	}
	for _, body := range b.bodies {
		body.Bytes = body.Bytes[length:]
	}
	b.erase()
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
