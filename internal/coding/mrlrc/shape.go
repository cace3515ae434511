// Package mrlrc implements the secure maximally recoverable locally repairable code: a
// linearized Reed-Solomon code over GF(2^64) with one XOR parity per zone, nested coset
// coding on top of it, repair coefficients, pads and error location. See docs/code.md.
package mrlrc

import "fmt"

// Limits of the construction, which follow from the subfield GF(16) of GF(2^64).
const (
	MaxZoneCount  = 15
	MaxGroupSize  = 17
	MaxShareCount = MaxZoneCount * MaxGroupSize
)

// Shape is the arrangement of a stripe's shares: GroupSize slots in each of ZoneCount zones.
// The share index of a slot is zone*GroupSize + slot.
type Shape struct {
	ZoneCount int
	GroupSize int
}

// Validate returns an error if the construction does not exist for the shape.
func (s Shape) Validate() error {
	if s.ZoneCount < 1 || s.ZoneCount > MaxZoneCount {
		return fmt.Errorf("zone count is %d, expected 1 to %d", s.ZoneCount, MaxZoneCount)
	}
	if s.GroupSize < 2 || s.GroupSize > MaxGroupSize {
		return fmt.Errorf("group size is %d, expected 2 to %d", s.GroupSize, MaxGroupSize)
	}
	return nil
}

// GetShareCount returns the number of shares of a stripe.
func (s Shape) GetShareCount() int { return s.ZoneCount * s.GroupSize }

// GetMaxRank returns the rank of the set of all shares.
func (s Shape) GetMaxRank() int { return s.ZoneCount * (s.GroupSize - 1) }

// GetIndex returns the share index of a slot of a zone.
func (s Shape) GetIndex(zone, slot int) int { return zone*s.GroupSize + slot }

// GetZone returns the zone of a share index.
func (s Shape) GetZone(index int) int { return index / s.GroupSize }

// GetSlot returns the slot of a share index.
func (s Shape) GetSlot(index int) int { return index % s.GroupSize }

// GetAllShares returns the set of all share indexes.
func (s Shape) GetAllShares() ShareSet { return newRangeSet(0, s.GetShareCount()) }

// GetZoneShares returns the share indexes of one zone.
func (s Shape) GetZoneShares(zone int) ShareSet {
	return newRangeSet(zone*s.GroupSize, (zone+1)*s.GroupSize)
}

// GetRank returns the sum over the zones of min(GroupSize-1, shares of the set in the zone).
// The columns of C(k) at the set have rank exactly min(k, GetRank(shares)). Indexes outside
// the shape are ignored.
func (s Shape) GetRank(shares ShareSet) int {
	rank := 0
	for zone := range s.ZoneCount {
		rank += min(s.GroupSize-1, shares.Intersect(s.GetZoneShares(zone)).Count())
	}
	return rank
}

// SelectIndependent returns the earliest indexes of preference that each raise the rank, at
// most maxRank of them. It ignores repeated indexes and indexes outside the shape.
func (s Shape) SelectIndependent(preference []int, maxRank int) ShareSet {
	return s.extendIndependent(ShareSet{}, preference, maxRank)
}

// extendIndependent is SelectIndependent after the independent shares selected.
func (s Shape) extendIndependent(selected ShareSet, preference []int, maxRank int) ShareSet {
	var zoneCounts [MaxZoneCount]int
	for zone := range s.ZoneCount {
		zoneCounts[zone] = selected.Intersect(s.GetZoneShares(zone)).Count()
		maxRank -= zoneCounts[zone]
	}
	for _, index := range preference {
		if maxRank <= 0 {
			break
		}
		if index < 0 || index >= s.GetShareCount() || selected.Has(index) {
			continue
		}
		if zone := s.GetZone(index); zoneCounts[zone] < s.GroupSize-1 {
			zoneCounts[zone]++
			selected.Add(index)
			maxRank--
		}
	}
	return selected
}
