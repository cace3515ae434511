package gate

import (
	"slices"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/topology"
)

// IncludesEveryCommit reports whether one of answers holds each committed entry, even if the restarted voters of any
// one group have been rolled back. A commit is on a quorum, so the answers that remain must outnumber the other voters.
func IncludesEveryCommit(membership quorum.Membership, answers []Answer) bool {
	return holdsForEachVoterSet(membership, answers, func(count answerCount) bool {
		return count.total == count.voters || count.total-count.maxClosedInGroup > count.voters-quorum.GetSize(count.voters) ||
			count.showsGroupLoss()
	})
}

// IsConclusive reports whether further answers would add nothing: every voter has answered, or the answers with open
// gates include every commit, however many other disks have been rolled back.
func IsConclusive(membership quorum.Membership, answers []Answer) bool {
	return holdsForEachVoterSet(membership, answers, func(count answerCount) bool {
		return count.total == count.voters || count.open > count.voters-quorum.GetSize(count.voters)
	})
}

// HasOpenQuorum reports whether the voters with open gates are a quorum, so that the catalog runs without a restarted one.
func HasOpenQuorum(membership quorum.Membership, answers []Answer) bool {
	return holdsForEachVoterSet(membership, answers, func(count answerCount) bool {
		return count.voters == 0 || count.open >= quorum.GetSize(count.voters)
	})
}

// HasLeader reports whether the leader of the highest term has answered.
func HasLeader(membership quorum.Membership, answers []Answer) bool {
	term, _ := findNewest(membership, answers)
	return slices.ContainsFunc(answers, func(answer Answer) bool {
		return answer.IsLeader && answer.Term == term && membership.HasVoter(answer.Member)
	})
}

// answerCount counts the answers of one set of voters.
type answerCount struct {
	voters, total, open, maxClosedInGroup int
	// empty answers are not part of total.
	empty, maxEmptyInGroup int
}

// showsGroupLoss reports whether a quorum has answered, and the other voters are exactly the empty disks of one group plus
// 2 servers. No further answer can come, and that group is the one whose disks the catalog may lose.
func (c answerCount) showsGroupLoss() bool {
	return c.total+c.empty == c.voters && c.total >= quorum.GetSize(c.voters) &&
		c.empty > topology.ExtraLossCount && c.empty-c.maxEmptyInGroup <= topology.ExtraLossCount
}

func holdsForEachVoterSet(membership quorum.Membership, answers []Answer, condition func(answerCount) bool) bool {
	return condition(countAnswers(membership.Voters, answers)) && condition(countAnswers(membership.OutgoingVoters, answers))
}

func countAnswers(voters []quorum.MemberID, answers []Answer) answerCount {
	count := answerCount{voters: len(voters)}
	closedCounts, emptyCounts := map[topology.GroupID]int{}, map[topology.GroupID]int{}
	for _, voter := range voters {
		index := slices.IndexFunc(answers, func(answer Answer) bool { return answer.Member == voter })
		if index < 0 {
			continue
		}
		switch group := voter.GetServer().Group; {
		case answers[index].IsEmpty:
			count.empty++
			emptyCounts[group]++
			count.maxEmptyInGroup = max(count.maxEmptyInGroup, emptyCounts[group])
		case answers[index].IsOpen:
			count.total++
			count.open++
		default:
			count.total++
			closedCounts[group]++
			count.maxClosedInGroup = max(count.maxClosedInGroup, closedCounts[group])
		}
	}
	return count
}

// findNewest returns the highest term and the highest log position of the voters that answered. Learners do not count,
// because a log that only a learner holds can win no election.
func findNewest(membership quorum.Membership, answers []Answer) (term uint64, last quorum.LogPosition) {
	for _, answer := range answers {
		if membership.HasVoter(answer.Member) {
			term, last = max(term, answer.Term), quorum.SelectLater(last, answer.Last)
		}
	}
	return term, last
}

// MemberState describes a server's Raft state. It is the zero value if the server has none.
type MemberState struct {
	Answer
	ClusterID    uint64
	IsRolledBack bool
	// IsRestartRecorded is false if the server does not know the member whose restart the probe announces.
	IsRestartRecorded bool
	// Membership is the applied membership.
	Membership quorum.Membership
}
