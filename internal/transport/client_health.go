package transport

import (
	"context"
	"fmt"
	"time"

	"github.com/tinmoor/coset/internal/wait"
)

const (
	// A transit time above ClientOptions.StallTimeout/busyTransitDivisor shows an overloaded link. TCP then leaves single
	// connections in retransmission backoff for many seconds, so for the next busyStallFactor timeouts none of them counts.
	busyTransitDivisor = 8
	busyStallFactor    = 4
	// defaultMaxConnectionBytes keeps one AES-GCM key below a tenth of the limit in RFC 8446, section 5.5.
	// crypto/tls cannot send a key update, so the connection is replaced.
	defaultMaxConnectionBytes = 32 << 30
)

func (c *clientConnection) recordTransitLocked(transitTime time.Duration) {
	if transitTime > 0 {
		c.transitTime = smoothLatency(c.transitTime, transitTime)
		c.remote.client.observeTransit(transitTime)
	}
}

func (c *Client) observeTransit(transitTime time.Duration) {
	if transitTime > c.options.StallTimeout/busyTransitDivisor {
		c.busyTime.Store(int64(wait.GetMonotonicTime()))
	}
}

// getStallFactor returns the multiple of ClientOptions.StallTimeout that applies now.
func (c *Client) getStallFactor() int {
	if wait.GetMonotonicTime()-time.Duration(c.busyTime.Load()) < busyStallFactor*c.options.StallTimeout {
		return busyStallFactor
	}
	return 1
}

// newDialContext returns a context whose cause matches ErrNoAnswer once the dial has timed out.
func (c *Client) newDialContext() (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(c.ctx)
	go func() {
		for periodCount := 1; wait.Sleep(ctx, c.options.StallTimeout) == nil; periodCount++ {
			if periodCount >= c.getStallFactor() {
				cancel(fmt.Errorf("%w to a dial within %s", ErrNoAnswer, time.Duration(periodCount)*c.options.StallTimeout))
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// checkHealth pings a silent server from which a frame is expected, closes a stalled, idle or revoked connection,
// and retires one that has carried ClientOptions.MaxConnectionBytes.
func (c *clientConnection) checkHealth() {
	remote, options := c.remote, &c.remote.client.options
	remote.mutex.Lock()
	defer remote.mutex.Unlock()
	if c.peer == nil || c.isClosed {
		return
	}
	isWaiting := c.waitStart != 0 || c.isUnconfirmed || c.isPingPending
	stalledCount := c.stall.observe(c.socket.readCount.Load(), isWaiting)
	idleTime := time.Duration(c.idle.observe(c.useCount, len(c.calls) == 0)) * options.StallTimeout / stallCheckCount
	stallFactor := remote.client.getStallFactor()
	switch err := c.checkPeer(); {
	case err != nil:
		c.closeLocked(err, true)
	case stalledCount >= stallCheckCount*stallFactor:
		c.closeLocked(c.classifyError(errStalled), true)
	case stalledCount == stallCheckCount*stallFactor/2:
		c.startReplacementLocked()
	case stalledCount > 0:
		c.sendPingLocked()
	case remote.connection == c && c.socket.byteCount.Load() >= options.MaxConnectionBytes:
		remote.connection, remote.retired = nil, append(remote.retired, c)
	case !isWaiting && (idleTime >= options.IdleTimeout || remote.connection != c && !c.sender.isBusy()):
		c.closeLocked(errClientClosed, false)
	}
}
