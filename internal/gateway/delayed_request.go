package gateway

import (
	"context"
	"io"
	"net/netip"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tinmoor/coset/internal/gateway/signature"
	"github.com/tinmoor/coset/internal/wait"
)

// After packet loss, TCP delivers the bytes of an abandoned request first, and its FIN a round trip or more later. A tunnel in
// between acknowledges a probe. A request that shows signs of a delay therefore changes nothing until its connection has
// stayed open for closeWaitTime.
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
	request      *request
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
	peer, _ := netip.ParseAddrPort(c.request.RemoteAddr) // Any other kind of address counts as one client.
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

// waitForClose returns an error if the request is cancelled within closeWaitTime of its last sign of a delay.
func (c *abandonmentCheck) waitForClose() error {
	if remaining := time.Duration(c.waitDeadline.Load()) - wait.GetMonotonicTime(); remaining > 0 {
		return wait.Sleep(c.ctx, remaining)
	}
	return nil
}

// isAbandoned may block for closeWaitTime and probeTimeout.
func (c *abandonmentCheck) isAbandoned() bool {
	// A connection without TLS is on loopback, where a FIN arrives before the client's close returns.
	needsProbe := c.request.getProbingConn().usesTLS() || c.waitDeadline.Load() != 0
	if c.waitForClose() != nil || needsProbe && c.request.probeClient(c.ctx) != nil || isDisconnected(c.request.getConnection()) {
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
