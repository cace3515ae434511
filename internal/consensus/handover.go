package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/consensus/quorum"
)

// The pause between two handovers doubles from minHandoverPause to maxHandoverPause, and starts again after twice that
// time without one. A load that slows whichever voter leads then causes few elections.
const (
	minHandoverPause = 2 * time.Second
	maxHandoverPause = 5 * time.Minute
)

// campaignTransfer is the context with which Raft marks the vote requests of a handover.
const campaignTransfer = "CampaignTransfer"

// handoverHistory spaces the handovers that this member has seen.
type handoverHistory struct {
	lastTime time.Time
	pause    time.Duration
}

func (h *handoverHistory) recordHandover() {
	if time.Since(h.lastTime) > 2*maxHandoverPause {
		h.pause = 0
	}
	h.lastTime, h.pause = time.Now(), min(max(2*h.pause, minHandoverPause), maxHandoverPause)
}

// listSlowPeersLocked returns this member's own judgment.
func (n *node) listSlowPeersLocked() (slow []quorum.MemberID) {
	for member, peer := range n.peers {
		if peer.slowness.isSlow {
			slow = append(slow, member)
		}
	}
	return slow
}

// updateSlowVotersLocked marks the voters that most of the others judge slow. A voter cannot judge itself: while its
// process or its link stalls, it sees nothing, or sees all the others as late.
func (n *node) updateSlowVotersLocked() {
	slowReportCounts, reporterCount := map[quorum.MemberID]int{}, 0
	for _, member := range n.listSlowPeersLocked() {
		slowReportCounts[member]++
	}
	for _, peer := range n.peers {
		if peer.report.Member != 0 {
			reporterCount++
		}
		for _, voter := range n.knownMembership.Voters {
			if slices.Contains(peer.report.SlowPeers, voter) {
				slowReportCounts[voter]++
			}
		}
	}
	for _, voter := range n.knownMembership.Voters {
		if slowReportCounts[voter] < max(2, quorum.GetSize(reporterCount)) {
			delete(n.slowSince, voter)
		} else if n.slowSince[voter].IsZero() {
			n.slowSince[voter] = time.Now()
		}
	}
}

// isOnlyDistantLocked reports whether the round trip to the nearest voter of its zone explains a slow voter's delay.
// Such a voter makes a poor leader, but nothing is wrong with it.
func (n *node) isOnlyDistantLocked(voter quorum.MemberID) bool {
	config, peer := n.options.Lineage.GetState().Config, n.peers[voter]
	isInZone := func(member quorum.MemberID) bool {
		group, other := config.FindGroup(voter.GetServer().Group), config.FindGroup(member.GetServer().Group)
		return group != nil && other != nil && group.Zone == other.Zone
	}
	if peer == nil || peer.report.Member == 0 || isInZone(n.identity.Member) {
		return false
	}
	distance := peer.delay
	for member, other := range n.peers {
		if other.report.Member != 0 && isInZone(member) {
			distance = min(distance, other.delay-other.report.DiskDelay)
		}
	}
	return !isExcessiveDelay(peer.delay-distance, n.listPeerDelaysLocked())
}

// handOverIfSlowLocked makes a slow leader transfer the leadership to the fastest of the most up-to-date voters.
func (n *node) handOverIfSlowLocked() {
	pause := n.handovers.pause
	if len(n.log.Applied.Membership.Learners) > 0 {
		pause = 2 * maxHandoverPause // A handover restarts the learners' snapshots, which may be what slows the leader.
	}
	isDue := time.Since(n.handovers.lastTime) > pause || n.getDiskDelay() > n.getElectionTimeout()
	if !n.isLeader || n.slowSince[n.identity.Member].IsZero() || !isDue || n.raw.BasicStatus().LeadTransferee != 0 {
		return
	}
	candidates := slices.DeleteFunc(n.listProgressLocked(), func(progress Progress) bool {
		peer := n.peers[progress.Member]
		return peer == nil || !peer.report.IsGateOpen || !progress.IsResponsive || !n.slowSince[progress.Member].IsZero() ||
			!slices.Contains(n.log.Applied.Membership.Voters, progress.Member)
	})
	if len(candidates) == 0 {
		return
	}
	successor := slices.MinFunc(candidates, func(a, b Progress) int {
		return cmp.Or(cmp.Compare(b.MatchIndex, a.MatchIndex), cmp.Compare(n.peers[a.Member].delay, n.peers[b.Member].delay))
	}).Member
	n.logger.Warn("the catalog leader is slow and hands over", "successor", successor, "disk_delay", n.getDiskDelay())
	n.raw.TransferLeader(uint64(successor))
	n.wakeReadyLoop.notify()
}
