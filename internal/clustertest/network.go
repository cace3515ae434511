package clustertest

import (
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/topology"
)

// cut reports whether the traffic from sender to receiver is dropped.
type cut func(sender, receiver *memnet.Host) bool

// GetHost returns a server's host, for its link, its counters and DropConnections.
func (c *Cluster) GetHost(id topology.ServerID) *memnet.Host { return c.nodes[id].host }

// SetZoneLinks gives every pair of zones a link of its own.
func (c *Cluster) SetZoneLinks(link memnet.Link) {
	for zoneA := range c.config.Shape.ZoneCount {
		for zoneB := range zoneA {
			c.Network.SetZoneLink(zoneA, zoneB, link)
		}
	}
}

// Partition silently drops all traffic between the targets and everything else, and replaces all earlier partitions.
// Here and in the other partitions, a target may be a Lab's Name, and a zone includes its labs.
func (c *Cluster) Partition(targets ...string) {
	inside := c.resolveHosts(targets)
	c.addCut(true, func(sender, receiver *memnet.Host) bool { return inside[sender] != inside[receiver] })
}

// DropOutbound adds a partition of only the traffic that the targets send to everything else.
func (c *Cluster) DropOutbound(targets ...string) {
	inside := c.resolveHosts(targets)
	c.addCut(false, func(sender, receiver *memnet.Host) bool { return inside[sender] && !inside[receiver] })
}

// DropInbound adds a partition of only the traffic that the targets receive from everything else.
func (c *Cluster) DropInbound(targets ...string) {
	inside := c.resolveHosts(targets)
	c.addCut(false, func(sender, receiver *memnet.Host) bool { return !inside[sender] && inside[receiver] })
}

// DropTraffic adds a partition of the traffic from senderTargets to receiverTargets, in that direction only.
func (c *Cluster) DropTraffic(senderTargets, receiverTargets []string) {
	senders, receivers := c.resolveHosts(senderTargets), c.resolveHosts(receiverTargets)
	c.addCut(false, func(sender, receiver *memnet.Host) bool { return senders[sender] && receivers[receiver] })
}

// Heal ends all partitions.
func (c *Cluster) Heal() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cuts = nil
	c.Network.SetPartition(nil)
}

func (c *Cluster) addCut(replacesEarlier bool, added cut) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if replacesEarlier {
		c.cuts = nil
	}
	cuts := append(slices.Clone(c.cuts), added)
	c.cuts = cuts
	c.Network.SetPartition(func(sender, receiver *memnet.Host) bool {
		return slices.ContainsFunc(cuts, func(isCut cut) bool { return isCut(sender, receiver) })
	})
}

func (c *Cluster) resolveHosts(targets []string) map[*memnet.Host]bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hosts := map[*memnet.Host]bool{}
	for _, target := range targets {
		if index := slices.IndexFunc(c.labs, func(lab *Lab) bool { return lab.Name == target }); index >= 0 {
			hosts[c.labs[index].Host] = true
			continue
		}
		servers, zones, err := c.config.ResolveMachineTargets([]string{target})
		require.NoError(c.test, err)
		for _, id := range servers {
			hosts[c.nodes[id].host] = true
		}
		for _, lab := range c.labs {
			hosts[lab.Host] = hosts[lab.Host] || slices.Contains(zones, lab.Zone)
		}
	}
	return hosts
}
