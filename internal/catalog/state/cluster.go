package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

func (v *View) getCluster() *clusterRecord {
	cluster := new(clusterRecord)
	v.requireRecord(clusterKey, cluster)
	return cluster
}

// editCluster returns a copy of the cluster record with the next map version, which the command may
// modify, except for the elements of a placement's Groups and a group's Servers.
func (t *transaction) editCluster() *clusterRecord {
	if !t.isClusterEdited {
		cluster := *t.cluster
		cluster.Map.Version++
		cluster.Map.Groups, cluster.Map.Placements = slices.Clone(cluster.Map.Groups), slices.Clone(cluster.Map.Placements)
		t.cluster, t.isClusterEdited = &cluster, true
	}
	return t.cluster
}

// applyConfig stores a configuration whose signer the leader has verified.
func (t *transaction) applyConfig(signed []byte) error {
	if slices.Equal(signed, t.signedConfig) {
		return nil
	}
	config, err := identity.ParseSignedConfig(signed)
	if err != nil {
		return err
	}
	// The history that a restore has lost may have drained and removed groups.
	isFromLostHistory := t.request.IsLeaderConfig && len(t.cluster.ProtectedEpochs) > 0
	if err := t.cluster.Map.CheckConfigChange(t.config, config, isFromLostHistory); err != nil {
		return err
	}
	t.retireRemovedGroups(config)
	t.replaceRemovedGroups(config)
	t.auditRevocations(config)
	t.markRevokedServers(config)
	t.recordRetentionChange(config.Timing.Retention)
	t.storeConfig(config, signed)
	t.appendAudit(catalog.AuditApplyConfig, "", "", fmt.Sprintf("serial=%d", config.Serial))
	return nil
}

func (t *transaction) storeConfig(config *topology.Config, signed []byte) {
	clusterMap := &t.editCluster().Map
	groups := make([]topology.GroupStatus, len(config.Groups))
	for index, group := range config.Groups {
		groups[index] = *cmp.Or(clusterMap.FindGroup(group.ID), &topology.GroupStatus{ID: group.ID, Servers: make([]topology.ServerStatus, config.Shape.GroupSize)})
	}
	clusterMap.Groups, clusterMap.ConfigSerial = groups, config.Serial
	t.config, t.signedConfig = config, signed
	t.storeRecord(configKey, signed)
}

func (t *transaction) changeArbiters(change *ArbiterChange) error {
	if currentIndex := t.cluster.Map.Arbiters.GetIndex(); currentIndex != change.PreviousIndex {
		return errcode.New(errcode.Stale, "the arbiter record has index %d, not %d", currentIndex, change.PreviousIndex)
	}
	next := change.Next
	next.Index = t.logIndex
	t.editCluster().Map.Arbiters = &next
	return nil
}

// addFirstArbiters selects among all groups, because a record changes only while a quorum of its own groups answers.
// A new cluster has no report yet, and gets all groups.
func (t *transaction) addFirstArbiters() {
	clusterMap := &t.editCluster().Map
	clusterMap.Arbiters = &topology.Arbiters{Index: topology.FirstArbiterIndex, Groups: t.config.ListGroupIDs()}
	clusterMap.Arbiters.Groups = clusterMap.SelectArbiterGroups()
}

func (t *transaction) updateServers(update *ServerUpdate) {
	if update.Voters != nil && !slices.Equal(update.Voters, t.cluster.Map.Voters) {
		t.recordFormerVoters(update.Voters)
		t.editCluster().Map.Voters = update.Voters
	}
	for index, group := range t.cluster.Map.Groups {
		reported := update.Groups[group.ID]
		if len(reported) != len(group.Servers) {
			continue
		}
		servers := MergeServerStatuses(group.Servers, reported)
		for slot, previous := range group.Servers {
			if previous.Disk != 0 && previous.Disk != servers[slot].Disk {
				t.retireDisk(topology.ServerID{Group: group.ID, Slot: uint8(slot)}, previous.Disk, catalog.DiskReplaced)
			}
			if servers[slot].Up && (!previous.Up || previous.Disk != servers[slot].Disk) {
				t.clearExposure(servers[slot].Disk)
			}
		}
		if !slices.Equal(servers, group.Servers) {
			t.editCluster().Map.Groups[index].Servers = servers
		}
	}
}

// MergeServerStatuses returns reported, with the current disk wherever the reported one is unknown.
// The slices must have equal lengths.
func MergeServerStatuses(current, reported []topology.ServerStatus) []topology.ServerStatus {
	merged := slices.Clone(reported)
	for slot := range merged {
		merged[slot].Disk = cmp.Or(merged[slot].Disk, current[slot].Disk)
	}
	return merged
}

func (t *transaction) setGroupState(request *catalog.GroupStateRequest) error {
	group := t.config.FindGroup(request.Group)
	if group == nil {
		return errcode.New(errcode.NotFound, "group %s is not in the cluster configuration", request.Group)
	}
	canReceive := func(other topology.GroupID) bool {
		return other != group.ID && t.cluster.Map.FindGroup(other).State != topology.GroupDraining
	}
	if request.State == topology.GroupDraining && !slices.ContainsFunc(t.config.ListZoneGroups(group.Zone), canReceive) {
		return errcode.New(errcode.Precondition, "group %s cannot be drained, because zone %d has no other group to take its placements; add one first", group.ID, group.Zone)
	}
	if err := t.chargeMaintenance(request); err != nil {
		return err
	}
	t.storeGroupState(group.ID, request.State)
	return nil
}

func (t *transaction) storeGroupState(group topology.GroupID, state topology.GroupState) {
	t.editCluster().Map.FindGroup(group).State = state
	t.appendAudit(catalog.AuditSetGroupState, "", "", fmt.Sprintf("group=%s state=%s", group, state))
}

func (t *transaction) setRepairLimits(limits topology.RepairLimits) {
	t.editCluster().Map.Repair = limits
	t.appendAudit(catalog.AuditSetRepairLimits, "", "", fmt.Sprintf("paused=%t bytes_per_second=%d", limits.Paused, limits.BytesPerSecond))
}
