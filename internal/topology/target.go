package topology

import (
	"slices"
	"strconv"
	"strings"

	"github.com/tinmoor/coset/internal/errcode"
)

// ResolveTargets returns the servers that targets name, in ascending order, and the zones that they name as a
// whole. A target is g03s07 (one server), g03 (a group), z1 (a zone) or all, in either letter case.
func (c *Config) ResolveTargets(targets []string) (servers []ServerID, zones []int, err error) {
	return c.resolveTargets(targets, c.ListGroupServers)
}

// ResolveMachineTargets is ResolveTargets in which a target may be a spare, and a group or zone includes its spares.
func (c *Config) ResolveMachineTargets(targets []string) (machines []ServerID, zones []int, err error) {
	return c.resolveTargets(targets, c.ListGroupMachines)
}

func (c *Config) resolveTargets(targets []string, listGroup func(GroupID) []ServerID) (servers []ServerID, zones []int, err error) {
	for _, target := range targets {
		target = strings.ToLower(target)
		server, serverErr := ParseServerID(target)
		serverExists := c.FindGroup(server.Group) != nil && slices.Contains(listGroup(server.Group), server)
		group, groupErr := ParseGroupID(target)
		digits, isZone := strings.CutPrefix(target, "z")
		zone, zoneErr := strconv.Atoi(digits)
		switch {
		case serverErr == nil && serverExists:
			servers = append(servers, server)
		case groupErr == nil && c.FindGroup(group) != nil:
			servers = append(servers, listGroup(group)...)
		case isZone && zoneErr == nil && zone >= 0 && zone < c.Shape.ZoneCount:
			zones = append(zones, zone)
		case target == "all":
			for zone := range c.Shape.ZoneCount {
				zones = append(zones, zone)
			}
		default:
			return nil, nil, errcode.New(errcode.Invalid, "target %q is not in this cluster of %d groups; expected a server (g03s07), a group (g03), a zone (z1) or all", target, len(c.Groups))
		}
	}
	for _, zone := range zones {
		for _, group := range c.ListZoneGroups(zone) {
			servers = append(servers, listGroup(group)...)
		}
	}
	slices.SortFunc(servers, ServerID.Compare)
	return slices.Compact(servers), zones, nil
}
