package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
)

// The pause between two handovers doubles from minHandoverPause to maxHandoverPause, and starts again after twice that
// time without one. A load that slows whichever voter leads then causes few elections.
const (
	minHandoverPause = 2 * time.Second
	maxHandoverPause = 5 * time.Minute
)

// slowDurationPerConnection is how long a leader must be slow without a break, for each of its connections, before it hands over.
// Its successor needs a handshake with every server and writer, so in a large cluster a handover costs more than a short overload.
const slowDurationPerConnection = 10 * time.Millisecond

// handoverHistory spaces the handovers that this member has seen, or has learned of from another voter.
type handoverHistory struct {
	lastTime time.Time
	pause    time.Duration
}

func (h *handoverHistory) recordHandover() {
	// A voter may learn of a handover from a report before it gets the vote request.
	if age := time.Since(h.lastTime); age < minHandoverPause/2 {
		return
	} else if age > 2*maxHandoverPause {
		h.pause = 0
	}
	h.lastTime, h.pause = time.Now(), min(max(2*h.pause, minHandoverPause), maxHandoverPause)
}

// handoverReport passes a handoverHistory on. Otherwise each voter that joins or restarts would begin without a pause.
type handoverReport struct{ Age, Pause time.Duration }

func (h *handoverHistory) getReport() handoverReport {
	return handoverReport{time.Since(h.lastTime), h.pause}
}

// mergeReport adopts a longer pause, unless that has been reset since. A report of the same pause changes nothing, so the delays
// of polls do not add up.
func (h *handoverHistory) mergeReport(report handoverReport) {
	if report.Pause > h.pause && report.Pause <= maxHandoverPause && report.Age >= 0 && report.Age < 2*maxHandoverPause {
		h.lastTime, h.pause = time.Now().Add(-report.Age), report.Pause
	}
}

// handOverIfSlowLocked makes a slow leader transfer the leadership.
func (n *node) handOverIfSlowLocked() {
	pause := n.handovers.pause
	if len(n.log.Applied.Membership.Learners) > 0 {
		pause = 2 * maxHandoverPause // The learners' snapshots may be what slows the leader, and would slow its successor too.
	}
	slowSince := n.peers.slowSince[n.identity.Member]
	minSlowDuration := min(time.Duration(n.options.Server.GetStats().ConnectionCount)*slowDurationPerConnection, maxHandoverPause)
	isDue := time.Since(n.handovers.lastTime) > pause && time.Since(slowSince) >= minSlowDuration || n.getDiskDelay() > n.getElectionTimeout()
	// n.isLeader lags behind Raft, which as a follower would pass the transfer on to the new leader.
	status := n.raw.BasicStatus()
	if status.RaftState != raft.StateLeader || slowSince.IsZero() || !isDue || status.LeadTransferee != 0 {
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
