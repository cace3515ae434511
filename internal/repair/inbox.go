package repair

import (
	"context"
	"sync"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/gf64"
	"github.com/tinmoor/coset/internal/topology"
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
	// complete is closed once every mailbox is filled.
	complete chan struct{}

	mutex sync.Mutex
	// empty maps the key of each unfilled mailbox to its position in bodies.
	empty  map[mailboxKey]int
	bodies []*buffer.Buffer
}

// newInbox returns an inbox with positionCount mailboxes for each of senders.
func newInbox(senders []topology.ServerID, positionCount, messageBytes int) *inbox {
	b := &inbox{messageBytes: messageBytes, complete: make(chan struct{}), empty: make(map[mailboxKey]int, len(senders)*positionCount)}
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

func (b *inbox) getCapacityBytes() int {
	if b.isSummed {
		return min(len(b.bodies), 2) * b.messageBytes
	}
	return len(b.bodies) * b.messageBytes
}

// deliver takes ownership of body, also when it refuses it.
func (b *inbox) deliver(key mailboxKey, body *buffer.Buffer) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	position, isExpected := b.empty[key]
	if length := len(body.GetBytes()); !isExpected || length != b.messageBytes {
		eraseBuffer(body)
		return errcode.New(errcode.Invalid, "unexpected or repeated repair message of %d bytes from %s", length, key.sender)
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
		return nil, context.Cause(ctx)
	}
	messages := make([][]byte, len(b.bodies))
	for position, body := range b.bodies {
		messages[position] = body.Bytes
	}
	return messages, nil
}

// erase destroys the messages. The inbox accepts no more.
func (b *inbox) erase() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, body := range b.bodies {
		eraseBuffer(body)
	}
	b.empty, b.bodies = nil, nil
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
