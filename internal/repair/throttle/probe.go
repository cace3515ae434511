package throttle

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

const (
	// probeTimeout ends a probe, which then counts with that round trip.
	probeTimeout = 2 * time.Second
	// maxProbeAge keeps releaseRequest.ProbeAge within 32 bits. The secrecy audit refuses a wider value, which could hold a hash.
	maxProbeAge = 2 * probeTimeout
	// The round trip between zones is the lowest of zoneProbeCount probes, and is measured again after zoneProbeInterval.
	zoneProbeCount    = 4
	zoneProbeInterval = time.Minute
)

// sendProbe passes onDone the round trip to peer, or 0 if the call has failed before its timeout.
func (t *Throttle) sendProbe(peer topology.ServerID, onDone func(roundTrip time.Duration, hasClients bool)) {
	ctx, cancel := context.WithTimeout(t.ctx, probeTimeout)
	t.options.Client.Go(ctx, peer, &transport.Call{Request: probeEndpoint.NewMessage(&struct{}{}, nil), OnDone: func(call *transport.Call) {
		defer cancel()
		call.Response.Body.Release()
		if response, err := probeEndpoint.DecodeResponse(call.Response.Header); err == nil {
			onDone(max(1, call.TransitTime), response.HasClients)
		} else if ctx.Err() != nil {
			onDone(probeTimeout, false)
		} else {
			onDone(0, false)
		}
	}}, nil)
}

func (l *heldLease) startProbe(peer topology.ServerID) {
	l.addUser()
	start := time.Now()
	l.throttle.sendProbe(peer, func(roundTrip time.Duration, hasClients bool) {
		l.removeUser(func() { l.probeStart, l.release.RoundTrip, l.release.HasClients = start, roundTrip, hasClients })
	})
}

// selectRemotePeer prefers an earlier receiver to the current one, on whose connection a probe may wait behind fragments that
// TCP's own window delays. For the same reason, a fragment's round trip is no sample.
func (r *requester) selectRemotePeer(receiver topology.ServerID) topology.ServerID {
	if earlier := r.lastProbedReceiver.Swap(&receiver); earlier != nil && r.throttle.options.Client.GetLoad(*earlier).IsConnected {
		return *earlier
	}
	return receiver
}

// selectGroupPeer returns a random live member of this server's group, to which the round trip is mostly that of this machine's queues.
func (t *Throttle) selectGroupPeer() topology.ServerID {
	groupSize, clusterMap := t.options.Credentials.GetConfig().Shape.GroupSize, t.options.GetMap()
	first := rand.N(groupSize)
	for _, needsConnection := range []bool{true, false} {
		for step := range groupSize {
			peer := topology.ServerID{Group: t.self.Server.Group, Slot: uint8((first + step) % groupSize)}
			if peer != t.self.Server && clusterMap != nil && clusterMap.GetServer(peer).Up &&
				(!needsConnection || t.options.Client.GetLoad(peer).IsConnected) {
				return peer
			}
		}
	}
	return t.self.Server
}

// zoneRoundTrip caches the round trip to another zone.
type zoneRoundTrip struct {
	mutex      sync.Mutex
	lowest     time.Duration
	measuredAt time.Time
}

// getZoneRoundTrip returns 0 until the first measurement, which it starts, has ended.
func (t *Throttle) getZoneRoundTrip() time.Duration {
	cache := &t.zoneRoundTrip
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Since(cache.measuredAt) > zoneProbeInterval {
		cache.measuredAt = time.Now()
		go t.measureZoneRoundTrip()
	}
	return cache.lowest
}

func (t *Throttle) measureZoneRoundTrip() {
	config, clusterMap := t.options.Credentials.GetConfig(), t.options.GetMap()
	peers := slices.DeleteFunc(config.ListServers(), func(server topology.ServerID) bool {
		return clusterMap == nil || t.isInSameZone(config, server) || !clusterMap.GetServer(server).Up
	})
	for count := 0; count < zoneProbeCount && len(peers) > 0; count++ {
		t.sendProbe(peers[rand.N(len(peers))], func(roundTrip time.Duration, _ bool) {
			cache := &t.zoneRoundTrip
			cache.mutex.Lock()
			defer cache.mutex.Unlock()
			if roundTrip > 0 && roundTrip < probeTimeout && (cache.lowest == 0 || roundTrip < cache.lowest) {
				cache.lowest = roundTrip
			}
		})
	}
}
