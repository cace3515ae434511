// Package quorum holds what the clients of the catalog share with its voters: member IDs, memberships and the rule
// that accepts a leaderless read. It does not import the storage engine. docs/consensus.md has the proof.
package quorum

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tinmoor/coset/internal/topology"
)

// MemberID is a Raft node ID. Its low 24 bits name the server, so a certificate authenticates it. The other bits are
// the incarnation, which changes whenever the server joins without its earlier state.
type MemberID uint64

// IncarnationBitCount is the width of the incarnation. The top bit stays zero because Raft reserves the largest IDs.
const IncarnationBitCount = 39

// NewMemberID returns the ID of one incarnation of server. Only the low IncarnationBitCount bits of incarnation count.
func NewMemberID(server topology.ServerID, incarnation uint64) MemberID {
	incarnation = max(incarnation&(1<<IncarnationBitCount-1), 1)
	return MemberID(incarnation<<24 | uint64(server.Group)<<8 | uint64(server.Slot))
}

// GetServer returns the server that runs the member.
func (id MemberID) GetServer() topology.ServerID {
	return topology.ServerID{Group: topology.GroupID(id >> 8), Slot: uint8(id)}
}

func (id MemberID) String() string { return fmt.Sprintf("%s#%x", id.GetServer(), uint64(id>>24)) }

// ListServers returns the distinct servers of members, in order of first appearance.
func ListServers(members []MemberID) []topology.ServerID {
	servers := make([]topology.ServerID, 0, len(members))
	for _, member := range members {
		if server := member.GetServer(); !slices.Contains(servers, server) {
			servers = append(servers, server)
		}
	}
	return servers
}

// Membership is a Raft configuration. Its slices are sorted and never modified.
type Membership struct {
	// Index is the log index of the entry that made this membership.
	Index  uint64
	Voters []MemberID
	// OutgoingVoters are the previous voters during joint consensus, and empty otherwise.
	OutgoingVoters []MemberID
	Learners       []MemberID
}

// IsJoint reports whether decisions need a quorum of both Voters and OutgoingVoters.
func (m Membership) IsJoint() bool { return len(m.OutgoingVoters) > 0 }

// ListMembers returns every voter and learner once.
func (m Membership) ListMembers() []MemberID {
	members := slices.Concat(m.Voters, m.OutgoingVoters, m.Learners)
	slices.Sort(members)
	return slices.Compact(members)
}

// HasMember reports whether id is a voter or a learner.
func (m Membership) HasMember(id MemberID) bool {
	return m.HasVoter(id) || slices.Contains(m.Learners, id)
}

// HasVoter reports whether id is a voter or an outgoing voter.
func (m Membership) HasVoter(id MemberID) bool {
	return slices.Contains(m.Voters, id) || slices.Contains(m.OutgoingVoters, id)
}

// HasQuorum reports whether members include a majority of the voters and, if joint, of the outgoing voters.
func (m Membership) HasQuorum(members []MemberID) bool {
	return hasMajority(m.Voters, members) && (!m.IsJoint() || hasMajority(m.OutgoingVoters, members))
}

func hasMajority(voters, members []MemberID) bool {
	count := 0
	for _, voter := range voters {
		if slices.Contains(members, voter) {
			count++
		}
	}
	return count >= GetSize(len(voters))
}

// ForgetOtherMembers deletes the values of the members outside membership.
func ForgetOtherMembers[Value any](values map[MemberID]Value, membership Membership) {
	maps.DeleteFunc(values, func(member MemberID, _ Value) bool { return !membership.HasMember(member) })
}
