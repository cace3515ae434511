package membership

import (
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/topology"
)

const (
	// A delay is an outlier above minSlowDelay and above slowFactor times the median of the other servers. A cluster
	// that is slow or busy as a whole therefore has none.
	minSlowDelay = 100 * time.Millisecond
	slowFactor   = 8
	// minPeerCount is the number of other members that a median needs.
	minPeerCount = 3
	// A member is slow after slowOnsetDelay as an outlier, and until it has been none for slowRecoveryDelay.
	slowOnsetDelay    = 3 * time.Second
	slowRecoveryDelay = 10 * time.Second
	// rankLossDelay replaces slowOnsetDelay for an exclusion that costs the group rank, and so changes new writes.
	rankLossDelay = 12 * time.Second
)

// slowness tracks whether one member is slow.
type slowness struct {
	isSlow bool
	// since is the start of the current run of outliers, or zero. lastOutlierAt is its latest.
	since, lastOutlierAt time.Time
}

func (s *slowness) recordSample(isOutlier bool, now time.Time) {
	switch {
	case isOutlier:
		if s.lastOutlierAt = now; s.since.IsZero() {
			s.since = now
		}
		s.isSlow = s.isSlow || now.Sub(s.since) >= slowOnsetDelay
	case !s.isSlow || now.Sub(s.lastOutlierAt) >= slowRecoveryDelay:
		*s = slowness{}
	}
}

func exceedsMedian(delay, median time.Duration) bool {
	return delay > max(minSlowDelay, slowFactor*median)
}

// computeMedians returns the median delays of the working members other than skippedSlot, and their number.
func computeMedians(members []member, skippedSlot int) (serviceTime, schedulingDelay time.Duration, count int) {
	var serviceTimes, schedulingDelays []time.Duration
	for slot, other := range members {
		if slot != skippedSlot && other.isWorking() {
			serviceTimes = append(serviceTimes, other.heartbeat.DiskServiceTime)
			schedulingDelays = append(schedulingDelays, other.heartbeat.SchedulingDelay)
		}
	}
	if count = len(serviceTimes); count == 0 {
		return 0, 0, 0
	}
	slices.Sort(serviceTimes)
	slices.Sort(schedulingDelays)
	return serviceTimes[count/2], schedulingDelays[count/2], count
}

// isGroupOutlier reports whether the last heartbeat of slot shows a delay far above those of the other members.
func isGroupOutlier(members []member, slot int) bool {
	serviceTime, schedulingDelay, count := computeMedians(members, slot)
	heartbeat := &members[slot].heartbeat
	return count >= minPeerCount &&
		(exceedsMedian(heartbeat.DiskServiceTime, serviceTime) || exceedsMedian(heartbeat.SchedulingDelay, schedulingDelay))
}

// selectUpSlots returns, by slot, whether a member counts as up. A slow member counts as down unless keepsRank refuses
// the number of members that would remain: a slow share is better than none.
func selectUpSlots(members []member, now time.Time, keepsRank func(upCount int) bool) []bool {
	isUp, upCount := make([]bool, len(members)), 0
	for slot, member := range members {
		if isUp[slot] = member.isWorking(); isUp[slot] {
			upCount++
		}
	}
	for slot, member := range members {
		costsRank := upCount < len(members)
		if isUp[slot] && member.slowness.isSlow && (!costsRank || now.Sub(member.slowness.since) >= rankLossDelay && keepsRank(upCount-1)) {
			isUp[slot] = false
			upCount--
		}
	}
	return isUp
}

// keepsWriteMargin reports whether each placement of group has rank k plus the extra losses with upCount of its members.
func keepsWriteMargin(config *topology.Config, clusterMap *topology.Map, group topology.GroupID, upCount int) bool {
	zoneShares := config.Shape.GetZoneShares(config.FindGroup(group).Zone)
	return !slices.ContainsFunc(clusterMap.Placements, func(placement topology.Placement) bool {
		if !placement.HasGroup(group) || placement.Validate(config) != nil {
			return false
		}
		otherRank := config.Shape.GetRank(clusterMap.GetLiveShares(config, &placement).Subtract(zoneShares))
		return otherRank+upCount < config.Dimension+topology.ExtraLossCount
	})
}
