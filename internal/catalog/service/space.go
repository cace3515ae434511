package service

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/service/moveplan"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/topology"
)

// collectSpaces describes each group's last report.
func (c *controller) collectSpaces() map[topology.GroupID]moveplan.Space {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	spaces := map[topology.GroupID]moveplan.Space{}
	for group, report := range c.reports {
		spaces[group] = moveplan.Space{RoomBytes: report.GetMinSpareBytes(), WritableBytes: report.GetSpareBytes(), Surveys: report.Repair.Surveys}
	}
	return spaces
}

// inheritSpareBytes copies SpareBytes from previous for the members that a new coordinator has not heard from, which have no DiskID.
func inheritSpareBytes(report, previous *catalog.GroupReport) {
	for slot, member := range report.Members {
		if member.SpareBytes == 0 && member.DiskID == 0 {
			report.Members[slot].SpareBytes = previous.Members[slot].SpareBytes
		}
	}
}

// markNearlyFullServers returns report with Full set for the members that lack room for an ordinary file, if the group
// cannot store one and another placement can. Clients then avoid the group before it refuses a stream, which cannot be repeated.
func (c *controller) markNearlyFullServers(report *catalog.GroupReport, clusterMap *topology.Map) *catalog.GroupReport {
	if report.GetSpareBytes() >= 0 {
		return report
	}
	spaces := c.collectSpaces()
	lacksRoom := func(group topology.GroupID) bool {
		return spaces[group].WritableBytes <= 0 || !moveplan.IsAccepting(clusterMap.FindGroup(group))
	}
	if !slices.ContainsFunc(clusterMap.Placements, func(placement topology.Placement) bool {
		return placement.Successor == 0 && !slices.ContainsFunc(placement.Groups, lacksRoom)
	}) {
		return report
	}
	marked := *report
	marked.Members = slices.Clone(report.Members)
	for slot, member := range marked.Members {
		marked.Members[slot].Full = member.Full || member.SpareBytes < 0
	}
	return &marked
}

// updateSpace keeps the previous estimates if the database cannot be read.
func (c *controller) updateSpace(clusterMap *topology.Map) {
	hasUnconfirmedSegments := map[topology.PlacementID]bool{}
	sizes, err := readLocal(c.service, func(view *queries.View) map[topology.PlacementID]int64 {
		sizes := map[topology.PlacementID]int64{}
		for _, placement := range clusterMap.Placements {
			totals := view.GetPlacementTotals(placement.ID)
			sizes[placement.ID] = totals.EstimateDiskBytes()
			hasUnconfirmedSegments[placement.ID] = totals.UnconfirmedCount > 0
		}
		return sizes
	})
	if err == nil {
		c.health.SetUnconfirmedPlacements(hasUnconfirmedSegments)
		c.health.UpdateSpace(clusterMap, sizes, c.collectSpaces(), c.now)
	}
}
