package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"time"

	"github.com/tinmoor/coset/internal/identity"
)

// stallCheckCount is the number of consecutive health checks without progress that end a connection.
// Timeouts count checks and not elapsed time, so a process that was paused does not blame its peers.
const stallCheckCount = 4

// stallDetector counts the consecutive health checks during which a counter should have changed and did not.
type stallDetector struct {
	lastCount    uint64
	stalledCount int
}

// observe returns the number of consecutive stalled checks, including this one.
func (d *stallDetector) observe(count uint64, isProgressExpected bool) int {
	if d.stalledCount++; count != d.lastCount || !isProgressExpected {
		d.lastCount, d.stalledCount = count, 0
	}
	return d.stalledCount
}

// runHealthChecks calls check stallCheckCount times per stallTimeout until ctx ends.
func runHealthChecks(ctx context.Context, stallTimeout time.Duration, check func()) {
	ticker := time.NewTicker(stallTimeout / stallCheckCount)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			check()
		case <-ctx.Done():
			return
		}
	}
}

var processStart = time.Now()

// getMonotonicTime returns a positive time that fits in an atomic integer.
func getMonotonicTime() time.Duration { return time.Since(processStart) + 1 }

func configureTLS(config *tls.Config) *tls.Config {
	config.NextProtos = []string{protocolName}
	config.DynamicRecordSizingDisabled = true
	config.SessionTicketsDisabled = false
	return config
}

// authenticatePeer completes the handshake and returns the verified peer. It checks revocation and
// expiry itself, because a resumed session presents no certificate.
func authenticatePeer(ctx context.Context, conn *tls.Conn, credentials *identity.Credentials) (*identity.Peer, error) {
	if err := conn.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	state := conn.ConnectionState()
	if state.NegotiatedProtocol != protocolName {
		return nil, fmt.Errorf("%w: peer does not speak %s", errProtocol, protocolName)
	}
	peer, err := credentials.GetPeer(state)
	if err != nil {
		return nil, err
	}
	return peer, credentials.CheckPeer(peer)
}
