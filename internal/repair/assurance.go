package repair

import (
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
)

// VerifiedLiarCount is the number of lying holders that a check must tolerate to verify a share. It equals the losses
// beyond a group that the write rule allows for, so the other groups of a placement that satisfies that rule suffice.
const VerifiedLiarCount = topology.ExtraLossCount

// CanVerify reports whether a check verifies shares if the holders of verified shares in it have the given indexes: without
// any VerifiedLiarCount of them, the others still determine the segment.
func CanVerify(config *topology.Config, verified mrlrc.ShareSet, dimension int) bool {
	return config.CountSurvivableLosses(verified, dimension) >= VerifiedLiarCount
}

// getReplacementLiarCount returns the number of lying holders that a check must tolerate to overwrite a share. Any server can
// request that at any time, so for a verified share it is as many as a read tolerates. No promise rests on an unverified one.
func getReplacementLiarCount(config *topology.Config, isVerified bool) int {
	if isVerified {
		return max(VerifiedLiarCount, config.RandomCount/2)
	}
	return 1
}

// Catalog is the part of *catalog.Client that a Participant uses.
type Catalog interface {
	ConfirmSegmentGroups(ctx context.Context, ids []segment.ID, voterCount int) ([][]topology.GroupID, error)
}

// findAcceptedShares returns the segments whose marks this holder's check clears although it does not satisfy CanVerify. After
// a repair from too few holders, no later check can satisfy that. One among all servers of the segment's placement is then
// the strongest that can exist, once those that were away have had a scrub interval to return and contradict it.
//
// The placement comes from more voters than may lie. A coordinator could complete the indexes with groups in which it has planted
// another codeword, and those shares would then count as verified against the placement's own.
func (a *attempt) findAcceptedShares(ctx context.Context, verified []mrlrc.ShareSet) (map[segment.ID]bool, error) {
	config := a.plan.config
	var candidates []segment.ID
	for position, info := range a.storedShares {
		if !info.UnverifiedSince.IsZero() && time.Since(info.UnverifiedSince) >= config.Timing.ScrubInterval &&
			!CanVerify(config, verified[position], a.plan.Dimension) {
			candidates = append(candidates, a.items[position].ID)
		}
	}
	if len(candidates) == 0 || len(a.plan.holders) < config.CountShares() {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, projectionTimeout)
	defer cancel()
	placements, err := a.participant.options.Catalog.ConfirmSegmentGroups(ctx, candidates, VerifiedLiarCount+1)
	isIncomplete := func(group topology.GroupID) bool {
		return len(listGroupMembers(a.plan.holders, group)) < config.Shape.GroupSize
	}
	accepted := map[segment.ID]bool{}
	for position, groups := range placements {
		accepted[candidates[position]] = slices.Contains(groups, a.self.Group) && !slices.ContainsFunc(groups, isIncomplete)
	}
	return accepted, err
}
