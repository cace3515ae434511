package quorum

import "slices"

// ReplicaVerdict is the result of comparing the digests of the members' states at one log index.
type ReplicaVerdict int

// The verdicts.
const (
	// ReplicaUndecided means that too few voters have reported a digest.
	ReplicaUndecided ReplicaVerdict = iota
	// ReplicaMatches means that the member has the state of a quorum or, without one, of the leader.
	ReplicaMatches
	// ReplicaMustBeRebuilt means that the member must discard its state.
	ReplicaMustBeRebuilt
	// ReplicaMustWait means that the member must not answer, and that the quorum needs it until another is rebuilt.
	ReplicaMustWait
)

// CompareReplicas judges the digest of self. The digest of a quorum is right. If all voters have reported and none has
// a quorum, the leader's is, and the voters that differ are rebuilt one at a time. voters must be sorted.
func CompareReplicas[Digest comparable](self, leader MemberID, voters []MemberID, digests map[MemberID]Digest) ReplicaVerdict {
	counts, reportCount := map[Digest]int{}, 0
	for _, voter := range voters {
		digest, isReported := digests[voter]
		if !isReported {
			continue
		}
		reportCount++
		if counts[digest]++; counts[digest] < GetSize(len(voters)) {
			continue
		}
		if digest == digests[self] {
			return ReplicaMatches
		}
		return ReplicaMustBeRebuilt
	}
	switch {
	case reportCount < len(voters) || !slices.Contains(voters, leader):
		return ReplicaUndecided
	case digests[self] == digests[leader]:
		return ReplicaMatches
	case self == voters[slices.IndexFunc(voters, func(voter MemberID) bool { return digests[voter] != digests[leader] })]:
		return ReplicaMustBeRebuilt
	default:
		return ReplicaMustWait
	}
}
