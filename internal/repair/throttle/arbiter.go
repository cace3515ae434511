package throttle

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// roundTripInterval is the time between two measurements of the round trip to another zone, while cores are requested.
const roundTripInterval = 10 * time.Second

// arbiter holds the shared limits for the servers that select this one. It has no durable state: a successor starts
// with small windows, and two arbiters at once share a link like two zones.
type arbiter struct {
	// links is indexed by the receivers' zone.
	links   []*gate[*linkPolicy]
	cores   gate[*corePolicy]
	machine Machine
	// measureRoundTrip returns the round trip to another zone, or 0 after a failure.
	measureRoundTrip func() time.Duration
	isReadingWait    atomic.Bool
	// nextMeasurementAt belongs to whoever has set isReadingWait.
	nextMeasurementAt time.Time
}

func newArbiter(zoneCount int, limits coreLimits) *arbiter {
	a := &arbiter{cores: gate[*corePolicy]{policy: newCorePolicy(limits)}}
	for range zoneCount {
		a.links = append(a.links, &gate[*linkPolicy]{policy: newLinkPolicy()})
	}
	return a
}

func (a *arbiter) findLink(id gateID) (*gate[*linkPolicy], error) {
	if id < 0 || int(id) >= len(a.links) {
		return nil, errcode.New(errcode.Invalid, "throttle gate %d is not one of the %d zones", id, len(a.links))
	}
	return a.links[id], nil
}

func (a *arbiter) acquire(ctx context.Context, sender topology.ServerID, request *acquireRequest) (*grant, error) {
	if request.Gate == coreGate {
		a.measureCoreWait()
		return new(a.cores.acquire(ctx, sender, request)), nil
	}
	link, err := a.findLink(request.Gate)
	if err != nil {
		return nil, err
	}
	return new(link.acquire(ctx, sender, request)), nil
}

func (a *arbiter) release(request *releaseRequest) error {
	link, err := a.findLink(request.Gate)
	if err == nil {
		link.update(func(now time.Time) { link.policy.releaseLease(now, request) })
	}
	return err
}

// measureCoreWait reads the machine's statistics, outside the mutex, if an adjustment is due.
func (a *arbiter) measureCoreWait() {
	if a.machine == nil || a.isReadingWait.Swap(true) {
		return
	}
	defer a.isReadingWait.Store(false)
	if now := time.Now(); now.After(a.nextMeasurementAt) {
		a.nextMeasurementAt = now.Add(roundTripInterval)
		go a.updateRoundTrip()
	}
	var isDue bool
	a.cores.update(func(now time.Time) { isDue = a.cores.policy.controller.isAdjustmentDue(now) })
	if isDue {
		wait := a.machine.ReadCoreWait()
		a.cores.update(func(now time.Time) { a.cores.policy.observeWait(now, wait) })
	}
}

func (a *arbiter) updateRoundTrip() {
	roundTrip := a.measureRoundTrip()
	a.cores.update(func(time.Time) {
		// The lowest has the least queueing delay in it.
		if policy := a.cores.policy; roundTrip > 0 && (policy.roundTrip == 0 || roundTrip < policy.roundTrip) {
			policy.roundTrip = roundTrip
		}
	})
}

// measureZoneRoundTrip returns the lowest round trip of a few probes to the first live server of another zone, or 0.
func (t *Throttle) measureZoneRoundTrip() (lowest time.Duration) {
	config, clusterMap := t.options.Credentials.GetConfig(), t.options.GetMap()
	servers := config.ListServers()
	position := slices.IndexFunc(servers, func(server topology.ServerID) bool {
		return clusterMap != nil && config.FindGroup(server.Group).Zone != t.self.Zone && clusterMap.GetServer(server).Up
	})
	if position < 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(t.ctx, roundTripInterval)
	defer cancel()
	for range roundSampleCount {
		start := time.Now()
		if _, err := probeEndpoint.Call(ctx, t.options.Client, servers[position], &struct{}{}); err != nil {
			return 0
		}
		lowest = min(cmp.Or(lowest, math.MaxInt64), time.Since(start))
	}
	return lowest
}

func (t *Throttle) registerHandlers(server *transport.Server) {
	acquireEndpoint.Handle(server, func(ctx context.Context, peer *identity.Peer, request *acquireRequest) (*grant, error) {
		if err := peer.RequireServer(); err != nil {
			return nil, err
		}
		return t.arbiter.acquire(ctx, peer.Server, request)
	})
	server.HandleInline(releaseEndpoint.Method, releaseEndpoint.NewHandler(
		func(_ context.Context, peer *identity.Peer, request *releaseRequest) (*struct{}, error) {
			if err := peer.RequireServer(); err != nil {
				return nil, err
			}
			return &struct{}{}, t.arbiter.release(request)
		}))
	server.HandleInline(probeEndpoint.Method, func(_ context.Context, request *transport.Request) (transport.Response, error) {
		return transport.Response{Header: codec.Marshal(probeResponse{HasClients: t.hasClients()})}, request.Peer.RequireServer()
	})
}
