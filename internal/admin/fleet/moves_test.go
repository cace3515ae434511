package fleet

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/membership"
	"github.com/tinmoor/coset/internal/topology"
)

// checkDrain checks the drain of a group among 11. Placement 1 has 1000 bytes, and placement 3 has 500. freeBytes holds the receivers.
func checkDrain(drained topology.GroupID, placements []topology.Placement, freeBytes map[topology.GroupID]int64) error {
	state := newDrainState(placements, freeBytes)
	_, err := state.describePossibleDrain(state.config.FindGroup(drained))
	return err
}

func newDrainState(placements []topology.Placement, freeBytes map[topology.GroupID]int64) *clusterState {
	state := &clusterState{config: identitytest.NewConfig(11), servers: detailsByServer{}, Status: &catalog.Status{
		Placements: map[topology.PlacementID]catalog.PlacementTotals{1: {ShareBytes: 1000}, 3: {ShareBytes: 500}},
		Map:        &topology.Map{Placements: placements},
	}}
	for _, group := range slices.Sorted(maps.Keys(freeBytes)) {
		free := freeBytes[group]
		members := slices.Repeat([]catalog.MemberReport{{Up: true, SpareBytes: free}}, 15)
		state.Groups = append(state.Groups, catalog.GroupStatus{GroupReport: catalog.GroupReport{Group: group, Members: members}})
		state.Map.Groups = append(state.Map.Groups, topology.GroupStatus{ID: group, Servers: slices.Repeat([]topology.ServerStatus{{Up: true}}, 15)})
		for _, server := range state.config.ListGroupServers(group) {
			state.servers[server] = &membership.Status{FreeBytes: free}
		}
	}
	return state
}

func TestDrainNeedsNoReportAfterAnElection(t *testing.T) {
	state := newDrainState([]topology.Placement{{ID: 1, Groups: []topology.GroupID{0, 1, 2, 3, 4}}}, map[topology.GroupID]int64{5: 1000})
	state.Groups = nil
	_, err := state.describePossibleDrain(state.config.FindGroup(0))
	require.NoError(t, err)
	delete(state.servers, topology.ServerID{Group: 5, Slot: 1})
	delete(state.servers, topology.ServerID{Group: 5, Slot: 2})
	_, err = state.describePossibleDrain(state.config.FindGroup(0))
	require.ErrorContains(t, err, "no other group")
}

func TestDrainCountsUnfinishedMovesOfALostGroup(t *testing.T) {
	for _, target := range []topology.GroupID{5, 10} {
		placements := []topology.Placement{
			{ID: 1, Successor: 2, Groups: []topology.GroupID{0, 1, 2, 3, 4}},
			{ID: 2, Groups: []topology.GroupID{target, 1, 2, 3, 4}},
			{ID: 3, Groups: []topology.GroupID{5, 1, 2, 3, 4}},
		}
		require.ErrorContains(t, checkDrain(5, placements, map[topology.GroupID]int64{10: 1499}), "add a group first")
		require.NoError(t, checkDrain(5, placements, map[topology.GroupID]int64{10: 1500}))
		require.NoError(t, checkDrain(0, placements, map[topology.GroupID]int64{10: 1000}), "the drained group's own move counts once")
	}
}

func TestDrainDoesNotRelyOnASplit(t *testing.T) {
	placements := []topology.Placement{{ID: 1, Groups: []topology.GroupID{0, 1, 2, 3, 4}}}
	require.ErrorContains(t, checkDrain(0, placements, map[topology.GroupID]int64{5: 800, 10: 800}), "a placement moves whole")
	require.NoError(t, checkDrain(0, placements, map[topology.GroupID]int64{5: 800, 10: 1000}))
}
