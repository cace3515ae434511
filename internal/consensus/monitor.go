package consensus

import (
	"time"

	"github.com/tinmoor/coset/internal/consensus/gate"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/topology"
)

// runMonitor passes the gate and then does the periodic work of a member.
func (n *node) runMonitor() error {
	ticker := time.NewTicker(n.getElectionTimeout() / 2)
	defer ticker.Stop()
	for {
		var isProbing, isLeader, hasState, hasInviters bool
		var timeSinceLeaderContact time.Duration
		err := n.withLock(func() error {
			if isLeader = n.isLeader; isLeader {
				n.leaderContactTime = time.Now()
			}
			isProbing, hasState = n.gate.GetPhase() == gate.Probing, n.hasStateLocked()
			hasInviters, timeSinceLeaderContact = len(n.inviters) > 0, time.Since(n.leaderContactTime)
			return nil
		})
		switch {
		case err != nil:
		case isProbing:
			err = n.passGate()
		case isLeader:
			n.repairMembership()
		case !hasState:
			if timeSinceLeaderContact > 4*n.getElectionTimeout() && !n.isListedByOthers() && timeSinceLeaderContact > unusedMemberFactor*n.getElectionTimeout() {
				err = errRemoved
			}
		case hasInviters || timeSinceLeaderContact > 4*n.getElectionTimeout():
			err = n.probeWithoutLeader()
		}
		if err != nil {
			return err
		}
		select {
		case <-n.ctx.Done():
			return nil
		case <-ticker.C:
		case <-n.wakeMonitor:
		}
	}
}

// probeWithoutLeader finds out whether this member has been removed or has missed a membership change. Behind the
// gate it also renews the minimum position.
func (n *node) probeWithoutLeader() error {
	answers := gateAnswers{}
	if err := n.probeMembers(answers, false); err != nil {
		return err
	}
	return n.withLock(func() error { n.observeAnswersLocked(answers); return nil })
}

// isListedByOthers reports whether a member that has no state yet is in the membership of another. It also learns newer
// memberships, because the next leader may have joined after this member's invitation.
func (n *node) isListedByOthers() (isListed bool) {
	n.probeServers(quorum.ListServers(n.getKnownMembership().Voters), new(probeRequest), func(server topology.ServerID, answer *gate.MemberState) bool {
		if n.isValidAnswer(server, answer) && answer.Membership.HasMember(n.identity.Member) {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			n.learnMembershipLocked(answer.Membership)
			isListed = true
		}
		return true
	})
	return isListed
}
