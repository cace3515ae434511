package repair

import (
	"cmp"
	"slices"
	"sync"

	"github.com/tinmoor/coset/internal/coding/segment"
)

const (
	// maxCoveredShareCount limits the shares that are verified in part. It exceeds what all of a group's scrubs hold at once.
	maxCoveredShareCount = 1 << 16
	// maxCoveredRangeCount limits the disjoint ranges of one share.
	maxCoveredRangeCount = 256
)

// coverage remembers the ranges of this server's unverified shares that have passed a check, because a large share spans
// many jobs. Forgetting one only makes a later scrub repeat the work.
type coverage struct {
	mutex  sync.Mutex
	shares map[segment.ID]coveredShare
}

type coveredShare struct {
	// generation is that of the stored share to which ranges belong.
	generation uint64
	// ranges are disjoint, not adjacent, and in ascending order.
	ranges []byteRange
}

type byteRange struct{ start, end int64 }

// addItem records the range of item, and reports whether the share of that generation is now covered from verifiedLength to item.ShareLength.
func (c *coverage) addItem(item *Item, generation uint64, verifiedLength int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	share := c.shares[item.ID]
	if share.generation != generation || len(share.ranges) >= maxCoveredRangeCount {
		share = coveredShare{generation: generation}
	}
	share.ranges = mergeRanges(append(share.ranges, byteRange{0, verifiedLength}, byteRange{item.Offset, item.Offset + item.Length}))
	if share.ranges[0].end >= item.ShareLength {
		delete(c.shares, item.ID)
		return true
	}
	if c.shares == nil || len(c.shares) >= maxCoveredShareCount {
		c.shares = map[segment.ID]coveredShare{}
	}
	c.shares[item.ID] = share
	return false
}

func mergeRanges(ranges []byteRange) []byteRange {
	slices.SortFunc(ranges, func(a, b byteRange) int { return cmp.Compare(a.start, b.start) })
	merged := ranges[:1]
	for _, next := range ranges[1:] {
		if last := &merged[len(merged)-1]; next.start <= last.end {
			last.end = max(last.end, next.end)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}
