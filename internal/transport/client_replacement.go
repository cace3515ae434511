package transport

import (
	"fmt"
	"time"

	"github.com/tinmoor/coset/internal/wait"
)

// A NAT or firewall that forgets a connection discards its packets silently. A lab client tells that from a paused
// server and from a busy link by experiment: it pings, then dials a second connection, and replaces the first only if
// the whole handshake overtakes the pong.
const (
	// A ping follows a call after minPingDelay or twice the longest recent transit time, and the dial follows after twice that.
	minPingDelay = 100 * time.Millisecond
	// A connection that was unused for minEvictionAge may have been dropped alone. A younger one is dialed this early
	// only if all connections are silent, because otherwise it has merely lost a packet.
	minEvictionAge = 5 * time.Second
)

var errReplaced = fmt.Errorf("%w on the connection, so a new one has replaced it", ErrNoAnswer)

// connectionVerifier is the state of that experiment. remote.mutex guards it.
type connectionVerifier struct {
	timer              *time.Timer
	isArmed, isDialing bool
	// pingTime is when the verifier sent its ping; zero before that step.
	pingTime time.Duration
	// isSuspect is set if another connection was found to be dropped.
	isSuspect bool
}

func (c *clientConnection) getPingDelay() time.Duration {
	return max(minPingDelay, 2*c.remote.client.getPeakTransit())
}

// startVerificationLocked follows the start of a call.
func (c *clientConnection) startVerificationLocked() {
	if !c.verifier.isArmed && c.peer != nil && !c.remote.client.options.Credentials.GetSelf().IsServer() {
		c.armVerifierLocked(c.getPingDelay())
	}
}

func (c *clientConnection) armVerifierLocked(delay time.Duration) {
	if c.verifier.isArmed = true; c.verifier.timer == nil {
		c.verifier.timer = time.AfterFunc(delay, c.advanceVerification)
	} else {
		c.verifier.timer.Reset(delay)
	}
}

func (c *clientConnection) sendVerificationPingLocked() {
	c.verifier.pingTime = wait.GetMonotonicTime()
	c.sendPingLocked()
	c.armVerifierLocked(2 * c.getPingDelay())
}

func (c *clientConnection) advanceVerification() {
	c.remote.mutex.Lock()
	pingTime, isSuspect, readTime := c.verifier.pingTime, c.verifier.isSuspect, c.socket.getReadTime()
	c.verifier.isArmed, c.verifier.pingTime, c.verifier.isSuspect = false, 0, false
	// The pauses within a slow message are as long as its link needs for a packet.
	isSlow := wait.GetMonotonicTime()-c.progressTime < peakLifetime
	if pingTime == 0 && c.waitStart != 0 && !c.isClosed && !isSlow {
		if remaining := c.getPingDelay() - c.getUnresponsiveDurationLocked(); remaining > 0 {
			c.armVerifierLocked(remaining)
		} else {
			c.sendVerificationPingLocked()
		}
	}
	c.remote.mutex.Unlock()
	if pingTime > readTime && (isSuspect || pingTime-readTime > minEvictionAge || c.remote.client.getLastReadTime() < pingTime) {
		c.remote.mutex.Lock()
		defer c.remote.mutex.Unlock()
		c.startReplacementLocked()
	}
}

func (c *Client) getLastReadTime() (readTime time.Duration) {
	c.visitConnections(func(connection *clientConnection) {
		connection.remote.mutex.Lock()
		defer connection.remote.mutex.Unlock()
		if connection.socket != nil {
			readTime = max(readTime, connection.socket.getReadTime())
		}
	})
	return readTime
}

func (c *clientConnection) startReplacementLocked() {
	if !c.verifier.isDialing && c.remote.connection == c && !c.remote.client.options.Credentials.GetSelf().IsServer() {
		c.verifier.isDialing = true
		go c.tryReplace(c.socket.readCount.Load())
	}
}

// tryReplace dials, and replaces c unless it has received more than readCount reads by then.
func (c *clientConnection) tryReplace(readCount uint64) {
	remote, next := c.remote, newClientConnection(c.remote)
	conn, peer, err := next.dial()
	remote.mutex.Lock()
	defer remote.mutex.Unlock()
	if c.verifier.isDialing = false; err != nil {
		return
	}
	if remote.connection != c || c.socket.readCount.Load() != readCount || remote.client.ctx.Err() != nil {
		_ = conn.NetConn().Close()
		return
	}
	c.closeLocked(c.classifyError(errReplaced), false)
	remote.connection = next
	close(next.dialDone)
	next.attachLocked(conn, peer)
	go remote.client.verifyConnections()
}

// verifyConnections starts the experiment on every connection, so that the next calls need not each wait for it.
func (c *Client) verifyConnections() {
	now := wait.GetMonotonicTime()
	if last := c.sweepTime.Load(); last != 0 && now-time.Duration(last) < time.Second || !c.sweepTime.CompareAndSwap(last, int64(now)) {
		return
	}
	c.visitConnections(func(connection *clientConnection) {
		connection.remote.mutex.Lock()
		defer connection.remote.mutex.Unlock()
		if connection.peer == nil || connection.isClosed {
			return
		}
		if connection.verifier.isSuspect = true; connection.verifier.pingTime == 0 {
			connection.sendVerificationPingLocked()
		}
	})
}
