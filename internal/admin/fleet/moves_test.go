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

// g00 is lost, and 1000 bytes of it still move to target. g05 has 500 bytes, and g10 has freeBytes.
func TestDrainCountsUnfinishedMovesOfALostGroup(t *testing.T) {
	checkDrain := func(drained, target topology.GroupID, freeBytes int64) error {
		state := &clusterState{config: identitytest.NewConfig(11), servers: detailsByServer{}, Status: &catalog.Status{
			Placements: map[topology.PlacementID]catalog.PlacementTotals{1: {ShareBytes: 1000}, 3: {ShareBytes: 500}},
			Map: &topology.Map{Placements: []topology.Placement{
				{ID: 1, Successor: 2, Groups: []topology.GroupID{0, 1, 2, 3, 4}},
				{ID: 2, Groups: []topology.GroupID{target, 1, 2, 3, 4}},
				{ID: 3, Groups: []topology.GroupID{5, 1, 2, 3, 4}},
			}},
		}}
		for _, group := range state.config.Groups {
			servers := slices.Repeat([]topology.ServerStatus{{Up: group.ID != 0}}, 15)
			state.Map.Groups = append(state.Map.Groups, topology.GroupStatus{ID: group.ID, Servers: servers})
		}
		state.Groups = []catalog.GroupStatus{{GroupReport: catalog.GroupReport{Group: 10, Members: slices.Repeat([]catalog.MemberReport{{Up: true}}, 15)}}}
		for _, server := range state.config.ListGroupServers(10) {
			state.servers[server] = &membership.Status{FreeBytes: freeBytes}
		}
		_, err := state.describePossibleDrain(state.config.FindGroup(drained))
		return err
	}
	for _, target := range []topology.GroupID{5, 10} {
		require.ErrorContains(t, checkDrain(5, target, 1499), "add a group first")
		require.NoError(t, checkDrain(5, target, 1500))
	}
	require.NoError(t, checkDrain(0, 10, 1000), "the drained group's own move counts once")
}
