package clienttest

import (
	"context"
	"net"
	"sync"
	"syscall"
	"time"
)

// closeDelay is the time between the delivery of a connection's delayed bytes and that of its close.
const closeDelay = time.Second

// DelayingDialer wraps a coset.Options.DialContext. It delays what a client sends, even past the close of the connection,
// as TCP's retransmission does after an outage.
type DelayingDialer struct {
	Dial func(ctx context.Context, network, address string) (net.Conn, error)

	mutex sync.Mutex
	// outageAddress is the server that the client cannot reach, or empty.
	outageAddress string
	delayed       []*delayedConn
}

// SetOutage makes dials of address fail, and delays every connection to it that is written to. The empty address ends the outage,
// but not the delay.
func (d *DelayingDialer) SetOutage(address string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.outageAddress = address
}

// DialContext is the value for coset.Options.DialContext.
func (d *DelayingDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	d.mutex.Lock()
	isUnreachable := address == d.outageAddress
	d.mutex.Unlock()
	if isUnreachable {
		return nil, syscall.EHOSTUNREACH
	}
	conn, err := d.Dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &delayedConn{Conn: conn, dialer: d, address: address}, nil
}

// DeliverBytes sends the delayed bytes, closes their connections after closeDelay, and returns the number of bytes that it sent.
func (d *DelayingDialer) DeliverBytes() (byteCount int) {
	d.mutex.Lock()
	pending := map[net.Conn][]byte{}
	for _, conn := range d.delayed {
		pending[conn.Conn] = conn.pending
	}
	d.delayed = nil
	d.mutex.Unlock()
	for conn, data := range pending {
		writtenCount, _ := conn.Write(data) // The server may have closed the connection.
		byteCount += writtenCount
		defer conn.Close()
	}
	time.Sleep(closeDelay)
	return byteCount
}

type delayedConn struct {
	net.Conn
	dialer  *DelayingDialer
	address string
	pending []byte // nil until the connection is delayed; guarded by dialer.mutex
}

func (c *delayedConn) Write(data []byte) (int, error) {
	if c.delayBytes(data) {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c *delayedConn) Close() error {
	if c.delayBytes(nil) {
		return c.SetReadDeadline(time.Now())
	}
	return c.Conn.Close()
}

// delayBytes reports whether the connection is delayed, and then keeps data.
func (c *delayedConn) delayBytes(data []byte) bool {
	d := c.dialer
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if c.pending == nil {
		if c.address != d.outageAddress || len(data) == 0 {
			return false
		}
		d.delayed = append(d.delayed, c)
	}
	c.pending = append(c.pending, data...)
	return true
}
