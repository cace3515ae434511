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

// serverClasses holds what a client knows about the servers of a placement, by share index.
type serverClasses struct {
	// A read avoids the servers that have only been slow, then the suspects, which have refused or lied, and most of all those that are probably down.
	slow, suspects, down mrlrc.ShareSet
	// unconnected holds the servers that need a dial.
	unconnected mrlrc.ShareSet
}

func (d *Downloader) classifyServers(servers []topology.ServerID) (classes serverClasses) {
	now, clusterMap, lateDelay := wait.GetMonotonicTime(), d.catalog.GetCachedMap(), d.Window.GetEstimate().GetLateDelay()
	for index, server := range servers {
		isListed := clusterMap == nil || clusterMap.GetServer(server).Up
		load := d.GetLoad(server, isListed)
		if !load.IsConnected {
			classes.unconnected.Add(index)
		}
		isAvoided, isForDelay := d.Health.GetReadPenalty(server, now)
		switch {
		case transfer.IsUnresponsive(load, transfer.FrozenTimeout+lateDelay) || !isListed:
			classes.down.Add(index)
		case isAvoided && !isForDelay:
			classes.suspects.Add(index)
		case isAvoided || load.UnresponsiveDuration > getSuspectDelay(load, lateDelay):
			classes.slow.Add(index)
		}
	}
	return classes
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

func (c *serverClasses) getUnhealthy() mrlrc.ShareSet { return c.slow.Union(c.suspects).Union(c.down) }

// findFailedGroups returns the shares of the groups of which most servers are unhealthy.
func (c *serverClasses) findFailedGroups(shape mrlrc.Shape) (shares mrlrc.ShareSet) {
	for zone := range shape.ZoneCount {
		if members := shape.GetZoneShares(zone); 2*members.Intersect(c.getUnhealthy()).Count() > shape.GroupSize {
			shares = shares.Union(members)
		}
	}
	return shares
}

// appendPreference appends the candidates in the order in which a read should request them: the
// client's own zone, then the shares that decode most cheaply, then the other healthy ones, and then
// the unhealthy ones by their class. Within a class, a group of which much has failed comes last.
func appendPreference(order []int, code *mrlrc.Code, zone int, candidates mrlrc.ShareSet, classes serverClasses) []int {
	shape := code.GetShape()
	healthy, failedGroups := shape.GetAllShares().Subtract(classes.getUnhealthy()), classes.findFailedGroups(shape)
	trusted := healthy.Subtract(failedGroups)
	var nearby mrlrc.ShareSet
	if zone >= 0 && zone < shape.ZoneCount {
		nearby = trusted.Intersect(shape.GetZoneShares(zone))
	}
	cheapest, suspects := trusted.Intersect(code.GetInformationSet()), classes.suspects.Subtract(classes.down)
	slow := classes.slow.Subtract(suspects).Subtract(classes.down)
	for _, tier := range [...]mrlrc.ShareSet{
		nearby, cheapest, trusted, slow.Subtract(failedGroups), healthy, slow, suspects.Subtract(failedGroups), suspects, classes.down,
	} {
		order = slices.AppendSeq(order, tier.Intersect(candidates).All())
		candidates = candidates.Subtract(tier)
	}
	return order
}
