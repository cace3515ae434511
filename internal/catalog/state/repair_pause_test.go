package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

func TestOperatorCannotPauseRepairIndefinitely(t *testing.T) {
	h := newHarness(t)
	setPaused := func(grantList string, isPaused bool) errcode.Code {
		grants, err := identity.ParseGrants(grantList)
		require.NoError(t, err)
		mutation := &catalog.Mutation{RequestID: catalog.NewRequestID(h.getMap()), SetRepairLimits: &topology.RepairLimits{Paused: isPaused, BytesPerSecond: 7}}
		command, err := NewRequestCommand(h.config, new(identity.NewClientPeer("operator", grants)), mutation)
		require.NoError(t, err)
		return h.applyCommand(command).Code
	}
	for _, isPaused := range []bool{true, false, true} {
		require.Equal(t, errcode.OK, setPaused("operate", isPaused))
		if isPaused {
			h.advanceClock(11 * time.Hour)
		}
		require.Equal(t, isPaused, h.getMap().Repair.Paused)
	}
	h.advanceClock(2 * time.Hour)
	require.Equal(t, topology.RepairLimits{BytesPerSecond: 7}, h.getMap().Repair)
	require.Equal(t, errcode.Permission, setPaused("operate", true))
	h.advanceClock(3 * time.Hour)
	require.Equal(t, errcode.OK, setPaused("operate", true))
	require.Equal(t, errcode.OK, setPaused("*:admin", true))
	h.advanceClock(2 * maxOperatorPauseDuration)
	require.True(t, h.getMap().Repair.Paused)
}

func TestNewRepairLimitKeepsTheEndOfAPause(t *testing.T) {
	h := newHarness(t)
	for rate, grantList := range []string{"operate", "*:admin"} {
		grants, err := identity.ParseGrants(grantList)
		require.NoError(t, err)
		mutation := &catalog.Mutation{RequestID: catalog.NewRequestID(h.getMap()), SetRepairLimits: &topology.RepairLimits{Paused: true, BytesPerSecond: int64(rate)}}
		command, err := NewRequestCommand(h.config, new(identity.NewClientPeer("caller", grants)), mutation)
		require.NoError(t, err)
		require.NoError(t, h.applyCommand(command).GetError())
	}
	h.advanceClock(maxOperatorPauseDuration)
	require.Equal(t, topology.RepairLimits{BytesPerSecond: 1}, h.getMap().Repair)
}

// applyOperatorMutation returns the cluster map one year after a mutation by a caller with only the operate grant.
func applyOperatorMutation(t *testing.T, mutation catalog.Mutation) *topology.Map {
	h := newHarness(t)
	grants, err := identity.ParseGrants("operate")
	require.NoError(t, err)
	mutation.RequestID = catalog.NewRequestID(h.getMap())
	command, err := NewRequestCommand(h.config, new(identity.NewClientPeer("operator", grants)), &mutation)
	require.NoError(t, err)
	require.NoError(t, h.applyCommand(command).GetError())
	h.advanceClock(365 * 24 * time.Hour)
	return h.getMap()
}

func TestKnownBugOperatorDelaysRepairIndefinitely(t *testing.T) {
	limited := applyOperatorMutation(t, catalog.Mutation{SetRepairLimits: &topology.RepairLimits{BytesPerSecond: 1}})
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.NotEqualValues(t, 1, limited.Repair.BytesPerSecond) })
	marked := applyOperatorMutation(t, catalog.Mutation{SetGroupState: &catalog.GroupStateRequest{Group: 0, State: topology.GroupMaintenance}})
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.NotEqual(t, topology.GroupMaintenance, marked.FindGroup(0).State) })
}
