package transport

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/wait"
)

const (
	// A transit time above ClientOptions.StallTimeout/busyTransitDivisor shows an overloaded link. TCP then leaves single
	// connections in retransmission backoff for many seconds, so for the next busyStallFactor timeouts none of them counts.
	busyTransitDivisor = 8
	busyStallFactor    = 4
	peakLifetime       = 10 * time.Second
	// defaultMaxConnectionBytes keeps one AES-GCM key below a tenth of the limit in RFC 8446, section 5.5.
	// crypto/tls cannot send a key update, so the connection is replaced.
	defaultMaxConnectionBytes = 32 << 30
)

func (c *Client) observeTransit(transitTime time.Duration) {
	if transitTime <= minPingDelay/2 {
		return
	}
	now := int64(wait.GetMonotonicTime())
	if int64(transitTime) > c.peakTransit.Load() || now-c.peakTime.Load() > int64(peakLifetime/2) {
		c.peakTransit.Store(int64(transitTime))
		c.peakTime.Store(now)
	}
	if transitTime > c.options.StallTimeout/busyTransitDivisor {
		c.busyTime.Store(now)
	}
}

// getPeakTransit returns about the longest transit time of the last peakLifetime, or 0 if all were short.
func (c *Client) getPeakTransit() time.Duration {
	if wait.GetMonotonicTime()-time.Duration(c.peakTime.Load()) > peakLifetime {
		return 0
	}
	return time.Duration(c.peakTransit.Load())
}

// getStallFactor returns the multiple of ClientOptions.StallTimeout that applies now.
func (c *Client) getStallFactor() int {
	if wait.GetMonotonicTime()-time.Duration(c.busyTime.Load()) < busyStallFactor*c.options.StallTimeout {
		return busyStallFactor
	}
	return 1
}

// newDialContext returns a context whose cause matches ErrNoAnswer once the dial has timed out.
func (c *Client) newDialContext() (_ context.Context, restartTimeout func(), _ context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(c.ctx)
	var periodCount atomic.Int64
	var timer *time.Timer
	// The timer starts after the assignment, which its function reads.
	timer = time.AfterFunc(time.Hour, func() {
		// A lab's callers repeat their calls, and a new dial escapes the backoff of this one.
		if count := int(periodCount.Add(1)); count >= c.getStallFactor() || !c.options.Credentials.GetSelf().IsServer() {
			cancel(fmt.Errorf("%w to a dial within %s", ErrNoAnswer, time.Duration(count)*c.options.StallTimeout))
		} else if ctx.Err() == nil {
			timer.Reset(c.options.StallTimeout)
		}
	})
	restartTimeout = func() { timer.Reset(c.options.StallTimeout) }
	restartTimeout()
	return ctx, restartTimeout, func() {
		cancel(nil)
		timer.Stop()
	}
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
	case stalledCount > 0:
		if c.sendPingLocked(); stalledCount >= stallCheckCount/2*min(stallFactor, 2) {
			c.startReplacementLocked()
		}
	case remote.connection == c && c.socket.byteCount.Load() >= options.MaxConnectionBytes:
		remote.connection, remote.retired = nil, append(remote.retired, c)
	case !isWaiting && (idleTime >= options.IdleTimeout || remote.connection != c && !c.sender.isBusy()):
		c.closeLocked(errClientClosed, false)
	}
}
