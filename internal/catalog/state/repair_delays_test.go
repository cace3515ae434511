package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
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
		command, err := commands.NewRequestCommand(h.config, new(identity.NewClientPeer("operator", grants)), mutation)
		require.NoError(t, err)
		return h.applyCommand(command).Code
	}
	require.Equal(t, errcode.OK, setPaused("*:admin", false))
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
	h.advanceClock(2 * schema.MaxDelayDuration)
	require.True(t, h.getMap().Repair.Paused)
}

func TestNewRepairLimitKeepsTheEndOfAPause(t *testing.T) {
	h := newHarness(t)
	for rate, grantList := range []string{"operate", "*:admin"} {
		grants, err := identity.ParseGrants(grantList)
		require.NoError(t, err)
		mutation := &catalog.Mutation{RequestID: catalog.NewRequestID(h.getMap()), SetRepairLimits: &topology.RepairLimits{Paused: true, BytesPerSecond: int64(rate)}}
		command, err := commands.NewRequestCommand(h.config, new(identity.NewClientPeer("caller", grants)), mutation)
		require.NoError(t, err)
		require.NoError(t, h.applyCommand(command).GetError())
	}
	h.advanceClock(schema.MaxDelayDuration)
	require.Equal(t, topology.RepairLimits{BytesPerSecond: 1}, h.getMap().Repair)
}

// applyOperatorMutation returns the cluster map one year after a mutation by a caller with only the operate grant.
func applyOperatorMutation(t *testing.T, mutation catalog.Mutation) *topology.Map {
	h := newHarness(t)
	grants, err := identity.ParseGrants("operate")
	require.NoError(t, err)
	mutation.RequestID = catalog.NewRequestID(h.getMap())
	command, err := commands.NewRequestCommand(h.config, new(identity.NewClientPeer("operator", grants)), &mutation)
	require.NoError(t, err)
	require.NoError(t, h.applyCommand(command).GetError())
	h.advanceClock(365 * 24 * time.Hour)
	return h.getMap()
}

func TestOperatorCannotDelayRepairIndefinitely(t *testing.T) {
	limited := applyOperatorMutation(t, catalog.Mutation{SetRepairLimits: &topology.RepairLimits{BytesPerSecond: 1}})
	assert.NotEqualValues(t, 1, limited.Repair.BytesPerSecond)
	marked := applyOperatorMutation(t, catalog.Mutation{SetGroupState: &catalog.GroupStateRequest{Group: 0, State: topology.GroupMaintenance}})
	assert.NotEqual(t, topology.GroupMaintenance, marked.FindGroup(0).State)
}

func (h *harness) applyWithGrants(grantList string, mutation catalog.Mutation) errcode.Code {
	grants, err := identity.ParseGrants(grantList)
	require.NoError(h, err)
	mutation.RequestID = catalog.NewRequestID(h.getMap())
	command, err := commands.NewRequestCommand(h.config, new(identity.NewClientPeer("caller", grants)), &mutation)
	require.NoError(h, err)
	return h.applyCommand(command).Code
}

func newRateMutation(rate int64) catalog.Mutation {
	return catalog.Mutation{SetRepairLimits: &topology.RepairLimits{BytesPerSecond: rate}, RepairSetting: catalog.RepairRate}
}

func newStateMutation(group topology.GroupID, state topology.GroupState) catalog.Mutation {
	return catalog.Mutation{SetGroupState: &catalog.GroupStateRequest{Group: group, State: state}}
}

func TestOperatorLimitReturnsToThePermanentOne(t *testing.T) {
	h := newHarness(t)
	require.Equal(t, errcode.OK, h.applyWithGrants("*:admin", newRateMutation(100)))
	for _, rate := range []int64{1, 2} {
		require.Equal(t, errcode.OK, h.applyWithGrants("operate", newRateMutation(rate)))
		require.Equal(t, time.Duration(3-rate)*12*time.Hour, h.GetStatus().DelayEnds.Limit)
		h.advanceClock(12 * time.Hour)
	}
	require.EqualValues(t, 100, h.getMap().Repair.BytesPerSecond)
	require.Equal(t, errcode.Permission, h.applyWithGrants("operate", newRateMutation(99)))
	require.Equal(t, errcode.OK, h.applyWithGrants("operate", newRateMutation(200)))
	h.advanceClock(3 * time.Hour)
	require.Equal(t, errcode.OK, h.applyWithGrants("operate", newRateMutation(1)))
	require.Equal(t, errcode.OK, h.applyWithGrants("*:admin", newRateMutation(1)))
	h.advanceClock(2 * schema.MaxDelayDuration)
	require.EqualValues(t, 1, h.getMap().Repair.BytesPerSecond)
}

func TestEachGroupHasItsOwnMaintenanceBudget(t *testing.T) {
	h := newHarness(t)
	require.Equal(t, errcode.OK, h.applyWithGrants("*:admin", newStateMutation(1, topology.GroupMaintenance)))
	require.Equal(t, errcode.OK, h.applyWithGrants("operate", newStateMutation(1, topology.GroupMaintenance)))
	for range 2 {
		require.Equal(t, errcode.OK, h.applyWithGrants("operate", newStateMutation(0, topology.GroupActive)))
		require.Equal(t, errcode.OK, h.applyWithGrants("operate", newStateMutation(0, topology.GroupMaintenance)))
		h.advanceClock(12 * time.Hour)
	}
	require.Equal(t, topology.GroupActive, h.getMap().FindGroup(0).State)
	require.Equal(t, topology.GroupMaintenance, h.getMap().FindGroup(1).State)
	require.Equal(t, errcode.Permission, h.applyWithGrants("operate", newStateMutation(0, topology.GroupMaintenance)))
	require.Equal(t, errcode.OK, h.applyWithGrants("operate", newStateMutation(2, topology.GroupMaintenance)))
	require.Equal(t, errcode.OK, h.applyWithGrants("operate", newStateMutation(2, topology.GroupDraining)))
	h.advanceClock(4 * schema.MaxDelayDuration)
	require.Equal(t, topology.GroupDraining, h.getMap().FindGroup(2).State)
	require.Zero(t, h.GetDelayBudgets())
}

func TestRepairSettingsDoNotOverwriteEachOther(t *testing.T) {
	h := newHarness(t)
	// Each sender has read the other setting before its last change.
	for _, step := range []struct {
		setting        catalog.RepairSetting
		sent, expected topology.RepairLimits
	}{
		{catalog.RepairRate, topology.RepairLimits{Paused: true, BytesPerSecond: 5}, topology.RepairLimits{BytesPerSecond: 5}},
		{catalog.RepairPause, topology.RepairLimits{Paused: true}, topology.RepairLimits{Paused: true, BytesPerSecond: 5}},
	} {
		h.requireCode(errcode.OK, catalog.Mutation{SetRepairLimits: &step.sent, RepairSetting: step.setting})
		require.Equal(t, step.expected, h.getMap().Repair)
	}
}

func TestRestoreEndsAPauseAndLimitsMaintenance(t *testing.T) {
	h := newHarness(t)
	h.requireCode(errcode.OK, catalog.Mutation{SetRepairLimits: &topology.RepairLimits{Paused: true, BytesPerSecond: 5}})
	h.requireCode(errcode.OK, newStateMutation(0, topology.GroupMaintenance))
	h.restoreState()
	require.Equal(t, topology.RepairLimits{BytesPerSecond: 5}, h.getMap().Repair)
	require.Equal(t, map[topology.GroupID]time.Duration{0: schema.MaxDelayDuration}, h.GetStatus().DelayEnds.Maintenance)
	h.advanceClock(schema.MaxDelayDuration)
	require.Equal(t, topology.GroupActive, h.getMap().FindGroup(0).State)
}
