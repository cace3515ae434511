package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/timing"
	"github.com/tinmoor/coset/internal/topology"
)

// peerState is this member's view of another voter.
type peerState struct {
	report     peerReport
	isInFlight bool
	// answerTime starts at the first poll.
	answerTime time.Time
	// delay is the round trip of the last poll plus the disk delay that it reported.
	delay    time.Duration
	slowness timing.SlownessDetector
}

// peerTable holds the other voters' reports, and judges from them which voters are slow.
type peerTable struct {
	states map[quorum.MemberID]*peerState
	// slowSince holds the voters that most others judge slow.
	slowSince map[quorum.MemberID]time.Time
}

func newPeerTable() peerTable {
	return peerTable{states: map[quorum.MemberID]*peerState{}, slowSince: map[quorum.MemberID]time.Time{}}
}

// recordReport takes the answer of peer to a poll.
func (t *peerTable) recordReport(peer *peerState, report *peerReport, roundTrip time.Duration, voters []quorum.MemberID) {
	peer.report, peer.answerTime, peer.delay = *report, time.Now(), roundTrip+report.DiskDelay
	peer.slowness.AddSample(peer.delay, t.listDelays())
	t.updateSlowVoters(voters)
}

func (t *peerTable) listDelays() (delays []time.Duration) {
	for _, peer := range t.states {
		if peer.report.Member != 0 {
			delays = append(delays, peer.delay)
		}
	}
	return delays
}

// listSlowPeers returns this member's own judgment.
func (t *peerTable) listSlowPeers() (slow []quorum.MemberID) {
	for member, peer := range t.states {
		if peer.slowness.IsSlow {
			slow = append(slow, member)
		}
	}
	return slow
}

// updateSlowVoters marks the voters that most of the others judge slow. A voter cannot judge itself: while its
// process or its link stalls, it sees nothing, or sees all the others as late.
func (t *peerTable) updateSlowVoters(voters []quorum.MemberID) {
	slowReportCounts, reporterCount := map[quorum.MemberID]int{}, 0
	for _, member := range t.listSlowPeers() {
		slowReportCounts[member]++
	}
	for _, peer := range t.states {
		if peer.report.Member != 0 {
			reporterCount++
		}
		for _, voter := range voters {
			if slices.Contains(peer.report.SlowPeers, voter) {
				slowReportCounts[voter]++
			}
		}
	}
	for _, voter := range voters {
		if slowReportCounts[voter] < max(2, quorum.GetSize(reporterCount)) {
			delete(t.slowSince, voter)
		} else if t.slowSince[voter].IsZero() {
			t.slowSince[voter] = time.Now()
		}
	}
}

// isSlowToAnswer reports whether voter is slow for another reason than its disk, which delays no heartbeat.
func (t *peerTable) isSlowToAnswer(voter quorum.MemberID) bool {
	peer := t.states[voter]
	return !t.slowSince[voter].IsZero() && (peer == nil || peer.report.Member == 0 || timing.IsExcessiveDelay(peer.delay-peer.report.DiskDelay, t.listDelays()))
}

// isOnlyDistant reports whether the round trip to the nearest voter of its zone explains a slow voter's delay.
// Such a voter makes a poor leader, but nothing is wrong with it.
func (t *peerTable) isOnlyDistant(voter, self quorum.MemberID, config *topology.Config) bool {
	peer := t.states[voter]
	isInZone := func(member quorum.MemberID) bool {
		group, other := config.FindGroup(voter.GetServer().Group), config.FindGroup(member.GetServer().Group)
		return group != nil && other != nil && group.Zone == other.Zone
	}
	if peer == nil || peer.report.Member == 0 || isInZone(self) {
		return false
	}
	distance := peer.delay
	for member, other := range t.states {
		if other.report.Member != 0 && isInZone(member) {
			distance = min(distance, other.delay-other.report.DiskDelay)
		}
	}
	return !timing.IsExcessiveDelay(peer.delay-distance, t.listDelays())
}

// selectSuccessor returns the fastest of the most up-to-date voters that serve and are not slow, or 0.
func (t *peerTable) selectSuccessor(members []Progress, voters []quorum.MemberID) quorum.MemberID {
	candidates := slices.DeleteFunc(members, func(progress Progress) bool {
		peer := t.states[progress.Member]
		return peer == nil || !peer.report.IsGateOpen || !progress.IsResponsive || !t.slowSince[progress.Member].IsZero() ||
			!slices.Contains(voters, progress.Member)
	})
	if len(candidates) == 0 {
		return 0
	}
	return slices.MinFunc(candidates, func(a, b Progress) int {
		return cmp.Or(cmp.Compare(b.MatchIndex, a.MatchIndex), cmp.Compare(t.states[a.Member].delay, t.states[b.Member].delay))
	}).Member
}
