package main

import (
	"context"
	"log"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/topology"
)

// timeline records a rebuild. Times count from the loss.
type timeline struct {
	// start is the first status that shows a move or repair work. end is the first that shows full redundancy.
	start, end time.Duration
	points     []progressPoint
	// doubledAt is the time at which the load doubled, or 0.
	doubledAt time.Duration
	// lostBytes is what the lost servers stored.
	lostBytes int64
	// targetGroups have rebuilt some of groupBytes.
	targetGroups map[topology.GroupID]bool
}

type progressPoint struct {
	time         time.Duration
	rebuiltBytes int64
	// groupBytes is the part of rebuiltBytes that the groups of the lost group's zone have rebuilt.
	groupBytes int64
	linkBytes  []int64
}

func (l *timeline) getRebuiltBytes() int64 { return l.points[len(l.points)-1].rebuiltBytes }

// followRebuild records the progress until the cluster has full redundancy.
func (t *trial) followRebuild(ctx context.Context, healthy *catalog.Status) error {
	line := &t.timeline
	line.targetGroups = map[topology.GroupID]bool{}
	reportedBytes := map[topology.GroupID]int64{}
	for _, group := range healthy.Groups {
		reportedBytes[group.Group] = group.Repair.RebuiltBytes
	}
	for _, placement := range healthy.Map.Placements {
		for _, server := range placement.ListServers(t.config) {
			if t.isLost(server) {
				line.lostBytes += healthy.Placements[placement.ID].ShareBytes
			}
		}
	}
	var rebuiltBytes, groupBytes int64
	loggedAt := time.Now()
	return t.watchStatus(ctx, func(status *catalog.Status) bool {
		line.end = time.Since(t.lostAt)
		var stallReason string
		for _, group := range status.Groups {
			// A new coordinator counts from 0.
			addedBytes := max(0, group.Repair.RebuiltBytes-reportedBytes[group.Group])
			rebuiltBytes += addedBytes
			if addedBytes > 0 && t.config.FindGroup(group.Group).Zone == t.config.FindGroup(t.group).Zone {
				groupBytes += addedBytes
				line.targetGroups[group.Group] = true
			}
			reportedBytes[group.Group] = group.Repair.RebuiltBytes
			stallReason = max(stallReason, group.Repair.StallReason)
		}
		if line.start == 0 && t.hasRebuildStarted(status, healthy) {
			line.start = line.end
		}
		line.points = append(line.points, progressPoint{line.end, rebuiltBytes, groupBytes, t.network.readLinkBytes()})
		if 2*rebuiltBytes > line.lostBytes && t.isLoadHalved.Swap(false) {
			line.doubledAt = line.end
		}
		if time.Since(loggedAt) > 5*time.Second {
			loggedAt = time.Now()
			log.Printf("rebuilt %.1f of %.1f MB %s", float64(rebuiltBytes)/1e6, float64(line.lostBytes)/1e6, stallReason)
		}
		return t.hasFullRedundancy(status, healthy) || t.isUnrepaired && line.end > t.healthyDuration
	})
}

func (t *trial) isLost(server topology.ServerID) bool {
	return t.losesGroup && server.Group == t.group || slices.Contains(t.servers, server)
}

// isReplaced reports whether server is up with another disk than before the loss.
func isReplaced(server topology.ServerID, status, healthy *catalog.Status) bool {
	current := status.Map.GetServer(server)
	return current.Up && current.Disk != healthy.Map.GetServer(server).Disk
}

func (t *trial) hasRebuildStarted(status, healthy *catalog.Status) bool {
	return status.Map.LastPlacementID != healthy.Map.LastPlacementID ||
		slices.ContainsFunc(t.config.ListServers(), func(server topology.ServerID) bool { return isReplaced(server, status, healthy) })
}

// hasFullRedundancy reports whether every segment is at a placement whose lost servers are replaced, and every such
// group reports that it has nothing to repair.
func (t *trial) hasFullRedundancy(status, healthy *catalog.Status) bool {
	isUsed := map[topology.GroupID]bool{}
	for _, placement := range status.Map.Placements {
		if status.Placements[placement.ID].SegmentCount == 0 {
			continue
		}
		if placement.Successor != 0 {
			return false
		}
		for _, group := range placement.Groups {
			isUsed[group] = true
		}
	}
	for _, group := range status.Groups {
		if !isUsed[group.Group] {
			continue
		}
		for slot := range group.Members {
			server := topology.ServerID{Group: group.Group, Slot: uint8(slot)}
			// A report that is older than the survey of a new disk would show no work, but also the lost server's generation.
			if t.isLost(server) && (!isReplaced(server, status, healthy) || hasEqualGeneration(server, status, healthy)) {
				return false
			}
		}
		if !group.Repair.IsSurveyComplete || group.Repair.DegradedSegmentCount > 0 {
			return false
		}
		delete(isUsed, group.Group)
	}
	return len(isUsed) == 0
}

func hasEqualGeneration(server topology.ServerID, status, healthy *catalog.Status) bool {
	listGenerations := func(status *catalog.Status) []uint64 {
		position := slices.IndexFunc(status.Groups, func(group catalog.GroupStatus) bool { return group.Group == server.Group })
		return status.Groups[position].Repair.Generations
	}
	current, previous := listGenerations(status), listGenerations(healthy)
	return int(server.Slot) < min(len(current), len(previous)) && current[server.Slot] == previous[server.Slot]
}
