package topology

import (
	"math/rand/v2"
	"slices"
)

// Two groups that meet in two placements double a helper's work when one of them is lost. The functions below avoid
// that better than SelectGroup does one placement at a time. Both are deterministic, because every voter runs them.

// orthogonalOrder is the number of groups per zone for which GeneratePlacements has an exact construction.
const orthogonalOrder = 8

// maxSwapCount bounds the search for placements without a repeated meeting.
const maxSwapCount = 100_000

// generateOrthogonalPlacements returns the lines offset + slope*zone over GF(8), on which any two groups meet exactly
// once. With as many placements per group as groups per zone there is no slack, and the greedy choice repeats meetings.
func generateOrthogonalPlacements(zones [][]GroupID) []Placement {
	// powers holds x^0 to x^6 modulo x^3 + x + 1.
	powers := []int{1, 2, 4, 3, 6, 7, 5}
	var placements []Placement
	for slope := range orthogonalOrder {
		for offset := range orthogonalOrder {
			placement := Placement{ID: PlacementID(len(placements) + 1)}
			for zone, groups := range zones {
				product := 0
				if slope > 0 && zone > 0 {
					product = powers[(slope+zone)%len(powers)]
				}
				placement.Groups = append(placement.Groups, groups[offset^product])
			}
			placements = append(placements, placement)
		}
	}
	return placements
}

// searchPlacements returns up to count distinct placements. It starts from lines modulo the zones' sizes, and swaps
// the groups of one zone between two placements unless that adds a repeated meeting.
func searchPlacements(zones [][]GroupID, count int) []Placement {
	rows, meetings := make([][]GroupID, count), meetingCounter{counts: map[[2]GroupID]int{}}
	for row := range rows {
		for zone, groups := range zones {
			rows[row] = append(rows[row], groups[(row+zone*(row/len(groups)))%len(groups)])
			meetings.addMeetings(rows[row], zone, 1)
		}
	}
	swapGroups := func(first, second []GroupID, zone int) {
		meetings.addMeetings(first, zone, -1)
		meetings.addMeetings(second, zone, -1)
		first[zone], second[zone] = second[zone], first[zone]
		meetings.addMeetings(first, zone, 1)
		meetings.addMeetings(second, zone, 1)
	}
	random := rand.NewPCG(1, 1)
	drawIndex := func(limit int) int { return int(random.Uint64() % uint64(limit)) }
	for step := 0; step < maxSwapCount && meetings.repeatCount > 0; step++ {
		row, before := drawIndex(count), meetings.repeatCount
		first, second, zone := rows[row], rows[(row+1+drawIndex(count-1))%count], drawIndex(len(zones))
		if swapGroups(first, second, zone); meetings.repeatCount > before {
			swapGroups(first, second, zone)
		}
	}
	var placements []Placement
	for _, groups := range rows {
		placements = appendPlacement(placements, groups)
	}
	return placements
}

// appendPlacement appends a placement of groups with the next ID, unless there is one already.
func appendPlacement(placements []Placement, groups []GroupID) []Placement {
	if slices.ContainsFunc(placements, func(placement Placement) bool { return slices.Equal(placement.Groups, groups) }) {
		return placements
	}
	return append(placements, Placement{ID: PlacementID(len(placements) + 1), Groups: groups})
}

type meetingCounter struct {
	counts map[[2]GroupID]int
	// repeatCount is the number of pairs of meetings between the same two groups.
	repeatCount int
}

// addMeetings adds change, 1 or -1, to the meetings of groups[zone] with the other groups.
func (m *meetingCounter) addMeetings(groups []GroupID, zone, change int) {
	for otherZone, partner := range groups {
		if otherZone != zone {
			pair := [2]GroupID{min(partner, groups[zone]), max(partner, groups[zone])}
			count := m.counts[pair]
			m.counts[pair] = count + change
			m.repeatCount += change * min(count, count+change)
		}
	}
}
