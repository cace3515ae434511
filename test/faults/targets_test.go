//go:build unix

package faults

import (
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/topology"
)

// scope selects the servers that a fault hits, as targets of package devcluster.
type scope struct {
	name          string
	selectTargets func(*faultCluster) []string
}

var (
	oneServer   = scope{"server", func(c *faultCluster) []string { return c.selectServers(1) }}
	someServers = scope{"servers", func(c *faultCluster) []string { return c.selectServers(2 + c.random.IntN(8)) }}
	leader      = scope{"leader", func(c *faultCluster) []string { return []string{c.fetchStatus().Leader.String()} }}
	// groupPlusTwo is the largest loss that an acknowledged write must survive.
	groupPlusTwo = scope{"group+2", func(c *faultCluster) []string {
		return append(c.selectServers(topology.ExtraLossCount), c.config.Groups[c.random.IntN(len(c.config.Groups))].ID.String())
	}}
	// leaderGroupPlusTwo takes as many catalog voters as that loss can.
	leaderGroupPlusTwo = scope{"leader-group+2", func(c *faultCluster) []string {
		status := c.fetchStatus()
		others := slices.DeleteFunc(slices.Clone(status.Map.Voters), func(voter topology.ServerID) bool { return voter.Group == status.Leader.Group })
		return append(listNames(c.selectAmong(others, topology.ExtraLossCount)), status.Leader.Group.String())
	}}
	zone        = scope{"zone", func(c *faultCluster) []string { return c.selectZones(1) }}
	zonePlusTwo = scope{"zone+2", func(c *faultCluster) []string { return append(c.selectZones(1), c.selectServers(2)...) }}
	twoZones    = scope{"two-zones", func(c *faultCluster) []string { return c.selectZones(2) }}
	// zonePlusTwoVoters leaves exactly a quorum of voters.
	zonePlusTwoVoters = scope{"zone+2-voters", func(c *faultCluster) []string {
		targets := c.selectZones(1)
		others := excludeServers(c.waitForVoters(), c.resolveTargets(targets))
		return append(targets, listNames(c.selectAmong(others, topology.ExtraLossCount))...)
	}}
	// halfOfVoters leaves no quorum on either side.
	halfOfVoters = scope{"half-of-voters", func(c *faultCluster) []string {
		voters := c.fetchStatus().Map.Voters
		return listNames(c.selectAmong(voters, len(voters)/2))
	}}
	allServers = scope{"all", func(*faultCluster) []string { return []string{devcluster.AllServers} }}
)

func (c *faultCluster) selectAmong(servers []topology.ServerID, count int) (selected []topology.ServerID) {
	for _, index := range c.random.Perm(len(servers))[:count] {
		selected = append(selected, servers[index])
	}
	return selected
}

func (c *faultCluster) selectServers(count int) []string {
	return listNames(c.selectAmong(c.config.ListServers(), count))
}

func (c *faultCluster) selectZones(count int) (targets []string) {
	for _, zone := range c.random.Perm(c.config.Shape.ZoneCount)[:count] {
		targets = append(targets, fmt.Sprint("z", zone))
	}
	return targets
}

func (c *faultCluster) resolveTargets(targets []string) []topology.ServerID {
	servers, _, err := c.config.ResolveTargets(targets)
	require.NoError(c.test, err)
	return servers
}

// excludeServers returns the elements of servers that are not in excluded.
func excludeServers(servers, excluded []topology.ServerID) []topology.ServerID {
	return slices.DeleteFunc(slices.Clone(servers), func(server topology.ServerID) bool { return slices.Contains(excluded, server) })
}
