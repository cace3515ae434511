package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tinmoor/coset/internal/consensus/quorum"
)

// Durations in election timeouts.
const (
	// slowReportFactor is how long a voter must be slow before Status lists it.
	slowReportFactor = 6
	// blockedDiskFactor is the time by which a member's disk must trail the leader's to count as blocked. It outlasts
	// the 7 s for which a hard disk with time-limited error recovery stalls.
	blockedDiskFactor = 16
)

// GetStatus returns this server's view of the Raft cluster.
func (h *Host) GetStatus() Status {
	if n := h.current.Load(); n != nil {
		return n.getStatus()
	}
	return Status{}
}

// GetBriefStatus is GetStatus without Progress and the lists of servers, which take a tenth of a busy leader's CPU time.
func (h *Host) GetBriefStatus() (status Status) {
	if n := h.current.Load(); n != nil {
		_ = n.withLock(func() error { status = n.getBriefStatusLocked(); return nil })
	}
	return status
}

func (n *node) getBriefStatusLocked() Status {
	return Status{
		Member: n.identity.Member, ClusterID: cmp.Or(n.log.Applied.HistoryID, n.identity.ClusterID), IsGateOpen: n.checkGateLocked() == nil,
		IsLeader: n.isLeader, Leader: n.leader, Term: n.term,
		AppliedIndex: n.log.Applied.Position.Index, Membership: n.log.Applied.Membership,
	}
}

// FollowsLossyRecovery reports whether a recovery has drawn Status.ClusterID. It is true if no member runs, because that is then unknown.
func (h *Host) FollowsLossyRecovery() bool {
	isLossy := true
	if n := h.current.Load(); n != nil {
		_ = n.withLock(func() error {
			isLossy = n.log.Applied.HistoryID != 0
			return nil
		})
	}
	return isLossy
}

func (n *node) getStatus() (status Status) {
	_ = n.withLock(func() error {
		status = n.getBriefStatusLocked()
		if n.isLeader {
			status.Progress = n.listProgressLocked()
			status.JoiningServers = n.listJoiningServersLocked()
			status.SlowLearners = n.listSlowLearnersLocked()
		}
		for voter, since := range n.peers.slowSince {
			if time.Since(since) > slowReportFactor*n.getElectionTimeout() && !n.peers.isOnlyDistant(voter, n.identity.Member, n.options.Lineage.GetState().Config) {
				status.SlowVoters = append(status.SlowVoters, voter)
			}
		}
		slices.Sort(status.SlowVoters)
		return nil
	})
	return status
}

func (n *node) listProgressLocked() (list []Progress) {
	timeout, ownDiskDelay := time.Duration(n.contacts.GetSlowdown()*float64(n.getElectionTimeout())), n.getDiskDelay()
	n.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		member := quorum.MemberID(id)
		if member == n.identity.Member {
			return
		}
		duration := min(n.contacts.GetSilence(member), time.Since(n.leaderChangeTime))
		if peer := n.peers.states[member]; peer != nil {
			// The polls tell a new leader who was dead before the election.
			duration = max(duration, min(n.contacts.GetSilence(member), time.Since(peer.answerTime)))
			// A member whose disk blocks still answers heartbeats. One whose disk is merely slow still counts.
			if diskLag := peer.report.DiskDelay - ownDiskDelay; diskLag > blockedDiskFactor*n.getElectionTimeout() {
				duration = max(duration, diskLag)
			}
		}
		isResponsive := duration <= timeout && n.options.Client.GetLoad(member.GetServer()).IsConnected
		list = append(list, Progress{Member: member, MatchIndex: progress.Match, UnresponsiveDuration: duration, IsResponsive: isResponsive})
	})
	return list
}

func (n *node) getProgressLocked(member quorum.MemberID) (progress tracker.Progress, found bool) {
	n.raw.WithProgress(func(id uint64, _ raft.ProgressType, candidate tracker.Progress) {
		if id == uint64(member) {
			progress, found = candidate, true
		}
	})
	return progress, found
}
