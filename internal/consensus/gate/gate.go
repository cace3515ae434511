// Package gate decides when a restarted voter, whose disk may have been rolled back, can vote and serve again.
// It does no I/O and reads no clock. docs/consensus.md and ../README.md have the argument for its safety.
package gate

import (
	"slices"

	"github.com/tinmoor/coset/internal/consensus/quorum"
)

// Phase is the progress of a restart.
type Phase int

// The phases, in order.
const (
	// Probing ignores Raft until the answers of other voters include every commit.
	Probing Phase = iota
	// CatchingUp accepts entries and votes only for candidates at or past the minimum position. It neither
	// campaigns nor serves.
	CatchingUp
	// Open is normal operation. It begins when the member's own log reaches the minimum position.
	Open
)

// Answer is the state that a member reported after the restart.
type Answer struct {
	Member           quorum.MemberID
	IsOpen, IsLeader bool
	Term             uint64
	Last, Applied    quorum.LogPosition
	// IsEmpty means that the member's server runs and holds no state.
	IsEmpty bool `cbor:"-"`
}

// Gate is the restart gate of one member. The zero value is in the phase Probing.
type Gate struct {
	phase   Phase
	minimum quorum.LogPosition
	// committed is the highest position that a member has reported as applied. minimum never falls below it.
	committed quorum.LogPosition
	// abstentionTerm is the highest term in which the member may have voted before the restart.
	abstentionTerm uint64
	// fenceTerm, unless zero, is above every term in which the member acknowledged entries before the restart.
	fenceTerm uint64
	hasOpened bool
}

// GetPhase returns the current phase.
func (g *Gate) GetPhase() Phase { return g.phase }

// HasOpened reports whether the gate has been open since the restart, even if RequirePosition has closed it again.
func (g *Gate) HasOpened() bool { return g.hasOpened }

// GetTerm returns the term that the member must adopt before it handles a Raft message.
func (g *Gate) GetTerm() uint64 { return g.abstentionTerm }

// GetFenceTerm returns the term that the other voters must adopt durably before they answer, or zero.
func (g *Gate) GetFenceTerm() uint64 { return g.fenceTerm }

// ObserveApplied records the applied position of another member.
func (g *Gate) ObserveApplied(position quorum.LogPosition) {
	g.committed = quorum.SelectLater(g.committed, position)
}

// ObserveAnswers sets the minimum position from answers, which include the member's own, and reports whether they
// suffice. A later call replaces the position, because it may be an uncommitted entry of a voter that has died since.
func (g *Gate) ObserveAnswers(membership quorum.Membership, answers []Answer) bool {
	if g.phase == Open || !IncludesEveryCommit(membership, answers) {
		return false
	}
	term, last := findNewest(membership, answers)
	if !HasLeader(membership, answers) && !g.fenceLeader(membership, answers, term) {
		return false
	}
	if g.phase == Probing {
		g.phase, g.abstentionTerm = CatchingUp, term
	}
	g.minimum = quorum.SelectLater(last, g.committed)
	return true
}

// fenceLeader reports whether enough voters have left term. Until then its leader, which has not answered, may count an
// acknowledgement from before the restart, and so commit an entry that none of answers holds.
func (g *Gate) fenceLeader(membership quorum.Membership, answers []Answer, term uint64) bool {
	if g.fenceTerm == 0 {
		g.fenceTerm = term + 1
	}
	isUnfenced := func(answer Answer) bool { return answer.Term < g.fenceTerm && !answer.IsEmpty }
	return IncludesEveryCommit(membership, slices.DeleteFunc(slices.Clone(answers), isUnfenced))
}

// RequirePosition starts the phase CatchingUp without answers, for a member that is new or whose operator has decided.
func (g *Gate) RequirePosition(position quorum.LogPosition) {
	g.phase, g.minimum, g.committed = CatchingUp, position, position
}

// ObserveLog records the end of the member's durable log, and reports whether that opens the gate.
func (g *Gate) ObserveLog(last quorum.LogPosition) bool {
	if g.phase != CatchingUp || last.IsBefore(g.minimum) {
		return false
	}
	g.phase, g.hasOpened = Open, true
	return true
}

// AdmitsCandidate reports whether the member may consider a candidate for term whose log ends at last.
func (g *Gate) AdmitsCandidate(term uint64, last quorum.LogPosition) bool {
	return term > g.abstentionTerm && (g.phase == Open || g.phase == CatchingUp && !last.IsBefore(g.minimum))
}
