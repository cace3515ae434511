package service

import (
	"cmp"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/topology"
)

// A server is Full only for some seconds after a refusal, so the functions here go by catalog.MemberReport.SpareBytes.

// collectSpareBytes returns getBytes of each group's last report.
func (c *controller) collectSpareBytes(getBytes func(*catalog.GroupReport) int64) map[topology.GroupID]int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	spareBytes := map[topology.GroupID]int64{}
	for group, report := range c.reports {
		spareBytes[group] = getBytes(&report.GroupReport)
	}
	return spareBytes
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
	spareBytes := c.collectSpareBytes((*catalog.GroupReport).GetSpareBytes)
	lacksRoom := func(group topology.GroupID) bool {
		return spareBytes[group] <= 0 || !isAccepting(clusterMap.FindGroup(group))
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
	c.mutex.Lock()
	for group, health := range c.health {
		if report := c.reports[group]; report != nil {
			health.surveys = report.Repair.Surveys
			c.health[group] = health
		}
	}
	c.mutex.Unlock()
	_ = c.service.host.ReadLocal(func(reader pebble.Reader) error {
		sizes, err := queries.Read(reader, func(view *queries.View) (*map[topology.PlacementID]int64, error) {
			sizes := map[topology.PlacementID]int64{}
			for _, placement := range clusterMap.Placements {
				sizes[placement.ID] = view.GetPlacementTotals(placement.ID).EstimateDiskBytes()
			}
			return &sizes, nil
		})
		if err == nil {
			c.health.updateSpace(clusterMap, *sizes, c.collectSpareBytes((*catalog.GroupReport).GetSpareBytes),
				c.collectSpareBytes((*catalog.GroupReport).GetMinSpareBytes), c.now)
		}
		return err
	})
}

// groupSpace is what fits on a group's disks. With the zero value, everything does.
type groupSpace struct {
	// isNearlyFull means that an ordinary file has not fitted since lastSpareAt. hasNearlyFullMember is the same for the fullest member.
	isNearlyFull, hasNearlyFullMember bool
	lastSpareAt                       time.Duration
	// hasSegments holds the placements that are not empty.
	hasSegments map[topology.PlacementID]bool
	// needsNoSpace holds the placements of which the group has every share, including those of the segments that move to them.
	needsNoSpace map[topology.PlacementID]bool
	// oversized holds the placements that do not fit, with the segments that move to them, beside the group's unfinished moves.
	// oversizedForMember holds those that do not fit on its fullest member.
	// possiblyOversized holds those that do not fit if the group stores only the placements that its survey has found complete.
	oversized, oversizedForMember, possiblyOversized map[topology.PlacementID]bool
	// isOvercommitted means that those moves have not fitted since lastFittingAt.
	isOvercommitted bool
	lastFittingAt   time.Duration
}

// updateSpace takes the bytes that each placement needs on one server, and GetSpareBytes and GetMinSpareBytes of each group.
func (h healthTracker) updateSpace(clusterMap *topology.Map, sizes map[topology.PlacementID]int64,
	spareBytes, minSpareBytes map[topology.GroupID]int64, now time.Duration,
) {
	finalSizes, incomingBytes := map[topology.PlacementID]int64{}, map[topology.GroupID]int64{}
	// A segment that moves in several zones waits for the slowest target, so the others may already store its shares.
	// possiblyRebuiltBytes is that part of incomingBytes.
	possiblyRebuiltBytes := map[topology.GroupID]int64{}
	type holding struct {
		group       topology.GroupID
		destination topology.PlacementID
	}
	storedBytes, unconfirmedBytes, hasSegments := map[holding]int64{}, map[holding]int64{}, map[topology.PlacementID]bool{}
	for _, source := range clusterMap.Placements {
		destination := cmp.Or(clusterMap.FindPlacement(source.Successor), &source)
		finalSizes[destination.ID] += sizes[source.ID]
		hasSegments[source.ID] = sizes[source.ID] > 0
		for _, group := range source.Groups {
			storedBytes[holding{group, destination.ID}] += sizes[source.ID]
			if !h.hasFullRank(group, source.ID) {
				unconfirmedBytes[holding{group, destination.ID}] += sizes[source.ID]
			}
		}
		targets := slices.DeleteFunc(slices.Clone(destination.Groups), source.HasGroup)
		for _, group := range targets {
			incomingBytes[group] += sizes[source.ID]
			if len(targets) > 1 {
				possiblyRebuiltBytes[group] += sizes[source.ID]
			}
		}
	}
	for group, health := range h {
		spare, incoming := spareBytes[group], incomingBytes[group]
		space := groupSpace{
			hasNearlyFullMember: minSpareBytes[group] < 0, lastSpareAt: now, lastFittingAt: now,
			hasSegments: hasSegments, possiblyOversized: map[topology.PlacementID]bool{}, needsNoSpace: map[topology.PlacementID]bool{},
		}
		if spare < 0 {
			space.isNearlyFull, space.lastSpareAt = true, health.lastSpareAt
		}
		space.oversized, space.oversizedForMember = map[topology.PlacementID]bool{}, map[topology.PlacementID]bool{}
		for id, size := range finalSizes {
			requiredBytes := incoming + size - storedBytes[holding{group, id}]
			isStored := size > 0 && requiredBytes == 0
			space.needsNoSpace[id] = size > 0 && storedBytes[holding{group, id}]-unconfirmedBytes[holding{group, id}] == size
			space.oversized[id] = spare != 0 && requiredBytes > spare && !isStored
			space.possiblyOversized[id] = spare != 0 && requiredBytes+unconfirmedBytes[holding{group, id}] > max(0, spare)
			space.oversizedForMember[id] = minSpareBytes[group] != 0 && requiredBytes > max(0, minSpareBytes[group])
		}
		if spare < 0 && incoming > 0 || spare > 0 && incoming-possiblyRebuiltBytes[group] > spare {
			space.isOvercommitted, space.lastFittingAt = true, health.lastFittingAt
		}
		if spare == 0 && now <= firstReportDelay {
			// The group has not reported to this leader yet.
			space.lastSpareAt, space.lastFittingAt = health.lastSpareAt, health.lastFittingAt
		}
		health.groupSpace = space
		h[group] = health
	}
}
