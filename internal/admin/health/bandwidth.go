package health

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/client/window"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// A call's bytes count when it completes, so each end of the measurement errs by up to the bytes in flight. The window's
	// startup overshoots to 300 ms of them, and has subsided after warmUpDuration.
	warmUpDuration = 2 * time.Second
	// measureDuration may include one of the window's periodic drains, which idles the link for about 100 ms.
	measureDuration = 3 * time.Second
	// concurrentFlightCount flights keep the window full.
	concurrentFlightCount = 3
)

// bandwidthProbe moves zeros as a transfer moves shares.
type bandwidthProbe struct {
	window         *window.Window
	servers        []topology.ServerID
	isUpload       bool
	zeros          []byte
	deliveredBytes atomic.Int64
}

// measureBandwidth returns the bytes per second to or from a placement's worth of the reachable servers.
func measureBandwidth(ctx context.Context, cluster *session.Session, reachable []topology.ServerID, isUpload bool) int64 {
	rand.Shuffle(len(reachable), func(a, b int) { reachable[a], reachable[b] = reachable[b], reachable[a] })
	probe := &bandwidthProbe{
		window: window.New(cluster.Transport), isUpload: isUpload, zeros: make([]byte, shareapi.MaxPaddingLength),
		servers: reachable[:min(len(reachable), cluster.Credentials.GetConfig().CountShares())],
	}
	var senders sync.WaitGroup
	defer senders.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for range concurrentFlightCount {
		senders.Go(func() {
			for probe.sendFlight(ctx) && ctx.Err() == nil {
			}
		})
	}
	// An ended context gives a rate of 0, and the caller reports its error.
	_ = wait.Sleep(ctx, warmUpDuration)
	startBytes := probe.deliveredBytes.Load()
	_ = wait.Sleep(ctx, measureDuration)
	return int64(float64(probe.deliveredBytes.Load()-startBytes) / measureDuration.Seconds())
}

// sendFlight calls every server once, and reports whether any answered.
func (p *bandwidthProbe) sendFlight(ctx context.Context) bool {
	size := min(p.window.GetEstimate().CallSize, len(p.zeros))
	message := shareapi.MeasureLink.NewMessage(&shareapi.MeasureLinkRequest{ResponseLength: size}, nil)
	if p.isUpload {
		message = shareapi.MeasureLink.NewMessage(&shareapi.MeasureLinkRequest{}, p.zeros[:size])
	}
	var flight window.Flight
	var indexes mrlrc.ShareSet
	calls, results := make([]transport.Call, len(p.servers)), make(chan error, len(p.servers))
	for index := range calls {
		indexes.Add(index)
		calls[index] = transport.Call{Request: message, Tag: index, OnDone: func(call *transport.Call) {
			call.Response.Body.Release()
			if flight.Complete(call); call.Err == nil {
				p.deliveredBytes.Add(int64(size))
			}
			results <- call.Err
		}}
	}
	flight.Reset(ctx, p.window, p.servers, calls, size, false)
	flight.Send(indexes)
	isAnswered := false
	for range calls {
		isAnswered = <-results == nil || isAnswered
	}
	return isAnswered
}
