package laterequest

import (
	"context"
	"errors"
	"net"
	"runtime"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

// A socket that its process has closed answers data with a reset, also if its FIN was lost. So TCP's acknowledgement of a probe proves
// that the peer's socket was open when the probe was sent. It does not prove that a program still waits: the kernel also acknowledges
// for a client that has timed out without closing, and a proxy for its clients. Only the times of GetLimitTimes cover those.
//
// A probe consists of the next bytes of the response that do not depend on the result, because s3cmd would take an interim
// response for the final one.

const (
	probeTimeout         = time.Minute
	minProbePollInterval = 100 * time.Microsecond
	maxProbePollInterval = 5 * time.Millisecond
)

var errClosed = errors.New("the client has closed the connection")

// CheckListenAddress refuses an address on which this operating system cannot probe a client.
func CheckListenAddress(address net.Addr) error {
	return checkListenAddress(address, hasSendQueueLength)
}

func checkListenAddress(address net.Addr, canProbe bool) error {
	if canProbe || isLoopback(address) {
		return nil
	}
	return errcode.New(errcode.Config, "listen address %s is not a loopback address, and on %s the gateway cannot detect that a remote client "+
		"has abandoned a write; listen on 127.0.0.1, or run the gateway on Linux", address, runtime.GOOS)
}

func isLoopback(address net.Addr) bool {
	tcpAddress, isTCP := address.(*net.TCPAddr)
	return isTCP && tcpAddress.IP.IsLoopback()
}

// CheckOpen returns nil only if the peer's socket was open during the call. sendProbe must write to c, and no one else meanwhile.
func (c *Conn) CheckOpen(ctx context.Context, sendProbe func() error) error {
	// A connection without TLS is on loopback, where a FIN arrives before the client's close returns.
	if usesTLS := c.NetConn() != c.Conn; usesTLS {
		if err := sendProbe(); err != nil {
			return err
		}
		if err := c.waitForAcknowledgement(ctx); err != nil {
			return err
		}
	}
	if isDisconnected(c.NetConn()) {
		return errClosed
	}
	return nil
}

func (c *Conn) waitForAcknowledgement(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	for interval := minProbePollInterval; ; interval = min(2*interval, maxProbePollInterval) {
		switch length, isKnown := getSendQueueLength(c.NetConn()); {
		case !isKnown && !isLoopback(c.RemoteAddr()):
			return errors.New("the length of the connection's send queue is unknown")
		case length == 0:
			return nil
		case isDisconnected(c.NetConn()):
			return errClosed
		}
		if err := wait.Sleep(ctx, interval); err != nil {
			return err
		}
	}
}
