package transfer

import (
	"time"

	"github.com/tinmoor/coset/internal/client/window"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// FrozenTimeout is the silence after which writes do without a server. It is longer than the silence after which reads
// avoid one, because a wrong guess costs a repair or another attempt. The link's late delay is added to it.
const FrozenTimeout = 750 * time.Millisecond

// GetLoad returns the transport's view of server. For an unreachable one that isListed in the map, it starts a dial, subject
// to the transport's backoff, because an avoided server gets no call that would show its return. The map shows the return of
// any other, and the dials of all labs would keep an overloaded machine down.
func (e *Engine) GetLoad(server topology.ServerID, isListed bool) transport.Load {
	load := e.Transport.GetLoad(server)
	if load.IsDown && isListed {
		e.Transport.StartDial(server, transport.Interactive)
	}
	return load
}

// IsUnresponsive reports whether the server of load is unreachable, or has been silent for longer than frozenDelay.
func IsUnresponsive(load transport.Load, frozenDelay time.Duration) bool {
	return load.IsDown || load.UnresponsiveDuration > frozenDelay
}

// GetProgressTime returns when bytes last moved on behalf of the pending calls of flight, or 0. While they wait for the window,
// the bytes of other flights count.
func (e *Engine) GetProgressTime(flight *window.Flight, servers []topology.ServerID, pending mrlrc.ShareSet) time.Duration {
	progressTime := e.Window.GetDeliveryTime()
	if !flight.IsQueued() {
		progressTime = min(progressTime, flight.GetReleaseTime())
	}
	for index := range pending.All() {
		progressTime = max(progressTime, e.Transport.GetLoad(servers[index]).ProgressTime)
	}
	return progressTime
}
