package fleet

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/membership"
	"github.com/tinmoor/coset/internal/topology"
)

func TestBatchesHoldOneServerPerGroupAndOneVoter(t *testing.T) {
	for _, scenario := range []struct{ groupCount, maxSize, expectedBatchCount int }{{5, 0, 15}, {40, 0, 15}, {66, 0, 15}, {5, 1, 75}} {
		config := identitytest.NewConfig(scenario.groupCount)
		batchCount := 0
		for pending := config.ListServers(); len(pending) > 0; batchCount++ {
			batch := selectBatch(pending, config.InitialVoters, scenario.maxSize)
			require.NotEmpty(t, batch)
			groups, voterCount := map[topology.GroupID]bool{}, 0
			for _, server := range batch {
				groups[server.Group] = true
				if slices.Contains(config.InitialVoters, server) {
					voterCount++
				}
			}
			require.Len(t, groups, len(batch))
			require.LessOrEqual(t, voterCount, 1)
			pending = slices.DeleteFunc(pending, func(server topology.ServerID) bool { return slices.Contains(batch, server) })
		}
		require.Equal(t, scenario.expectedBatchCount, batchCount, scenario)
	}
}

func TestStopIsNotSafeWithAScrubFinding(t *testing.T) {
	config := identitytest.NewConfig(5)
	state := clusterState{config: config, servers: detailsByServer{}, Status: new(catalog.Status)}
	state.Map = &topology.Map{Placements: topology.GeneratePlacements(config), Voters: config.InitialVoters}
	for _, server := range config.ListServers() {
		state.servers[server] = &membership.Status{IsVoting: true}
	}
	require.True(t, state.assessLiveness(state.servers).isSafe(DefaultMargin))
	state.servers[topology.ServerID{}].FindingCount = 1
	require.False(t, state.assessLiveness(state.servers).isSafe(0))
}
