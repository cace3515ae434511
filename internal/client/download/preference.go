package download

import (
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// A server is a suspect for reads once it has been silent for suspectTimeout plus
	// suspectLatencyFactor times its usual latency.
	suspectTimeout       = 20 * time.Millisecond
	suspectLatencyFactor = 4
)

// classifyServers returns the share indexes that a read should avoid, those that are probably down, and those that need a dial.
func (d *Downloader) classifyServers(servers []topology.ServerID) (suspects, down, unconnected mrlrc.ShareSet) {
	now, clusterMap, lateDelay := wait.GetMonotonicTime(), d.catalog.GetCachedMap(), d.Window.GetEstimate().GetLateDelay()
	for index, server := range servers {
		load := d.GetLoad(server)
		if !load.IsConnected {
			unconnected.Add(index)
		}
		switch {
		case transfer.IsUnresponsive(load, transfer.FrozenTimeout+lateDelay) || clusterMap != nil && !clusterMap.GetServer(server).Up:
			down.Add(index)
		case load.UnresponsiveDuration > getSuspectDelay(load, lateDelay) || d.Health.IsAvoided(server, transfer.ReadOperation, now):
			suspects.Add(index)
		}
	}
	return suspects, down, unconnected
}

func getSuspectDelay(load transport.Load, lateDelay time.Duration) time.Duration {
	return max(suspectTimeout+suspectLatencyFactor*load.Latency, lateDelay)
}

// findUnreachable returns those of shares whose server is silent, and is down according to the map. Failed dials alone
// may be due to the client's own link.
func (d *Downloader) findUnreachable(servers []topology.ServerID, shares mrlrc.ShareSet) (unreachable mrlrc.ShareSet) {
	clusterMap, lateDelay := d.catalog.GetCachedMap(), d.Window.GetEstimate().GetLateDelay()
	for index := range shares.All() {
		load := d.Transport.GetLoad(servers[index])
		isDown := clusterMap != nil && !clusterMap.GetServer(servers[index]).Up
		if isDown && load.UnresponsiveDuration > max(maxHedgeMargin, getSuspectDelay(load, lateDelay)) {
			unreachable.Add(index)
		}
	}
	return unreachable
}

// appendPreference appends the candidates in the order in which a read should request them: the
// client's own zone, then the shares that decode most cheaply, then the other healthy ones, then
// the rest of a group of which much has failed, then suspects, and last the servers that are down.
func appendPreference(order []int, code *mrlrc.Code, zone int, candidates, suspects, down mrlrc.ShareSet) []int {
	shape := code.GetShape()
	unhealthy := suspects.Union(down)
	healthy := shape.GetAllShares().Subtract(unhealthy)
	trusted := healthy
	var nearby mrlrc.ShareSet
	for otherZone := range shape.ZoneCount {
		members := shape.GetZoneShares(otherZone)
		if 2*members.Intersect(unhealthy).Count() > shape.GroupSize {
			trusted = trusted.Subtract(members)
		} else if otherZone == zone {
			nearby = members.Intersect(healthy)
		}
	}
	cheapest := trusted.Intersect(code.GetInformationSet())
	for _, tier := range [...]mrlrc.ShareSet{nearby, cheapest, trusted, healthy, suspects.Subtract(down), down} {
		order = slices.AppendSeq(order, tier.Intersect(candidates).All())
		candidates = candidates.Subtract(tier)
	}
	return order
}
