package quorum

import (
	"cmp"
	"slices"

	"github.com/tinmoor/coset/internal/topology"
)

// Stamp accompanies one voter's answer to a leaderless read. It states that the voter has passed the restart gate,
// that Voters is its whole non-joint membership, and that the answer reflects the log up to AppliedIndex, which covers
// every entry that changes the key or the membership and was in the voter's log when the request arrived.
type Stamp struct {
	_            struct{} `cbor:",toarray"`
	Member       MemberID
	AppliedIndex uint64
	Voters       []MemberID
}

// ReadQuorum collects the answers to one leaderless read. The zero value is ready to use.
type ReadQuorum[Value comparable] struct {
	answers []stampedValue[Value]
}

type stampedValue[Value comparable] struct {
	Stamp
	value Value
}

// Add records the answer of server, which must have been requested after the read began. Once it returns servers, two
// voters have given result, and result is linearizable even if one voter lies.
//
// Take the quorum of answers with the lowest applied indexes. Two of them include each earlier commit, so an honest
// answer is recent enough unless it ranks below the two highest of that quorum. Of two equal answers, one is honest.
//
// The caller must ask only servers that it knows as voters, and at least minVoterCount voters must make up the set.
func (q *ReadQuorum[Value]) Add(server topology.ServerID, stamp Stamp, value Value, minVoterCount int) (result Value,
	servers []topology.ServerID) {
	hasAnswered := slices.ContainsFunc(q.answers, func(answer stampedValue[Value]) bool { return answer.Member.GetServer() == server })
	if hasAnswered || stamp.Member.GetServer() != server || !slices.Contains(stamp.Voters, stamp.Member) ||
		len(stamp.Voters) < minVoterCount || len(ListServers(stamp.Voters)) != len(stamp.Voters) {
		return result, nil
	}
	q.answers = append(q.answers, stampedValue[Value]{stamp, value})
	answers := slices.DeleteFunc(slices.Clone(q.answers),
		func(answer stampedValue[Value]) bool { return !slices.Equal(answer.Voters, stamp.Voters) })
	quorumSize := GetSize(len(stamp.Voters))
	if len(answers) < quorumSize {
		return result, nil
	}
	slices.SortFunc(answers, func(a, b stampedValue[Value]) int { return cmp.Compare(b.AppliedIndex, a.AppliedIndex) })
	recent := answers[:min(len(answers), len(answers)-quorumSize+2)]
	for index, first := range recent {
		for _, second := range recent[index+1:] {
			if first.value == second.value {
				return first.value, []topology.ServerID{first.Member.GetServer(), second.Member.GetServer()}
			}
		}
	}
	return result, nil
}
