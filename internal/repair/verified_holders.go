package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store"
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

// verifiedHolders holds, for one item of a passed check, the indexes of the holders that call their shares verified. Unverified
// shares must not count: the errors of one zone can be chosen to form a codeword with three more zones.
type verifiedHolders struct {
	// placed has the holders in the segment's placement or its successor, and claimed has all.
	placed, claimed mrlrc.ShareSet
}

// listVerifiedHolders returns the verifiedHolders of each item. messages holds the holders' messages of KindProjection.
func (a *attempt) listVerifiedHolders(messages [][]byte) []verifiedHolders {
	holderSets := make([]verifiedHolders, len(a.items))
	for holderPosition, message := range messages {
		group, index := a.plan.holders[holderPosition].Group, a.plan.memberIndexes[holderPosition]
		for position := range holderSets {
			if isMarkedUnverified(message, position) {
				continue
			}
			if holderSets[position].claimed.Add(index); slices.Contains(a.holderGroups[position], group) {
				holderSets[position].placed.Add(index)
			}
		}
	}
	return holderSets
}

// selectRepairMode returns how a target stores its range of item. No job replaces a verified share, because any server can
// start one, and no check can tell which of two codewords a client wrote.
func (a *attempt) selectRepairMode(item *Item, holders verifiedHolders) (store.RepairMode, error) {
	config, dimension := a.plan.config, a.plan.Dimension
	info := a.getGenerations().Stat(item.ID, item.Decision)
	isReplacement, isVerified := a.plan.IsReplacement && info.Length > 0, CanVerify(config, holders.placed, dimension)
	switch {
	case !isReplacement && isVerified:
		return store.Verified, nil
	case !isReplacement:
		return store.Unverified, nil
	case info.UnverifiedSince.IsZero():
		return 0, errcode.New(errcode.Precondition, "the share of segment %s is verified; only coset admin check replaces it", item.ID)
	case isVerified:
		return store.Replacement, nil
	// The source of an unverified move keeps its shares, and may hold the only right ones. No placement names it any more,
	// so a check that relies on it must tolerate as many liars as a read does.
	case config.CountSurvivableLosses(holders.placed, dimension) >= 1,
		config.CountSurvivableLosses(holders.claimed, dimension) >= max(VerifiedLiarCount+1, config.RandomCount/2):
		return store.UnverifiedReplacement, nil
	default:
		return 0, errcode.New(errcode.Precondition, "%d verified holders are too few to replace the share of segment %s",
			holders.placed.Count(), item.ID)
	}
}

// isAcceptedByAge reports whether a passed check clears the mark of the item at position although it does not satisfy
// CanVerify. After a repair from too few holders, no later check can satisfy that. One among all servers of the segment's
// placement is then the strongest that can exist, once those that were away have had a scrub interval to contradict it.
// A renewal or a drain ends that wait if no server is away.
func (a *attempt) isAcceptedByAge(position int) bool {
	config, groups := a.plan.config, a.holderGroups[position]
	isOld := time.Since(a.storedShares[position].UnverifiedSince) >= config.Timing.ScrubInterval
	if groups == nil || !isOld && !a.participant.options.Catalog.GetCachedMap().AcceptsUnverifiedShares(config, a.self.Group) {
		return false
	}
	placement := groups[:config.Shape.ZoneCount]
	return slices.Contains(placement, a.self.Group) && !slices.ContainsFunc(placement, func(group topology.GroupID) bool {
		return len(listGroupMembers(a.plan.holders, group)) < config.Shape.GroupSize
	})
}

// storeCheckedRanges stores a target's ranges, as verified where the holders allow it.
func (a *attempt) storeCheckedRanges(ctx context.Context, holderSets []verifiedHolders) (err error) {
	modes := make([]store.RepairMode, len(a.items))
	for position := range a.items {
		if modes[position], err = a.selectRepairMode(&a.items[position], holderSets[position]); err != nil {
			return err
		}
	}
	return a.storeShares(ctx, modes)
}

// markCheckedRanges raises the verified length of each of a holder's shares whose ranges have now all passed a check, up to the length that the plan states.
func (a *attempt) markCheckedRanges(holderSets []verifiedHolders) error {
	var errs []error
	var ids []segment.ID
	var keyBlocks []*segment.KeyBlock
	for position, parts := range a.splitRanges(a.ranges.Bytes) {
		item, info := &a.items[position], &a.storedShares[position]
		if info.UnverifiedSince.IsZero() || !CanVerify(a.plan.config, holderSets[position].placed, a.plan.Dimension) && !a.isAcceptedByAge(position) {
			continue
		}
		if len(parts.key) > 0 {
			ids, keyBlocks = append(ids, item.ID), append(keyBlocks, (*segment.KeyBlock)(parts.key))
		}
		if a.participant.coverage.addItem(item, info.Generation, info.VerifiedLength) {
			errs = append(errs, a.getGenerations().RaiseVerifiedLength(item.ID, info, item.ShareLength))
		}
	}
	return errors.Join(append(errs, a.getGenerations().MarkVerified(ids, keyBlocks))...)
}
