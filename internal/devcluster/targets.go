package devcluster

import (
	"os"
	"path/filepath"

	"github.com/tinmoor/coset/internal/devcluster/netfault"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/topology"
)

// AllServers is the target that names every server.
const AllServers = "all"

// ResolveTargets returns the servers that targets name, in ascending order.
func (c *Cluster) ResolveTargets(targets ...string) ([]topology.ServerID, error) {
	config, err := c.ReadConfig()
	if err != nil {
		return nil, err
	}
	servers, _, err := config.ResolveMachineTargets(targets)
	return servers, err
}

// listServerDirectories returns every server that has a directory, those of removed groups included.
func (c *Cluster) listServerDirectories() ([]topology.ServerID, error) {
	entries, err := os.ReadDir(provision.GetBundleDirectory(c.directory, identity.Server, ""))
	var servers []topology.ServerID
	for _, entry := range entries {
		if server, err := topology.ParseServerID(entry.Name()); err == nil {
			servers = append(servers, server)
		}
	}
	return servers, err
}

// Partition drops all traffic between the targets and everything else, and
// replaces the previous partition. A zone includes the clients that run in it.
func (c *Cluster) Partition(targets ...string) error {
	return c.PartitionOneWay(netfault.Both, targets...)
}

// PartitionOneWay is Partition for only the traffic that the targets send (netfault.Outbound) or receive (netfault.Inbound).
func (c *Cluster) PartitionOneWay(direction netfault.Direction, targets ...string) error {
	config, err := c.ReadConfig()
	if err != nil {
		return err
	}
	servers, zones, err := config.ResolveMachineTargets(targets)
	if err != nil {
		return err
	}
	var endpoints []netfault.Endpoint
	for _, server := range servers {
		endpoints = append(endpoints, netfault.NewServerEndpoint(server))
	}
	for _, zone := range zones {
		endpoints = append(endpoints, netfault.NewClientEndpoint(zone))
	}
	return netfault.SetPartition(filepath.Join(c.directory, faultFileName), endpoints, direction)
}

// Heal ends the partition.
func (c *Cluster) Heal() error { return c.Partition() }
