package health

import (
	"fmt"
	"math"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/topology"
)

// minEstimatePercent is the part of the remaining bytes from which a group without an estimate leaves the cluster without one.
const minEstimatePercent = 5

// addCatalogStatus adds the catalog's totals and the groups' reports. It returns the state of each placement.
func (r *Report) addCatalogStatus(config *topology.Config, status *catalog.Status) (placements []placementState) {
	r.Leader, r.Voters = &status.Leader, status.Map.Voters
	r.ObjectCount, r.LogicalBytes = status.Totals.ObjectCount, status.Totals.LogicalBytes
	r.ExposedIndexCount, r.UnexportedAuditCount = status.ExposedIndexCount, status.UnexportedAuditCount
	r.FreeBlockIndexCount = status.FreeBlockIndexCount
	r.Repair.IsPaused, r.Repair.IsSurveyComplete, r.Healthy = status.Map.Repair.Paused, true, true
	for index, group := range config.Groups {
		r.Groups[index].attachReport(group.ID, status)
	}
	for _, placement := range status.Map.Placements {
		if placement.Validate(config) != nil {
			// The configuration changed between the two calls.
			r.Healthy, r.IsMarginUnknown = false, true
			continue
		}
		placements = append(placements, r.addPlacement(config, status, placement))
	}
	var reportedCount int64
	for index := range r.Groups {
		r.addGroup(config, &r.Groups[index])
		reportedCount += r.Groups[index].DegradedSegmentCount
	}
	r.DegradedSegmentCount = min(r.SegmentCount, max(r.DegradedSegmentCount, reportedCount))
	r.Healthy = r.Healthy && r.DegradedSegmentCount == 0 && r.Repair.IsSurveyComplete
	r.Repair.EstimatedSeconds = r.estimateRepairSeconds()
	return placements
}

func (g *GroupReport) attachReport(id topology.GroupID, status *catalog.Status) {
	if groupStatus := status.Map.FindGroup(id); groupStatus != nil {
		g.State = groupStatus.State.String()
	}
	// A new leader has no report yet. The coordinator's own counts until the leader marks it down.
	var reports []*catalog.GroupReport
	if index := slices.IndexFunc(status.Groups, func(report catalog.GroupStatus) bool { return report.Group == id }); index >= 0 &&
		status.Groups[index].Age <= catalog.GroupReportTimeout {
		reports = append(reports, &status.Groups[index].GroupReport)
	}
	for _, server := range g.Servers {
		if status.Map.GetServer(server.ID).Up {
			reports = append(reports, server.GroupReport)
		}
	}
	index := slices.IndexFunc(reports, func(report *catalog.GroupReport) bool { return report != nil && len(report.Members) == len(g.Servers) })
	if index < 0 {
		return
	}
	g.lastReport = *reports[index]
	for slot, member := range g.lastReport.Members {
		g.Servers[slot].IsSlow, g.Servers[slot].isExcluded = member.Slow, member.Slow && !member.Up
	}
}

func (s *ServerReport) isServing() bool { return s.Up && !s.isExcluded }

func (r *Report) addPlacement(config *topology.Config, status *catalog.Status, placement topology.Placement) placementState {
	state := placementState{placement: placement, totals: status.Placements[placement.ID], surveyedSequence: math.MaxUint64}
	for index, id := range placement.ListServers(config) {
		switch server := r.FindServer(id); {
		case server.isServing():
			state.live.Add(index)
		case server.hasAnswered() || status.Map.GetServer(id).Up:
			state.uncertain.Add(index)
		}
	}
	successor := status.Map.FindPlacement(placement.Successor)
	for _, id := range placement.Groups {
		group := r.findGroup(id)
		state.addSurvey(config, group, &group.lastReport.Repair)
		group.PlacementCount++
		group.segmentCount += state.totals.SegmentCount
		if successor == nil || successor.HasGroup(id) {
			group.stayingSegmentCount += state.totals.SegmentCount
		}
	}
	r.Repair.IsLocatingShares = r.Repair.IsLocatingShares || state.totals.HasUnexaminedSegments()
	r.SegmentCount += state.totals.SegmentCount
	r.ReducedDimensionSegmentCount += state.totals.CountReducedSegments(config.Dimension)
	if state.live.Count() < config.CountShares() {
		r.Healthy = false
		r.DegradedSegmentCount += state.totals.SegmentCount
	}
	if placement.Successor != 0 {
		r.Repair.MovingPlacementCount++
	}
	return state
}

// addGroup accounts for the shares that the live servers of a group lack.
func (r *Report) addGroup(config *topology.Config, group *GroupReport) {
	if group.ServersUp == 0 {
		if group.stayingSegmentCount > 0 {
			r.Repair.Stalls = append(r.Repair.Stalls, fmt.Sprintf("%s: the group is down, and %s", group.ID, r.explainMissingMove(config, group)))
		}
		return
	}
	progress := &group.lastReport.Repair
	r.Repair.IsConnecting = r.Repair.IsConnecting || progress.IsConnecting
	isCurrent := progress.IsSurveyComplete
	var shortfall int64
	for slot := range group.Servers {
		if server := &group.Servers[slot]; server.isServing() {
			server.IsCatchingUp = server.ShareCount < group.segmentCount
			shortfall = max(shortfall, group.segmentCount-server.ShareCount)
			isCurrent = isCurrent && isSurveyed(server, progress)
		}
	}
	if !isCurrent {
		// The group has not surveyed a restarted server yet, so only its share count tells what it lacks.
		r.Repair.IsSurveyComplete = r.Repair.IsSurveyComplete && group.segmentCount == 0
		group.DegradedSegmentCount = shortfall
	}
	if progress.DegradedSegmentCount == 0 {
		return
	}
	group.DegradedSegmentCount = max(group.DegradedSegmentCount, progress.DegradedSegmentCount)
	r.Repair.RemainingBytes += progress.RemainingBytes
	r.Repair.BytesPerSecond += progress.BytesPerSecond
	if progress.StallReason != "" {
		r.Repair.Stalls = append(r.Repair.Stalls, fmt.Sprintf("%s: %s", group.ID, progress.StallReason))
	} else if progress.Bottleneck != "" {
		r.Repair.Bottlenecks = append(r.Repair.Bottlenecks, fmt.Sprintf("%s: %s", group.ID, progress.Bottleneck))
	}
	if progress.IsLate {
		r.Repair.LateGroups = append(r.Repair.LateGroups, group.ID)
	}
}

// explainMissingMove says why a group that is down still has its placements.
func (r *Report) explainMissingMove(config *topology.Config, down *GroupReport) string {
	canReceive := func(other GroupReport) bool {
		return other.Zone == down.Zone && other.State != topology.GroupMaintenance.String() && other.ServersUp >= len(other.Servers)-1
	}
	switch {
	case down.State == topology.GroupMaintenance.String():
		return "keeps its placements during its maintenance"
	case slices.ContainsFunc(r.Groups, canReceive):
		return fmt.Sprintf("its placements move after the grace period of %s", config.Timing.GracePeriod)
	default:
		return "no other group of its zone can take its placements"
	}
}

// estimateRepairSeconds returns the time of the group that ends last, or 0 if a notable part of the work has no steady rate.
func (r *Report) estimateRepairSeconds() (seconds int64) {
	if !r.Repair.IsSurveyComplete {
		return 0
	}
	for _, group := range r.Groups {
		timeLeft := group.lastReport.RepairTimeLeft
		if timeLeft == 0 && group.lastReport.Repair.RemainingBytes > r.Repair.RemainingBytes/100*minEstimatePercent {
			return 0
		}
		seconds = max(seconds, int64(math.Ceil(timeLeft.Seconds())))
	}
	return seconds
}

func (r *Report) addFileMargin(config *topology.Config, placements []placementState, shares margin) {
	if shares.lowerBound == math.MaxInt {
		// Without a segment, the margin is that of the next write.
		for _, state := range placements {
			shares.lowerBound = min(shares.lowerBound, max(0, config.CountSurvivableLosses(state.live, config.Dimension)))
		}
	}
	if r.Scrub.InconsistentSegmentCount > 0 {
		// The servers cannot tell which shares are right. After a wrong rebuild, those may have rank k exactly.
		shares.lowerBound = min(shares.lowerBound, 0)
	}
	r.DegradedSegmentCount = min(r.SegmentCount, max(r.DegradedSegmentCount, shares.incompleteCount))
	r.Healthy, r.OmitsSuperseded = r.Healthy && shares.incompleteCount == 0, shares.omitsSuperseded
	if r.IsMarginUnknown = !shares.isUnreadable && (r.IsMarginUnknown || shares.lowerBound < 0); !r.IsMarginUnknown {
		r.FileSurvivableLosses = min(shares.lowerBound, config.CountShares())
	}
}
