package membership

import "slices"

// A member is being rebuilt while it lacks more than 1/rebuildDivisor of the group's median number of shares.
const rebuildDivisor = 100

// selectYieldingSlot returns the one of returningSlots whose spare should count as down, or -1. The catalog gives the slot to
// a standby once the other members hold all their shares without the spare. So they must all take shares, and none may need the
// spare for a local repair. While the group repairs, the numbers of shares tell which member that is for.
func selectYieldingSlot(members []member, isUp []bool, returningSlots []uint8, isRepairIdle bool) int {
	if len(returningSlots) == 0 {
		return -1
	}
	counts := make([]int64, len(members))
	for slot, member := range members {
		if counts[slot] = member.heartbeat.ShareTotal; !isUp[slot] || member.heartbeat.Full && !slices.Contains(returningSlots, uint8(slot)) {
			return -1
		}
	}
	median := slices.Sorted(slices.Values(counts))[len(counts)/2]
	selected := -1
	for slot, member := range members {
		if member.heartbeat.Spare == nil || !slices.Contains(returningSlots, uint8(slot)) {
			continue
		}
		if member.isYielding {
			return slot
		}
		if selected < 0 || counts[slot] < counts[selected] {
			selected = slot
		}
	}
	for slot, count := range counts {
		if !isRepairIdle && slot != selected && count < median-median/rebuildDivisor {
			return -1
		}
	}
	return selected
}
