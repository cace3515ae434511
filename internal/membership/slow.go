package membership

import (
	"slices"
	"time"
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
	// A slow disk with a service time of blockedServiceTime completes no write, so it adds no rank either way.
	blockedServiceTime = 10 * time.Second
	// A write needs several disk operations in a row. It therefore also times out on a slow disk whose operations have each
	// taken unusableLatency throughout unusableOnsetDelay.
	unusableLatency    = 2 * time.Second
	unusableOnsetDelay = 10 * time.Second
)

// slowness tracks whether one member is slow.
type slowness struct {
	isSlow bool
	// since is the start of the current run of outliers, or zero. lastOutlierAt is its latest.
	since, lastOutlierAt time.Time
	// unusableSince is the start of the current run of heartbeats with unusableLatency, or zero.
	unusableSince time.Time
	isUnusable    bool
}

// HasUnusableLatency reports whether a write would time out on the server's disk at its present speed.
func (h *Heartbeat) HasUnusableLatency() bool {
	return max(h.DiskServiceTime, h.DiskProbeTime) >= unusableLatency
}

func (s *slowness) recordLatency(heartbeat *Heartbeat, now time.Time) {
	if !heartbeat.HasUnusableLatency() {
		s.unusableSince = time.Time{}
	} else if s.unusableSince.IsZero() {
		s.unusableSince = now
	}
	s.isUnusable = !s.unusableSince.IsZero() && now.Sub(s.unusableSince) >= unusableOnsetDelay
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

// computeMedians returns the median delays of the working members other than skippedSlot, and their number. A disk's delay
// is at least that of its probe, or the parallel operations of busy disks would make an equal but idle one an outlier.
func computeMedians(members []member, skippedSlot int) (serviceTime, schedulingDelay time.Duration, count int) {
	var serviceTimes, schedulingDelays []time.Duration
	for slot, other := range members {
		if slot != skippedSlot && other.isWorking() {
			serviceTimes = append(serviceTimes, max(other.heartbeat.DiskServiceTime, other.heartbeat.DiskProbeTime))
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

// selectUpSlots returns, by slot, whether a member counts as up. One slow member counts as down if all others take shares.
// Any further exclusion would cost the group rank, and so lower the dimension of new segments. It is only for disks on which
// writes time out.
func selectUpSlots(members []member) []bool {
	isUp, acceptingCount := make([]bool, len(members)), 0
	for slot, member := range members {
		isBlocked := member.slowness.isSlow && (member.slowness.isUnusable || member.heartbeat.DiskServiceTime >= blockedServiceTime)
		isReachable := !member.isUnreachable && !member.heartbeat.IsUnreachable
		if isUp[slot] = member.isWorking() && !isBlocked && isReachable; isUp[slot] && !member.heartbeat.Full {
			acceptingCount++
		}
	}
	slowest := -1
	for slot, member := range members {
		// The member that is excluded already stays so, unless another is far slower.
		if member.slowness.isSlow && (slowest < 0 || member.getExclusionWeight() > members[slowest].getExclusionWeight()) {
			slowest = slot
		}
	}
	if slowest >= 0 && acceptingCount == len(members) {
		isUp[slowest] = false
	}
	return isUp
}

func (r *member) getExclusionWeight() time.Duration {
	delay := max(r.heartbeat.DiskServiceTime, r.heartbeat.SchedulingDelay, minSlowDelay)
	if !r.isUp {
		return slowFactor * delay
	}
	return delay
}
