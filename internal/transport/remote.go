package transport

import (
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	maxDialBackoff = time.Second
	// latencySmoothing is the reciprocal of the weight of a new sample in Load.Latency.
	latencySmoothing = 8
)

// Load describes a server as one Client sees it.
type Load struct {
	// PendingCallCount and PendingBytes describe the requests that have no response yet.
	PendingCallCount int
	PendingBytes     int
	// Latency is a moving average over Interactive calls; zero if none has finished.
	Latency time.Duration
	// RoundTrip is near the lowest recent Call.TransitTime, so it excludes the server's disk; zero before the first dial has ended.
	RoundTrip time.Duration
	// UnresponsiveDuration is how long the server has owed a response and sent no byte. A cancelled call does not
	// reset it, so it keeps growing for a paused server. It is zero if nothing is owed.
	UnresponsiveDuration time.Duration
	// ProgressTime is when bytes of a message that is slow to complete last moved, in either direction; see wait.GetMonotonicTime.
	ProgressTime time.Duration
	// ReadTime is when any bytes last arrived, such as a pong.
	ReadTime time.Duration
	// IsConnected is true if a call needs no handshake.
	IsConnected bool
	// IsDown is true if the last dial failed or the last connection stalled, and no dial has succeeded since.
	IsDown bool
}

// remote is a Client's state for one server. It outlives connections.
type remote struct {
	client *Client
	server topology.ServerID

	// mutex guards the fields below and those of connection. It is locked before the sender's mutexes.
	mutex      sync.Mutex
	connection *clientConnection // nil, or open
	// retired holds the connections that take no more calls, until their last ones end.
	retired            []*clientConnection
	latency, roundTrip time.Duration
	// address is the server's configured address when the last dial started.
	address string
	// Until retryTime, calls fail with failure, without a dial.
	failure   error
	backoff   wait.Backoff
	retryTime time.Duration
}

func (r *remote) getConnectionLocked(priority Priority) (*clientConnection, error) {
	if r.connection == nil || r.connection.peer == nil {
		r.updateAddressLocked()
	}
	if r.connection == nil {
		if r.client.ctx.Err() != nil {
			return nil, errClientClosed
		}
		if wait.GetMonotonicTime() < r.retryTime {
			return nil, r.failure
		}
		r.connection = newClientConnection(r)
		go r.connection.connect()
	}
	r.connection.markUsedLocked(priority)
	return r.connection, nil
}

// updateAddressLocked discards the pending dial and the backoff if the configuration has changed the server's address.
func (r *remote) updateAddressLocked() {
	address, err := r.client.getAddress(r.server)
	if err != nil || address == r.address {
		return
	}
	if r.connection != nil {
		r.connection.closeLocked(errcode.New(errcode.Unavailable, "the address of server %s changed to %s during the dial", r.server, address), false)
	}
	r.address, r.failure, r.retryTime = address, nil, 0
	r.backoff.Reset()
}

func (r *remote) recordFailureLocked(err error) {
	r.failure = err
	r.retryTime = wait.GetMonotonicTime() + r.backoff.GetNextDelay(maxDialBackoff)
}

// smoothLatency adds sample to a moving average, which is zero before the first sample.
func smoothLatency(average, sample time.Duration) time.Duration {
	if average == 0 {
		return sample
	}
	return average + (sample-average)/latencySmoothing
}

// recordRoundTripLocked ignores a sample of 0, which is unknown.
func (r *remote) recordRoundTripLocked(sample time.Duration) {
	if sample != 0 {
		r.roundTrip = min(sample, smoothLatency(r.roundTrip, sample))
	}
}

func (r *remote) getLoad() Load {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	load := Load{Latency: r.latency, RoundTrip: r.roundTrip, IsDown: r.failure != nil}
	if connection := r.connection; connection != nil {
		load.PendingCallCount, load.PendingBytes = len(connection.calls), connection.pendingBytes
		if load.IsConnected = connection.peer != nil; load.IsConnected {
			load.ReadTime = connection.socket.getReadTime()
		}
		load.ProgressTime = connection.progressTime
		if connection.waitStart != 0 {
			load.UnresponsiveDuration = connection.getUnresponsiveDurationLocked()
		}
	}
	return load
}
