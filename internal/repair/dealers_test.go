package repair_test

import (
	"math/rand/v2"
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

func TestThresholdEqualsExposedDealerCount(t *testing.T) {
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
		expected := countExposedDealers(dealerCounts, receiverGroupCount, config.RandomCount, config.GetTrunkCount(), 0)
		threshold := repair.GetThreshold(config, &plan, plan.Dealers)
		require.Equal(t, min(expected, len(plan.Dealers)), min(threshold, len(plan.Dealers)), "dealer counts %v, %d groups with receivers", dealerCounts, receiverGroupCount)
		if threshold < len(plan.Dealers) {
			acceptedCount++
		}
	}
	require.Greater(t, acceptedCount, sampleCount/10)
	require.Less(t, acceptedCount, sampleCount*9/10)
}
