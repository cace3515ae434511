package consensus

import (
	"time"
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

// handOverIfSlowLocked makes a slow leader transfer the leadership.
func (n *node) handOverIfSlowLocked() {
	pause := n.handovers.pause
	if len(n.log.Applied.Membership.Learners) > 0 {
		pause = 2 * maxHandoverPause // A handover restarts the learners' snapshots, which may be what slows the leader.
	}
	isDue := time.Since(n.handovers.lastTime) > pause || n.getDiskDelay() > n.getElectionTimeout()
	if !n.isLeader || n.peers.slowSince[n.identity.Member].IsZero() || !isDue || n.raw.BasicStatus().LeadTransferee != 0 {
		return
	}
	successor := n.peers.selectSuccessor(n.listProgressLocked(), n.log.Applied.Membership.Voters)
	if successor == 0 {
		return
	}
	n.logger.Warn("the catalog leader is slow and hands over", "successor", successor, "disk_delay", n.getDiskDelay())
	n.raw.TransferLeader(uint64(successor))
	n.wakeReadyLoop.notify()
}
