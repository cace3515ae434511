package transport

import (
	"fmt"
	"io"
	"sync/atomic"

	"github.com/tinmoor/coset/internal/buffer"
)

// incomingMessage is a message that is being received.
type incomingMessage struct {
	frame  frameHeader
	header []byte
	body   *buffer.Buffer
	offset int // payload bytes received
	// isAdmitted is false for a message whose payload is read and discarded.
	isAdmitted bool
	isOpen     bool
}

// messageHandler is what a receiver calls, on the read loop. No method may block on the peer.
// An error ends the read loop.
type messageHandler interface {
	// admitMessage is called before any memory is allocated for a message. For every message that it
	// admits, exactly one of handleMessage and abortMessage follows.
	admitMessage(frame *frameHeader) (bool, error)
	// handleMessage takes ownership of header and body.
	handleMessage(frame *frameHeader, header []byte, body *buffer.Buffer) error
	abortMessage(frame *frameHeader)
	handleControl(frame *frameHeader)
}

// receiver is the read side of a connection. It reassembles one message per priority at a time.
type receiver struct {
	plaintext io.Reader
	handler   messageHandler
	// expectedSize is a message's size while at least a TLS record of its payload is certain to follow, and otherwise 0.
	expectedSize *int

	encodedFrame [frameHeaderSize]byte
	frame        frameHeader
	messages     [priorityCount]incomingMessage
	// openCount is the number of incomplete messages; the health check reads it.
	openCount atomic.Int32
}

// run reads frames until an error occurs.
func (r *receiver) run() error {
	for {
		if err := r.readFrame(); err != nil {
			for priority := range r.messages {
				r.abortMessage(&r.messages[priority])
			}
			return err
		}
	}
}

func (r *receiver) readFrame() (err error) {
	if _, err := io.ReadFull(r.plaintext, r.encodedFrame[:]); err != nil {
		return err
	}
	if r.frame, err = parseFrameHeader(&r.encodedFrame); err != nil {
		return err
	}
	message := &r.messages[r.frame.priority]
	isCurrent := message.isOpen && message.frame.callID == r.frame.callID
	switch {
	case r.frame.kind.isMessageStart():
		if err := r.openMessage(message); err != nil {
			return err
		}
		return r.readChunk(message)
	case r.frame.kind == kindContinuation:
		if !isCurrent {
			return fmt.Errorf("%w: continuation of call %d, which is not incomplete", errProtocol, r.frame.callID)
		}
		return r.readChunk(message)
	case r.frame.kind == kindCancel && isCurrent:
		r.abortMessage(message)
	default:
		r.handler.handleControl(&r.frame)
	}
	return nil
}

func (r *receiver) openMessage(message *incomingMessage) (err error) {
	if message.isOpen {
		return fmt.Errorf("%w: call %d starts before call %d is complete", errProtocol, r.frame.callID, message.frame.callID)
	}
	*message = incomingMessage{frame: r.frame, isOpen: true}
	r.openCount.Add(1)
	if message.isAdmitted, err = r.handler.admitMessage(&message.frame); !message.isAdmitted {
		return err
	}
	if r.frame.headerSize > 0 {
		message.header = make([]byte, r.frame.headerSize)
	}
	if r.frame.bodySize > 0 {
		message.body = buffer.Get(r.frame.bodySize)
	}
	return nil
}

func (r *receiver) readChunk(message *incomingMessage) error {
	remainingSize := message.frame.getPayloadSize() - message.offset
	size := min(remainingSize, chunkSize)
	if remainingSize > recordSize {
		*r.expectedSize = message.frame.getPayloadSize()
	}
	if err := r.readPayload(message, size); err != nil {
		return err
	}
	if message.offset += size; size < remainingSize {
		return nil
	}
	header, body := message.header, message.body
	r.closeMessage(message)
	if !message.isAdmitted {
		return nil
	}
	return r.handler.handleMessage(&message.frame, header, body)
}

func (r *receiver) readPayload(message *incomingMessage, size int) error {
	if !message.isAdmitted {
		_, err := io.CopyN(io.Discard, r.plaintext, int64(size))
		return err
	}
	headerPart, bodyPart := splitChunk(message.header, message.body.GetBytes(), message.offset)
	if _, err := io.ReadFull(r.plaintext, headerPart); err != nil {
		return err
	}
	_, err := io.ReadFull(r.plaintext, bodyPart)
	return err
}

func (r *receiver) abortMessage(message *incomingMessage) {
	if !message.isOpen {
		return
	}
	message.body.Release()
	r.closeMessage(message)
	if message.isAdmitted {
		r.handler.abortMessage(&message.frame)
	}
}

func (r *receiver) closeMessage(message *incomingMessage) {
	message.header, message.body, message.isOpen = nil, nil, false
	if r.openCount.Add(-1) == 0 {
		*r.expectedSize = 0
	}
}
