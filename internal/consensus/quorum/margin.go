package quorum

import "github.com/tinmoor/coset/internal/topology"

// CountSurvivableLosses returns how many more voters can be lost with a quorum kept. It is negative if the voters
// for which isLive holds are no quorum.
func CountSurvivableLosses(voters []topology.ServerID, isLive func(topology.ServerID) bool) int {
	liveCount, _ := countByGroup(voters, isLive)
	return liveCount - GetSize(len(voters))
}

// CountMarginAfterGroupLoss is CountSurvivableLosses after the worst loss of a group and topology.ExtraLossCount more
// servers. At -1, half of an even number of voters is left, which still includes a holder of every commit.
func CountMarginAfterGroupLoss(voters []topology.ServerID, isLive func(topology.ServerID) bool) int {
	liveCount, maxGroupCount := countByGroup(voters, isLive)
	return liveCount - maxGroupCount - topology.ExtraLossCount - GetSize(len(voters))
}

// SurvivesGroupLoss reports whether the live voters keep a quorum after that loss.
func SurvivesGroupLoss(voters []topology.ServerID, isLive func(topology.ServerID) bool) bool {
	return CountMarginAfterGroupLoss(voters, isLive) >= 0
}

// SurvivesGroupLoss reports whether the live voters, and if joint the live outgoing voters, keep a quorum after that loss.
func (m Membership) SurvivesGroupLoss(isLive func(topology.ServerID) bool) bool {
	return SurvivesGroupLoss(ListServers(m.Voters), isLive) && (!m.IsJoint() || SurvivesGroupLoss(ListServers(m.OutgoingVoters), isLive))
}

// IsSafeVoterChange reports whether the voters in after survive the loss of a group plus 2 servers, or have at least the
// margin of those in before. Dead voters count in both: their disks may return, whereas a removed voter deletes its state.
func IsSafeVoterChange(before, after []topology.ServerID) bool {
	return CountMarginAfterGroupLoss(after, AssumeLive) >= min(0, CountMarginAfterGroupLoss(before, AssumeLive))
}

// HasQuorumInOneGroup reports whether the voters of one group can commit by themselves.
func HasQuorumInOneGroup(voters []topology.ServerID) bool {
	_, maxGroupCount := countByGroup(voters, AssumeLive)
	return maxGroupCount >= GetSize(len(voters))
}

// CanLoseCommit reports whether one group plus 2 servers can be all the holders of a commit.
func CanLoseCommit(voters []topology.ServerID) bool {
	_, maxGroupCount := countByGroup(voters, AssumeLive)
	return maxGroupCount+topology.ExtraLossCount >= GetSize(len(voters))
}

// AssumeLive is the isLive argument that counts every voter.
func AssumeLive(topology.ServerID) bool { return true }

// GetSize returns the size of a quorum of voterCount voters.
func GetSize(voterCount int) int { return voterCount/2 + 1 }

// countByGroup returns the number of selected servers, and the largest number of them in one group.
func countByGroup(servers []topology.ServerID, isSelected func(topology.ServerID) bool) (totalCount, maxGroupCount int) {
	counts := map[topology.GroupID]int{}
	for _, server := range servers {
		if isSelected(server) {
			totalCount++
			counts[server.Group]++
			maxGroupCount = max(maxGroupCount, counts[server.Group])
		}
	}
	return totalCount, maxGroupCount
}
