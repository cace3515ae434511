package repair

import (
	"time"

	"github.com/tinmoor/coset/internal/mrlrc"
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

// canAcceptUnverified reports whether a check that does not satisfy CanVerify clears the mark of a share all the same. After
// a repair from too few holders, no later check can satisfy it. One that covers every share index is then the strongest
// that can exist, once the servers that were away have had a scrub interval to return and contradict it.
func canAcceptUnverified(config *topology.Config, holders mrlrc.ShareSet, unverifiedSince time.Time) bool {
	return holders == config.Shape.GetAllShares() && time.Since(unverifiedSince) >= config.Timing.ScrubInterval
}
