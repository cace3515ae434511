package repair

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
)

// ErrMismatch means that a codeword check or a fingerprint failed: a participant sent wrong symbols or holds a wrong share.
var ErrMismatch = errors.New("a participant sent wrong symbols or holds a wrong share")

// MismatchError describes an ErrMismatch. A lying dealer or verifier can make it name any honest server, so it may guide
// the next plan, and must never be the reason to delete a share.
type MismatchError struct {
	// Rejecters are the verifiers that did not accept the result. The other verifiers have acted on it.
	Rejecters []topology.ServerID
	// WrongHolders are the holders whose projections differ from the codeword of the other holders.
	WrongHolders []topology.ServerID
	// WrongHelpers are the helpers whose projections are right, but whose blinded shares explain the targets' errors.
	WrongHelpers []topology.ServerID
}

func (e *MismatchError) Error() string {
	return fmt.Sprintf("%v (rejected by %v; suspected holders %v and helpers %v)", ErrMismatch, e.Rejecters, e.WrongHolders, e.WrongHelpers)
}

// Unwrap returns ErrMismatch.
func (e *MismatchError) Unwrap() error { return ErrMismatch }

// diagnoseCheck returns nil if every verifier accepted the check and, in a scrub, the coordinator does too. outcomes holds
// the reply of each of the plan's members, whose projections have at least messageBytes bytes.
func (p *validPlan) diagnoseCheck(outcomes []*Outcome, messageBytes int) *MismatchError {
	mismatch, holderCount := &MismatchError{}, len(p.holders)
	messages := make([][]byte, len(outcomes))
	var rejectedView [][]byte
	for position, outcome := range outcomes {
		messages[position] = outcome.Projections[:messageBytes]
		if outcome.HasMismatch && slices.Contains(p.verifiers, p.members[position]) {
			mismatch.Rejecters = append(mismatch.Rejecters, p.members[position])
			if received := outcome.Projections[messageBytes:]; len(received) == holderCount*messageBytes && rand.N(len(mismatch.Rejecters)) == 0 {
				rejectedView = splitBytes(received, holderCount, messageBytes)
			}
		}
	}
	areHoldersConsistent := p.isCodeword(p.memberIndexes[:holderCount], messages[:holderCount])
	switch {
	case len(mismatch.Rejecters) == 0 && (areHoldersConsistent || len(p.Targets) > 0):
		return nil
	case !areHoldersConsistent:
		mismatch.WrongHolders = p.findWrongHolders(messages[:holderCount])
	case rejectedView != nil && !p.isCodeword(p.memberIndexes[:holderCount], rejectedView):
		// A holder sent the verifier other projections than the coordinator, or the verifier says so.
		for position, message := range rejectedView {
			if !slices.Equal(message[:projectionBytes], messages[position][:projectionBytes]) {
				mismatch.WrongHolders = append(mismatch.WrongHolders, p.holders[position])
			}
		}
	case len(p.Targets) > 0 && !p.isCodeword(p.memberIndexes, messages):
		mismatch.WrongHelpers = p.findWrongHelpers(messages)
	}
	return mismatch
}

// findWrongHolders believes the holders of verified shares, if those suffice and agree, however many others contradict them.
func (p *validPlan) findWrongHolders(messages [][]byte) []topology.ServerID {
	var verified, unverified []int
	for position, message := range messages {
		if slices.ContainsFunc(message[projectionBytes:], func(marks byte) bool { return marks != 0 }) {
			unverified = append(unverified, position)
		} else {
			verified = append(verified, position)
		}
	}
	all := slices.Concat(verified, unverified)
	if wrong := p.findDeviations(messages, verified, all); wrong != nil || len(unverified) == 0 {
		return wrong
	}
	return p.findDeviations(messages, all, all)
}

// findWrongHelpers uses that the targets hold the codeword of what the helpers sent. That word differs from the helpers'
// projections exactly at those that sent something else than their shares.
func (p *validPlan) findWrongHelpers(messages [][]byte) []topology.ServerID {
	var helpers, targets []int
	for position := range p.members {
		if position < len(p.Helpers) {
			helpers = append(helpers, position)
		} else if position >= len(p.holders) {
			targets = append(targets, position)
		}
	}
	return p.findDeviations(messages, slices.Concat(helpers, targets), helpers)
}

// findDeviations corrects the word of the members at the positions decoded, of which the first with each index counts.
// It returns the members at the positions compared that differ from the result.
func (p *validPlan) findDeviations(messages [][]byte, decoded, compared []int) (deviating []topology.ServerID) {
	// One random combination of a member's projections is wrong if any of them is.
	weights := make([]uint64, projectionBytes/gf64.SymbolSize)
	for position := range weights {
		weights[position] = rand.Uint64()
	}
	word := make([]uint64, p.config.CountShares())
	var available mrlrc.ShareSet
	for _, position := range slices.Backward(decoded) {
		word[p.memberIndexes[position]] = gf64.Dot(weights, messages[position][:projectionBytes])
		available.Add(p.memberIndexes[position])
	}
	corrected := p.code.CorrectWord(word, available)
	for _, position := range compared {
		if corrected != nil && corrected[p.memberIndexes[position]] != gf64.Dot(weights, messages[position][:projectionBytes]) {
			deviating = append(deviating, p.members[position])
		}
	}
	return deviating
}
