// Package transport carries remote procedure calls over mutual TLS 1.3.
//
// A Client keeps one connection per server and multiplexes every call over it. Messages that are
// queued at the same time share TLS records and system calls. Large messages are cut into chunks,
// so that a message of a higher priority passes them. docs/formats.md describes the wire format.
package transport

import (
	"errors"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/errcode"
)

// Size limits of one request or response, in bytes.
const (
	MaxHeaderSize = 8 << 20
	MaxBodySize   = 8 << 20
)

// Method identifies a handler. Its high byte is the method range, which names the protocol.
type Method uint16

// The first method of each method range. Whatever carries or influences shares between servers belongs to RepairMethods, whose
// requests need an origin check.
const (
	ShareMethods      Method = 0x100
	CatalogMethods    Method = 0x200
	ConsensusMethods  Method = 0x300
	RepairMethods     Method = 0x400
	MembershipMethods Method = 0x500
	ThrottleMethods   Method = 0x600
)

// Priority orders the messages of one connection. Messages of one priority are sent in the order
// in which they were queued. A response has the priority of its request.
type Priority uint8

const (
	// Interactive is for small messages whose latency matters.
	Interactive Priority = iota
	// Bulk is for large transfers that a user waits for.
	Bulk
	// Background is for repair. Like Bulk, it gets one chunk in eight while higher priorities are queued.
	Background

	priorityCount = 3
)

// Message is a request. The transport treats Header and Body as opaque bytes.
type Message struct {
	Method   Method
	Priority Priority
	Header   []byte
	Body     []byte
	// IsLongPoll means that the server holds the request on purpose. Its wait is neither latency nor a sign of a silent server.
	IsLongPoll bool
}

// Response is a handler's result. Whoever receives a Response owns Body, which is nil when empty.
type Response struct {
	Header []byte
	Body   *buffer.Buffer
}

// ErrNotSent matches, with errors.Is, a failure to connect or to queue a message. The server has not
// seen such a message. After any other transport failure it may have executed the request.
var ErrNotSent = errors.New("request was not sent")

// ErrNoAnswer matches, with errors.Is, a failure that the network between the two processes can explain: a timeout,
// a missing route, or a connection that was replaced because it delivered nothing. The server may be intact.
var ErrNoAnswer = errors.New("no answer")

// ErrInterrupted matches, with errors.Is, the failure of a call whose established connection has closed. Whatever the
// error's code, it is not the server's answer, and the server may have executed the request.
var ErrInterrupted = errors.New("connection closed during the call")

// ErrCertificateReplaced matches, with errors.Is, the refusal of a certificate that the next connection does not present.
var ErrCertificateReplaced = errors.New("refused a certificate that has since been replaced")

type interruptedError struct{ error }

func (e interruptedError) Unwrap() error        { return e.error }
func (e interruptedError) Is(target error) bool { return target == ErrInterrupted }

type notSentError struct{ error }

func (e notSentError) Unwrap() error        { return e.error }
func (e notSentError) Is(target error) bool { return target == ErrNotSent }

func (m *Message) validate() error {
	if m.Priority >= priorityCount {
		return errcode.New(errcode.Invalid, "priority %d is not defined", m.Priority)
	}
	return validateSizes(len(m.Header), len(m.Body))
}

func validateSizes(headerSize, bodySize int) error {
	if headerSize < 0 || headerSize > MaxHeaderSize || bodySize < 0 || bodySize > MaxBodySize {
		return errcode.New(errcode.Invalid, "message with a %d-byte header and a %d-byte body exceeds the limits of %d and %d bytes",
			headerSize, bodySize, MaxHeaderSize, MaxBodySize)
	}
	return nil
}
