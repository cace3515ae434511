package instrument

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxDelayedBytes is half of the largest send buffer of Linux, because a byte is held for half of a round trip.
	maxDelayedBytes  = 2 << 20
	maxDelayedChunks = 256
	// A connection reads into a large chunk only after a large read, so that idle connections need little memory.
	smallChunkSize, largeChunkSize = 2 << 10, 64 << 10
)

type chunk struct {
	data  []byte
	dueAt time.Time
	pool  *sync.Pool
}

var smallChunks, largeChunks = newChunkPool(smallChunkSize), newChunkPool(largeChunkSize)

func newChunkPool(size int) *sync.Pool {
	pool := new(sync.Pool)
	pool.New = func() any { return &chunk{data: make([]byte, size), pool: pool} }
	return pool
}

// delayedConnection is the near end of a pipe whose far end is relayed to socket.
type delayedConnection struct {
	net.Conn
	socket net.Conn
}

// NetConn returns the underlying connection, for socket options.
func (c delayedConnection) NetConn() net.Conn    { return c.socket }
func (c delayedConnection) LocalAddr() net.Addr  { return c.socket.LocalAddr() }
func (c delayedConnection) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// delayConnection delays each direction of socket, and counts its bytes in remoteBytes.
func delayConnection(socket net.Conn, getDelay func() time.Duration) net.Conn {
	near, far := net.Pipe()
	go relayBytes(socket, far, getDelay)
	go relayBytes(far, socket, getDelay)
	return delayedConnection{near, socket}
}

// relayBytes writes each byte of source to destination after the delay, and closes destination after the last.
func relayBytes(destination, source net.Conn, getDelay func() time.Duration) {
	chunks, window := make(chan *chunk, maxDelayedChunks), semaphore.NewWeighted(maxDelayedBytes)
	defer close(chunks)
	go func() {
		defer destination.Close()
		for next := range chunks {
			time.Sleep(time.Until(next.dueAt))
			// After an error, the relay of the other direction closes source.
			_, _ = destination.Write(next.data)
			window.Release(int64(len(next.data)))
			next.pool.Put(next)
		}
	}()
	for pool := smallChunks; ; {
		next := pool.Get().(*chunk)
		size, err := source.Read(next.data[:cap(next.data)])
		if err != nil {
			return
		}
		remoteBytes.Add(int64(size))
		_ = window.Acquire(context.Background(), int64(size)) // The context never ends.
		next.data, next.dueAt = next.data[:size], time.Now().Add(getDelay())
		chunks <- next
		if pool = smallChunks; size >= smallChunkSize {
			pool = largeChunks
		}
	}
}
