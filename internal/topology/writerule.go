package topology

import (
	"slices"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
)

// ListDimensions returns the dimensions that a segment may have, in descending order: the full one, the one for a
// lost zone, and the one for a lost zone and 2 more servers. The defaults give 54, 40 and 39.
func (c *Config) ListDimensions() []int {
	dimensions := []int{c.Dimension}
	degraded := (c.Shape.ZoneCount-2)*(c.Shape.GroupSize-1) - ExtraLossCount
	for _, dimension := range []int{degraded, degraded - 1} {
		if dimension < c.Dimension && dimension > c.RandomCount {
			dimensions = append(dimensions, dimension)
		}
	}
	return dimensions
}

// ListWriteDimensions returns those of ListDimensions that a new segment may have.
func (c *Config) ListWriteDimensions() []int {
	return slices.DeleteFunc(c.ListDimensions(), func(dimension int) bool { return dimension < c.MinDimension })
}

// GetCode returns the code of a segment with the given dimension. It refuses a dimension that the Config does not allow.
func (c *Config) GetCode(dimension int) (*mrlrc.Code, error) {
	if dimension != c.Dimension && !slices.Contains(c.ListDimensions(), dimension) {
		return nil, errcode.New(errcode.Invalid, "dimension %d is not one of the signed configuration's %v", dimension, c.ListDimensions())
	}
	return mrlrc.GetCode(c.Shape, dimension, c.RandomCount)
}

// GetSurvivingRank returns the lowest rank that holders keep after the loss of any group and ExtraLossCount more servers.
func (c *Config) GetSurvivingRank(holders mrlrc.ShareSet) int {
	counts := c.countByZone(holders)
	lowest := c.CountShares()
	for lostZone, count := range counts {
		counts[lostZone] = 0
		lowest = min(lowest, c.getRankAfterLosses(counts, ExtraLossCount))
		counts[lostZone] = count
	}
	return lowest
}

// SatisfiesWriteRule reports whether holders keep rank dimension after the loss of any group plus any 2 servers.
func (c *Config) SatisfiesWriteRule(holders mrlrc.ShareSet, dimension int) bool {
	return c.GetSurvivingRank(holders) >= dimension
}

// SelectDimension returns the highest allowed dimension at which holders satisfy the write rule, or 0 if there is none.
func (c *Config) SelectDimension(holders mrlrc.ShareSet) int {
	survivingRank := c.GetSurvivingRank(holders)
	for _, dimension := range c.ListWriteDimensions() {
		if survivingRank >= dimension {
			return dimension
		}
	}
	return 0
}

// CountSurvivableLosses returns how many more of holders, chosen in the worst way, can be lost with rank dimension
// kept. It is negative if the rank is already too low.
func (c *Config) CountSurvivableLosses(holders mrlrc.ShareSet, dimension int) int {
	counts := c.countByZone(holders)
	lossCount := 0
	for c.getRankAfterLosses(counts, lossCount) >= max(dimension, 1) {
		lossCount++
	}
	return lossCount - 1
}

func (c *Config) countByZone(holders mrlrc.ShareSet) []int {
	counts := make([]int, c.Shape.ZoneCount)
	for index := range c.CountShares() {
		if holders.Has(index) {
			counts[index/c.Shape.GroupSize]++
		}
	}
	return counts
}

// getRankAfterLosses returns the rank after the worst lossCount losses. Every loss costs one rank except the first in a
// complete group, so the worst losses exhaust the incomplete groups and then one complete group after another.
func (c *Config) getRankAfterLosses(counts []int, lossCount int) int {
	incompleteRank, completeCount := 0, 0
	for _, count := range counts {
		if count == c.Shape.GroupSize {
			completeCount++
		} else {
			incompleteRank += count
		}
	}
	completeRank := completeCount * (c.Shape.GroupSize - 1)
	if lossCount <= incompleteRank {
		return completeRank + incompleteRank - lossCount
	}
	lossCount -= incompleteRank
	affectedCount := (lossCount + c.Shape.GroupSize - 1) / c.Shape.GroupSize
	return max(0, completeRank-lossCount+affectedCount)
}

// IsRebuiltAt reports whether holders, of the placement to, may replace a placement from that has lost a group, although
// they miss the write rule. The groups that both have then cause that, since each added group has its full rank.
func (m *Map) IsRebuiltAt(config *Config, from, to *Placement, holders mrlrc.ShareSet, dimension int) bool {
	counts, hasLostGroup := config.countByZone(holders), false
	accepting, full := m.ClassifyServers(from.ListServers(config))
	for zone, upCount := range config.countByZone(accepting.Union(full)) {
		if from.Groups[zone] == to.Groups[zone] {
			continue
		}
		if counts[zone] < config.Shape.GroupSize-1 {
			return false
		}
		hasLostGroup = hasLostGroup || upCount < config.Shape.GroupSize-1
	}
	return hasLostGroup && config.Shape.GetRank(holders) >= dimension
}

// ClassifyServers returns the indexes of servers that the map lists as able to store a share, and of those that are up but full.
func (m *Map) ClassifyServers(servers []ServerID) (accepting, full mrlrc.ShareSet) {
	for index, server := range servers {
		if status := m.GetServer(server); status.Up && status.Full {
			full.Add(index)
		} else if status.Up {
			accepting.Add(index)
		}
	}
	return accepting, full
}

// CheckWritable returns the error of every write if no placement of the map satisfies the write rule at any dimension.
func (m *Map) CheckWritable(config *Config) error {
	isSpaceTheCause, maxAcceptingCount := false, 0
	for _, placement := range m.Placements {
		if placement.Successor != 0 || placement.Validate(config) != nil {
			continue
		}
		accepting, full := m.ClassifyServers(placement.ListServers(config))
		if config.SelectDimension(accepting) != 0 {
			return nil
		}
		isSpaceTheCause = isSpaceTheCause || config.SelectDimension(accepting.Union(full)) != 0
		maxAcceptingCount = max(maxAcceptingCount, accepting.Count())
	}
	if isSpaceTheCause {
		return errcode.New(errcode.NoSpace, "too many servers are full; delete objects or add a group")
	}
	return errcode.New(errcode.Unavailable,
		"too few servers accept shares for a write that survives the loss of a group plus %d servers: at most %d of a placement's %d",
		ExtraLossCount, maxAcceptingCount, config.CountShares())
}
