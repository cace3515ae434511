package repair

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"
)

// projectionTimeout is the time for which a verifier waits for the holders' projections.
const projectionTimeout = 20 * time.Second

// A holder's message in a check is its masked projections and then one bit for each item, set if its share is unverified.

func getProjectionMessageBytes(itemCount int) int { return projectionBytes + (itemCount+7)/8 }

func isMarkedUnverified(message []byte, itemPosition int) bool {
	return message[projectionBytes+itemPosition/8]&(1<<(itemPosition%8)) != 0
}

// fixMasks waits for this member's masks, and meanwhile prepares the rest of its check. The member's nonce may be
// disclosed only afterwards: a dealer that knew the challenge could choose a mask that cancels an error.
func (a *attempt) fixMasks(ctx context.Context) (err error) {
	if a.isVerifier {
		if a.holderGroups, err = a.fetchHolderGroups(ctx); err != nil {
			return err
		}
	}
	for _, verifier := range rotateRandomly(a.plan.verifiers) {
		if !a.isHolder || verifier == a.self {
			continue
		}
		if err := a.pacer.openConnection(ctx, verifier); err != nil {
			return cmp.Or[error](context.Cause(ctx), &participantError{verifier, err})
		}
	}
	for part, kind := range []Kind{KindKeyMask, KindDataMask} {
		sum, err := a.inboxes[kind].wait(ctx)
		if err != nil {
			return err
		}
		if len(sum) > 0 {
			copy(a.masks[part*maskBytes:], sum[0])
		}
	}
	return nil
}

// runCheck sends this member's masked projections to the verifiers. A verifier then acts on the holders' projections.
func (a *attempt) runCheck(ctx context.Context, nonces []Nonce) (*Outcome, error) {
	challenge, err := openChallenge(a.run, a.plan.members, nonces)
	if err != nil {
		return nil, err
	}
	message := make([]byte, getProjectionMessageBytes(len(a.items)))
	copy(message, a.masks[:])
	challenge.addProjections(message[:maskBytes], a.ranges.Bytes[:a.plan.KeyBytes])
	challenge.addProjections(message[maskBytes:projectionBytes], a.ranges.Bytes[a.plan.KeyBytes:])
	if a.isHolder {
		for position, info := range a.storedShares {
			if !info.UnverifiedSince.IsZero() {
				message[projectionBytes+position/8] |= 1 << (position % 8)
			}
		}
		a.sendProjections(message)
	}
	outcome := &Outcome{Projections: message}
	if !a.isVerifier {
		return outcome, nil
	}
	return outcome, a.verifyProjections(ctx, outcome)
}

// sendProjections asks for no acknowledgement, so that no verifier can delay another. One that misses the message names this holder.
func (a *attempt) sendProjections(message []byte) {
	delivery := DeliverEndpoint.NewMessage(&Delivery{Job: a.id, Run: a.runID, Kind: KindProjection}, message)
	for _, verifier := range a.plan.verifiers {
		if verifier == a.self {
			_ = a.inboxes[KindProjection].deliver(mailboxKey{sender: a.self}, cloneToBuffer(message))
		} else {
			_ = a.participant.options.Client.Send(verifier, delivery)
		}
	}
}

// verifyProjections stores or verifies this server's ranges if its projections and those of all holders form a word of C(k).
// Those of the other targets do not count, so a lying target cannot fail an honest one.
func (a *attempt) verifyProjections(ctx context.Context, outcome *Outcome) error {
	waitContext, cancel := context.WithTimeoutCause(ctx, projectionTimeout, errMessageTimeout)
	defer cancel()
	messages, err := a.inboxes[KindProjection].wait(waitContext)
	if err != nil {
		return err
	}
	indexes := append(slices.Clone(a.plan.memberIndexes[:len(messages)]), a.shareIndex)
	if !a.plan.isCodeword(indexes, append(slices.Clone(messages), outcome.Projections)) {
		outcome.Failure, outcome.HasMismatch = "the projections of the holders and of this server are not a codeword", true
		outcome.Projections = slices.Concat(outcome.Projections, slices.Concat(messages...))
		return nil
	}
	if holderSets := a.listVerifiedHolders(messages); a.isTarget {
		outcome.setStoreFailure(a.storeCheckedRanges(ctx, holderSets))
	} else {
		outcome.setStoreFailure(a.markCheckedRanges(holderSets))
	}
	return nil
}

// isCodeword reports whether the projections in messages, which start with those of Plan.Helpers, are words of C(k) at indexes.
func (p *validPlan) isCodeword(indexes []int, messages [][]byte) bool {
	words := make([][]byte, p.code.GetShape().GetShareCount())
	for position, index := range indexes[:len(p.Helpers)] {
		words[index] = messages[position][:projectionBytes]
	}
	var inputs [][]byte
	for index := range p.helperIndexes.All() {
		inputs = append(inputs, words[index])
	}
	outputs := splitBytes(make([]byte, p.extension.GetRowCount()*projectionBytes), p.extension.GetRowCount(), projectionBytes)
	p.extension.Apply(outputs, inputs)
	for row, index := range p.extensionIndexes.ListIndexes() {
		words[index] = outputs[row]
	}
	for position, index := range indexes {
		if !bytes.Equal(words[index], messages[position][:projectionBytes]) {
			return false
		}
	}
	return true
}
