package repair_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

// countExposedDealers returns the most dealers that serverCount servers and trunkCount trunks expose, by trying every
// set of trunks. Groups below receiverGroupCount have receivers. exposedGroups is a bit mask.
func countExposedDealers(dealerCounts []int, receiverGroupCount, serverCount, trunkCount int, exposedGroups uint) int {
	exposedCount := serverCount
	for group, count := range dealerCounts {
		exposedCount += count * int(exposedGroups>>group&1)
	}
	for first := 0; trunkCount > 0 && first < receiverGroupCount; first++ {
		for second := first + 1; second < len(dealerCounts); second++ {
			next := exposedGroups | 1<<second
			if second < receiverGroupCount {
				next |= 1 << first
			}
			exposedCount = max(exposedCount, countExposedDealers(dealerCounts, receiverGroupCount, serverCount-1, trunkCount-1, next))
		}
	}
	return exposedCount
}

func TestPadCountEqualsUnexposedDealerCount(t *testing.T) {
	config := identitytest.NewConfig(topology.TrunkGuaranteeGroupCount)
	config.RandomCount = 6
	random := rand.New(rand.NewPCG(1, 1))
	acceptedCount := 0
	const sampleCount = 400
	for range sampleCount {
		receiverGroupCount, dealerCounts := 2+random.IntN(4), make([]int, 8)
		var plan repair.Plan
		for group := range dealerCounts {
			if group < receiverGroupCount {
				plan.Helpers = append(plan.Helpers, getServer(group, 0))
			}
			dealerCounts[group] = random.IntN(5)
			plan.Dealers = append(plan.Dealers, config.ListGroupServers(topology.GroupID(group))[:dealerCounts[group]]...)
		}
		expected := len(plan.Dealers) - countExposedDealers(dealerCounts, receiverGroupCount, config.RandomCount, config.GetTrunkCount(), 0)
		padCount, err := repair.GetPadCount(config, &plan)
		require.Equal(t, expected > 0, err == nil, "dealer counts %v, %d groups with receivers: %v", dealerCounts, receiverGroupCount, err)
		if err == nil {
			require.Equal(t, expected, padCount, "dealer counts %v, %d groups with receivers", dealerCounts, receiverGroupCount)
			acceptedCount++
		}
	}
	require.Greater(t, acceptedCount, sampleCount/10)
	require.Less(t, acceptedCount, sampleCount*9/10)
}

// The number of live groups and of groups with receivers is all that a layout contributes to the selection.
func TestDealersExistWithZoneAndTwoServersDown(t *testing.T) {
	const smallestLiveGroupCount, maxBytesPerPadByte = 11, 14
	config := identitytest.NewConfig(40)
	random := rand.New(rand.NewPCG(2, 2))
	for liveGroupCount := smallestLiveGroupCount; liveGroupCount <= 32; liveGroupCount++ {
		for receiverGroupCount := 2; receiverGroupCount <= 8; receiverGroupCount++ {
			for range 20 {
				var plan repair.Plan
				for _, group := range random.Perm(liveGroupCount)[:receiverGroupCount] {
					plan.Helpers = append(plan.Helpers, getServer(group, 0))
				}
				// Both servers are in one group, which is the worst case.
				downIndex := random.IntN(liveGroupCount) * config.Shape.GroupSize
				candidates := slices.Delete(config.ListServers()[:liveGroupCount*config.Shape.GroupSize], downIndex, downIndex+2)
				plan.Dealers = repair.SelectDealers(config, &plan, candidates, 23)
				padCount, err := repair.GetPadCount(config, &plan)
				require.NoError(t, err, "%d live groups, %d with receivers", liveGroupCount, receiverGroupCount)
				require.LessOrEqual(t, len(plan.Dealers), maxBytesPerPadByte*padCount, "%d live groups, %d with receivers",
					liveGroupCount, receiverGroupCount)
			}
		}
	}
}
