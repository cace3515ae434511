package gateway

import (
	"context"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tinmoor/coset/internal/gateway/signature"
	"github.com/tinmoor/coset/internal/wait"
)

// After packet loss, TCP delivers the bytes of an abandoned request first, and its FIN a round trip or more later.
// A request that shows signs of a delay therefore changes nothing until its connection has stayed open for closeWaitTime.
const (
	closeWaitTime = time.Second
	// maxPromptDelay is the largest age of a signature, which has whole seconds, and the longest pause of a body that are no such sign.
	maxPromptDelay = 2 * time.Second
	// A signature's age counts as its client's clock offset for clockOffsetLifetime after a request with that age has passed the wait.
	clockOffsetLifetime = time.Minute
	maxClockOffsetCount = 4096
)

type clockOffset struct {
	address netip.Addr
	age     time.Duration // in whole seconds
}

// clockOffsetTable holds the time at which each offset was confirmed. It spares a client with a wrong clock most waits.
type clockOffsetTable = lru.Cache[clockOffset, time.Duration]

// abandonmentCheck tells whether the client of one request has given it up. Times are those of wait.GetMonotonicTime.
type abandonmentCheck struct {
	ctx          context.Context
	connection   net.Conn
	clockOffsets *clockOffsetTable
	// unconfirmedOffset is set if the age of the signature causes the wait.
	unconfirmedOffset *clockOffset
	waitDeadline      atomic.Int64
}

func (c *abandonmentCheck) recordDelay() {
	c.waitDeadline.Store(int64(wait.GetMonotonicTime() + closeWaitTime))
}

// observeSignature follows the authentication of the request.
func (c *abandonmentCheck) observeSignature(verified *signature.Verified) {
	signedAt, isPresigned := verified.GetSigningTime()
	peer, _ := netip.ParseAddrPort(c.connection.RemoteAddr().String()) // Any other kind of address counts as one client.
	age := time.Since(signedAt)
	offset := clockOffset{peer.Addr(), age.Truncate(time.Second)}
	switch confirmedAt, isConfirmed := c.clockOffsets.Peek(offset); {
	case age.Abs() <= maxPromptDelay:
	case isPresigned: // Its age says nothing about the request, but loopback loses no packets.
		if !peer.Addr().IsLoopback() {
			c.recordDelay()
		}
	case !isConfirmed || wait.GetMonotonicTime()-confirmedAt > clockOffsetLifetime:
		c.unconfirmedOffset = &offset
		c.recordDelay()
	}
}

// isAbandoned may block for closeWaitTime.
func (c *abandonmentCheck) isAbandoned() bool {
	if remaining := time.Duration(c.waitDeadline.Load()) - wait.GetMonotonicTime(); remaining > 0 && wait.Sleep(c.ctx, remaining) != nil {
		return true
	}
	if isDisconnected(c.connection) {
		return true
	}
	if c.unconfirmedOffset != nil {
		c.clockOffsets.Add(*c.unconfirmedOffset, wait.GetMonotonicTime())
	}
	return false
}

// pauseDetectingReader reports the pauses of a request's body to check.
type pauseDetectingReader struct {
	io.ReadCloser
	check *abandonmentCheck
}

func (r pauseDetectingReader) Read(destination []byte) (int, error) {
	startTime := wait.GetMonotonicTime()
	length, err := r.ReadCloser.Read(destination)
	if wait.GetMonotonicTime()-startTime > maxPromptDelay {
		r.check.recordDelay()
	}
	return length, err
}
