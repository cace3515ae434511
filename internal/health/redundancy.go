package health

import (
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
)

// addCatalogStatus adds the catalog's totals, and derives the redundancy from them and from the servers' answers.
func (r *Report) addCatalogStatus(config *topology.Config, status *catalog.Status) {
	r.Leader, r.Voters = &status.Leader, status.Map.Voters
	r.ObjectCount, r.LogicalBytes = status.Totals.ObjectCount, status.Totals.LogicalBytes
	r.Repair.IsPaused, r.Repair.IsSurveyComplete = status.Map.Repair.Paused, true
	r.Healthy, r.SurvivableLosses = true, config.CountShares()

	groups := map[topology.GroupID]*GroupReport{}
	for index, group := range config.Groups {
		groups[group.ID] = &r.Groups[index]
		if groupStatus := status.Map.FindGroup(group.ID); groupStatus != nil {
			r.Groups[index].State = groupStatus.State.String()
		}
	}
	segmentCounts := map[topology.GroupID]int64{}
	for _, placement := range status.Map.Placements {
		if placement.Validate(config) != nil {
			r.Healthy = false // The configuration changed between the two calls.
			continue
		}
		r.addPlacement(config, &placement, status.Placements[placement.ID], groups)
		for _, id := range placement.Groups {
			groups[id].PlacementCount++
			segmentCounts[id] += status.Placements[placement.ID].SegmentCount
		}
	}
	var reportedCount int64
	for _, group := range config.Groups {
		var lastReport catalog.GroupStatus
		if index := slices.IndexFunc(status.Groups, func(report catalog.GroupStatus) bool { return report.Group == group.ID }); index >= 0 {
			lastReport = status.Groups[index]
		}
		r.addGroup(groups[group.ID], lastReport, segmentCounts[group.ID])
		reportedCount += groups[group.ID].DegradedSegmentCount
	}
	r.DegradedSegmentCount = min(r.SegmentCount, max(r.DegradedSegmentCount, reportedCount))
	r.Healthy = r.Healthy && r.DegradedSegmentCount == 0 && r.Repair.IsSurveyComplete
	if r.Repair.BytesPerSecond > 0 {
		r.Repair.EstimatedSeconds = (r.Repair.RemainingBytes + r.Repair.BytesPerSecond - 1) / r.Repair.BytesPerSecond
	}
}

// addPlacement accounts for the servers of a placement that are down.
func (r *Report) addPlacement(config *topology.Config, placement *topology.Placement, totals catalog.PlacementTotals, groups map[topology.GroupID]*GroupReport) {
	var live mrlrc.ShareSet
	for index, server := range placement.ListServers(config) {
		if groups[server.Group].Servers[server.Slot].Up {
			live.Add(index)
		}
	}
	r.SegmentCount += totals.SegmentCount
	if live.Count() < config.CountShares() {
		r.Healthy = false
		r.DegradedSegmentCount += totals.SegmentCount
	}
	if placement.Successor != 0 {
		r.Repair.MovingPlacementCount++
	}
	dimension := 0
	for candidate, count := range totals.SegmentCounts {
		if count > 0 {
			dimension = max(dimension, candidate)
		}
	}
	if dimension == 0 && placement.Successor == 0 {
		dimension = config.Dimension
	}
	r.SurvivableLosses = min(r.SurvivableLosses, config.CountSurvivableLosses(live, dimension))
}

// addGroup accounts for the shares that the live servers of a group lack. segmentCount is what each should hold.
func (r *Report) addGroup(group *GroupReport, lastReport catalog.GroupStatus, segmentCount int64) {
	if group.ServersUp == 0 {
		if segmentCount > 0 {
			r.Repair.Stalls = append(r.Repair.Stalls, fmt.Sprintf("%s: the group is down", group.ID))
		}
		return
	}
	progress := lastReport.Repair
	r.Repair.IsConnecting = r.Repair.IsConnecting || progress.IsConnecting && lastReport.Age <= catalog.GroupSilenceTimeout
	isCurrent := lastReport.Members != nil && lastReport.Age <= catalog.GroupSilenceTimeout
	var shortfall int64
	for slot := range group.Servers {
		server := &group.Servers[slot]
		if server.Up {
			server.IsCatchingUp = server.ShareCount < segmentCount
			shortfall = max(shortfall, segmentCount-server.ShareCount)
			server.IsSlow = isCurrent && slot < len(lastReport.Members) && lastReport.Members[slot].Slow
			isCurrent = isCurrent && slot < len(lastReport.Members) && lastReport.Members[slot].DiskID == server.DiskID
		}
	}
	if !isCurrent || !progress.IsSurveyComplete {
		// The group has not surveyed a restarted server yet, so only its share count tells what it lacks.
		r.Repair.IsSurveyComplete = r.Repair.IsSurveyComplete && segmentCount == 0
		group.DegradedSegmentCount = shortfall
	}
	if lastReport.Age > catalog.GroupSilenceTimeout || progress.DegradedSegmentCount == 0 {
		return
	}
	group.DegradedSegmentCount = max(group.DegradedSegmentCount, progress.DegradedSegmentCount)
	r.Repair.RemainingBytes += progress.RemainingBytes
	r.Repair.BytesPerSecond += progress.BytesPerSecond
	r.SurvivableLosses = min(r.SurvivableLosses, progress.MinimumMargin)
	if progress.StallReason != "" {
		r.Repair.Stalls = append(r.Repair.Stalls, fmt.Sprintf("%s: %s", group.ID, progress.StallReason))
	}
}
