package transport

import (
	"sync/atomic"

	"github.com/tinmoor/coset/internal/identity"
)

// LinkClass says where the other end of a connection is.
type LinkClass uint8

const (
	// ClientLink is a connection with a lab client at either end.
	ClientLink LinkClass = iota
	// SameGroupLink is a connection between two servers of one group.
	SameGroupLink
	// CrossGroupLink is a connection between servers of different groups.
	CrossGroupLink

	linkClassCount   = 3
	methodRangeCount = 8
)

// Traffic counts messages and their header and body bytes. A message counts as sent once it is queued.
type Traffic struct {
	SentBytes        int64
	ReceivedBytes    int64
	SentMessages     int64
	ReceivedMessages int64
}

// Add returns the sum of two counts.
func (t Traffic) Add(other Traffic) Traffic {
	return Traffic{
		SentBytes:        t.SentBytes + other.SentBytes,
		ReceivedBytes:    t.ReceivedBytes + other.ReceivedBytes,
		SentMessages:     t.SentMessages + other.SentMessages,
		ReceivedMessages: t.ReceivedMessages + other.ReceivedMessages,
	}
}

// TapEvent is one plaintext message. Header and Body are valid only during the call of the Tap.
type TapEvent struct {
	Self, Peer *identity.Peer
	Method     Method
	IsOutgoing bool
	IsResponse bool
	// IsError marks a response whose Header is an error message.
	IsError bool
	Header  []byte
	Body    []byte
}

// Tap observes every message that an endpoint queues or receives. It is called concurrently.
// Self and Peer are never nil. It exists for the secrecy audit.
type Tap func(TapEvent)

type trafficCounter struct{ bytes, messages atomic.Int64 }

// meter counts the traffic of a Client or Server and feeds its Tap.
type meter struct {
	tap      Tap
	counters [methodRangeCount][linkClassCount]struct{ sent, received trafficCounter }
}

func getMethodRange(method Method) int { return min(int(method>>8), methodRangeCount-1) }

// GetTraffic returns the totals for the method range that contains method, on one class of links.
func (m *meter) GetTraffic(method Method, link LinkClass) Traffic {
	counters := &m.counters[getMethodRange(method)][link]
	return Traffic{
		SentBytes:        counters.sent.bytes.Load(),
		ReceivedBytes:    counters.received.bytes.Load(),
		SentMessages:     counters.sent.messages.Load(),
		ReceivedMessages: counters.received.messages.Load(),
	}
}

func (m *meter) recordMessage(event TapEvent) {
	link := ClientLink
	if event.Self.IsServer() && event.Peer.IsServer() {
		link = CrossGroupLink
		if event.Self.Server.Group == event.Peer.Server.Group {
			link = SameGroupLink
		}
	}
	counters := &m.counters[getMethodRange(event.Method)][link]
	counter := &counters.received
	if event.IsOutgoing {
		counter = &counters.sent
	}
	counter.bytes.Add(int64(len(event.Header) + len(event.Body)))
	counter.messages.Add(1)
	if m.tap != nil {
		m.tap(event)
	}
}

// SumTraffic returns what one process has sent and received for a method range, as callee and as caller.
func SumTraffic(server *Server, client *Client, methods Method, link LinkClass) Traffic {
	return server.GetTraffic(methods, link).Add(client.GetTraffic(methods, link))
}
