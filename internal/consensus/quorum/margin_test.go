package quorum

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/topology"
)

func TestMarginOfVoterLayouts(t *testing.T) {
	for _, testCase := range []struct {
		voterCount, groupCount, deadGroupCount, expectedMargin int
		survivesGroupLoss                                      bool
	}{
		{10, 5, 0, 4, true}, {10, 5, 1, 2, false}, {10, 5, 3, -2, false}, {10, 10, 1, 3, true}, {10, 10, 2, 2, false},
		{10, 4, 0, 4, false}, {12, 4, 0, 5, true},
	} {
		var voters []topology.ServerID
		for index := range testCase.voterCount {
			voters = append(voters, topology.ServerID{Group: topology.GroupID(index % testCase.groupCount), Slot: uint8(index)})
		}
		isLive := func(server topology.ServerID) bool { return int(server.Group) >= testCase.deadGroupCount }
		require.Equal(t, testCase.expectedMargin, CountSurvivableLosses(voters, isLive), "%+v", testCase)
		require.Equal(t, testCase.survivesGroupLoss, SurvivesGroupLoss(voters, isLive), "%+v", testCase)
	}
}
