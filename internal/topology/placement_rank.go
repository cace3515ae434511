package topology

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// HashKey returns the seed with which all writers and readers of a key rank the placements alike.
func HashKey(bucket, key string) uint64 { return xxhash.Sum64String(bucket + "/" + key) }

// RankPlacements returns the indexes of the placements without a successor, in the order of their rendezvous hashes under seed.
// So each is first for an equal share of the seeds, and a change of one placement changes the first only for its own share.
func RankPlacements(placements []Placement, seed uint64) []int {
	const goldenRatio = 0x9e3779b97f4a7c15 // It spreads consecutive IDs over all bits.
	indexes, weights := make([]int, 0, len(placements)), make([]uint64, len(placements))
	for index, placement := range placements {
		if placement.Successor == 0 {
			indexes, weights[index] = append(indexes, index), rand.NewPCG(seed, uint64(placement.ID)*goldenRatio).Uint64()
		}
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(weights[a], weights[b]) })
	return indexes
}
