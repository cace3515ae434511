package topology

import (
	"slices"

	"github.com/tinmoor/coset/internal/errcode"
)

// PlacementsPerGroup is the number of placements that a group of the largest zone is in.
const PlacementsPerGroup = 8

// Placement is one group from each zone. Its groups never change.
type Placement struct {
	ID PlacementID
	// Groups holds the group of each zone.
	Groups []GroupID
	// Successor, if not zero, is the placement that this one's segments move to. No new segment is written here.
	Successor PlacementID
	// Split is nil unless only a part of the segments will change groups.
	Split *PlacementSplit `cbor:",omitempty"`
}

// PlacementSplit is the first phase of a partial move. The oldest segments switch to a successor with the same groups, which
// copies nothing. Once at most ShareBytes are left, a placement of Groups becomes the successor.
type PlacementSplit struct {
	Groups     []GroupID
	ShareBytes int64
}

// Validate checks that the placement has one group of each zone of config. A placement from the catalog must pass
// before any of its servers is addressed by share index.
func (p *Placement) Validate(config *Config) error {
	if len(p.Groups) != config.Shape.ZoneCount {
		return errcode.New(errcode.Invalid, "placement %d has %d groups; expected %d", p.ID, len(p.Groups), config.Shape.ZoneCount)
	}
	for zone, id := range p.Groups {
		group := config.FindGroup(id)
		if group == nil {
			return errcode.New(errcode.Stale, "placement %d names group %s, which configuration %d lacks", p.ID, id, config.Serial)
		}
		if group.Zone != zone {
			return errcode.New(errcode.Invalid, "placement %d names group %s of zone %d for zone %d", p.ID, id, group.Zone, zone)
		}
	}
	return nil
}

// HasGroup reports whether group is in the placement.
func (p *Placement) HasGroup(group GroupID) bool { return slices.Contains(p.Groups, group) }

// GetServer returns the server that holds shareIndex.
func (p *Placement) GetServer(config *Config, shareIndex int) ServerID {
	return ServerID{Group: p.Groups[shareIndex/config.Shape.GroupSize], Slot: uint8(shareIndex % config.Shape.GroupSize)}
}

// ListServers returns the placement's servers by share index.
func (p *Placement) ListServers(config *Config) []ServerID {
	servers := make([]ServerID, len(p.Groups)*config.Shape.GroupSize)
	for index := range servers {
		servers[index] = p.GetServer(config, index)
	}
	return servers
}

// GeneratePlacements returns the initial placements of config, with IDs from 1: PlacementsPerGroup for each group of the
// largest zone, less repetitions. The groups of a zone get equal shares of them, and two groups rarely meet twice.
func GeneratePlacements(config *Config) []Placement {
	zones := make([][]GroupID, config.Shape.ZoneCount)
	largestZone := 0
	for zone := range zones {
		zones[zone] = config.ListZoneGroups(zone)
		largestZone = max(largestZone, len(zones[zone]))
	}
	if len(zones) <= orthogonalOrder && !slices.ContainsFunc(zones, func(groups []GroupID) bool { return len(groups) != orthogonalOrder }) {
		return generateOrthogonalPlacements(zones)
	}
	if largestZone >= PlacementsPerGroup {
		return searchPlacements(zones, largestZone*PlacementsPerGroup)
	}
	var placements []Placement
	for range largestZone * largestZone {
		var groups []GroupID
		for _, candidates := range zones {
			groups = append(groups, SelectGroup(placements, groups, candidates))
		}
		placements = appendPlacement(placements, groups)
	}
	return placements
}

// SelectGroup returns the candidate that is in the fewest placements without a successor and, among those, has met
// partners least often. candidates must not be empty.
func SelectGroup(placements []Placement, partners, candidates []GroupID) GroupID {
	placementCounts, meetingCounts := map[GroupID]int{}, map[GroupID]int{}
	for _, placement := range placements {
		if placement.Successor != 0 {
			continue
		}
		partnerCount := 0
		for _, partner := range partners {
			if placement.HasGroup(partner) {
				partnerCount++
			}
		}
		for _, group := range placement.Groups {
			placementCounts[group]++
			meetingCounts[group] += partnerCount * partnerCount
		}
	}
	return slices.MinFunc(candidates, func(a, b GroupID) int {
		if difference := placementCounts[a] - placementCounts[b]; difference != 0 {
			return difference
		}
		return meetingCounts[a] - meetingCounts[b]
	})
}
