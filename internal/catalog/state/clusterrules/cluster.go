package clusterrules

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// ApplyConfig stores a configuration whose signer the leader has verified.
func (t *Rules) ApplyConfig(signed []byte) error {
	if slices.Equal(signed, t.SignedConfig) {
		return nil
	}
	config, err := identity.ParseSignedConfig(signed)
	hasLimitedKeys := len(t.Config.LimitedKeys) > 0
	if err == nil && hasLimitedKeys {
		signed, config, err = identity.MergeSignedConfigs(t.SignedConfig, signed)
	}
	if err != nil || slices.Equal(signed, t.SignedConfig) {
		return err
	}
	if hasLimitedKeys && config.Serial == t.Config.Serial && config.Limited.Root != nil {
		t.auditRevocations(config) // The merge has kept the payload, and added revocations of limited keys.
		t.StoreConfig(config, signed)
		return nil
	}
	// The history that a restore has lost may have drained and removed groups.
	isFromLostHistory := t.Request.IsLeaderConfig && len(t.Cluster.ProtectedEpochs) > 0
	if err := t.Cluster.Map.CheckConfigChange(t.Config, config, isFromLostHistory); err != nil {
		return err
	}
	t.dropRemovedSpares(config)
	t.retireRemovedGroups(config)
	t.replaceRemovedGroups(config)
	t.auditRevocations(config)
	t.markRevokedServers(config)
	t.recordRetentionChange(config.Timing.Retention)
	t.StoreConfig(config, signed)
	t.AppendAudit(catalog.AuditApplyConfig, "", "", fmt.Sprintf("serial=%d", config.Serial))
	return nil
}

func (t *Rules) StoreConfig(config *topology.Config, signed []byte) {
	clusterMap := &t.EditCluster().Map
	groups := make([]topology.GroupStatus, len(config.Groups))
	for index, group := range config.Groups {
		groups[index] = *cmp.Or(clusterMap.FindGroup(group.ID), &topology.GroupStatus{ID: group.ID, Servers: make([]topology.ServerStatus, config.Shape.GroupSize)})
	}
	clusterMap.Groups, clusterMap.ConfigSerial = groups, config.Serial
	t.Config, t.SignedConfig = config, signed
	t.StoreRecord(schema.ConfigKey, signed)
}

func (t *Rules) ChangeArbiters(change *commands.ArbiterChange) error {
	if currentIndex := t.Cluster.Map.Arbiters.GetIndex(); currentIndex != change.PreviousIndex {
		return errcode.New(errcode.Stale, "the arbiter record has index %d, not %d", currentIndex, change.PreviousIndex)
	}
	next := change.Next
	next.Index = t.LogIndex
	t.EditCluster().Map.Arbiters = &next
	return nil
}

// AddFirstArbiters selects among all groups, because a record changes only while a quorum of its own groups answers.
// A new cluster has no report yet, and gets all groups.
func (t *Rules) AddFirstArbiters() {
	clusterMap := &t.EditCluster().Map
	clusterMap.Arbiters = &topology.Arbiters{Index: topology.FirstArbiterIndex, Groups: t.Config.ListGroupIDs()}
	clusterMap.Arbiters.Groups = clusterMap.SelectArbiterGroups()
}

func (t *Rules) UpdateServers(update *commands.ServerUpdate) {
	if t.HasFormat6() && update.VoterBytes > 0 && update.VoterBytes != t.Cluster.Map.VoterBytes {
		t.EditCluster().Map.VoterBytes = update.VoterBytes
	}
	if update.Voters != nil && !slices.Equal(update.Voters, t.Cluster.Map.Voters) {
		t.recordFormerVoters(update.Voters)
		t.EditCluster().Map.Voters = update.Voters
	}
	for index, group := range t.Cluster.Map.Groups {
		reported := update.Groups[group.ID]
		if len(reported) != len(group.Servers) {
			continue
		}
		servers := MergeReportedStatuses(&t.Cluster.Map, group.ID, reported, update.Spares)
		for slot, previous := range group.Servers {
			if previous.Disk != 0 && previous.Disk != servers[slot].Disk {
				t.retireDisk(topology.ServerID{Group: group.ID, Slot: uint8(slot)}, previous.Disk, catalog.DiskReplaced)
			}
			if servers[slot].Up && (!previous.Up || previous.Disk != servers[slot].Disk) {
				t.clearExposure(servers[slot].Disk)
			}
		}
		if !slices.Equal(servers, group.Servers) {
			t.EditCluster().Map.Groups[index].Servers = servers
		}
	}
}

func (t *Rules) SetGroupState(request *catalog.GroupStateRequest) error {
	group := t.Config.FindGroup(request.Group)
	if group == nil {
		return errcode.New(errcode.NotFound, "group %s is not in the cluster configuration", request.Group)
	}
	canReceive := func(other topology.GroupID) bool {
		return other != group.ID && t.Cluster.Map.FindGroup(other).State != topology.GroupDraining
	}
	if request.State == topology.GroupDraining && !slices.ContainsFunc(t.Config.ListZoneGroups(group.Zone), canReceive) {
		return errcode.New(errcode.Precondition, "group %s cannot be drained, because zone %d has no other group to take its placements; add one first", group.ID, group.Zone)
	}
	if err := t.chargeMaintenance(request); err != nil {
		return err
	}
	t.storeGroupState(group.ID, request.State)
	return nil
}

func (t *Rules) storeGroupState(group topology.GroupID, state topology.GroupState) {
	t.EditCluster().Map.FindGroup(group).State = state
	t.AppendAudit(catalog.AuditSetGroupState, "", "", fmt.Sprintf("group=%s state=%s", group, state))
}

func (t *Rules) setRepairLimits(limits topology.RepairLimits) {
	t.EditCluster().Map.Repair = limits
	t.AppendAudit(catalog.AuditSetRepairLimits, "", "", fmt.Sprintf("paused=%t bytes_per_second=%d", limits.Paused, limits.BytesPerSecond))
}
