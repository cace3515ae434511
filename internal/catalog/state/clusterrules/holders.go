package clusterrules

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// ChangeHolder makes another machine serve a slot that is down, unless change.IsForced.
// The leader has verified that the machine has that share index.
func (t *Rules) ChangeHolder(change *commands.HolderChange) error {
	server, machine := change.Server, change.Machine
	if _, exists := t.Config.GetAddress(server); !exists || machine != server && (machine.Group != server.Group || t.Config.FindSpare(machine) == nil) {
		return errcode.New(errcode.NotFound, "the configuration has no machine %s for %s", machine, server)
	}
	if t.Cluster.Map.GetHolder(server) != change.PreviousMachine || t.Cluster.Map.GetServer(server).Up && !change.IsForced {
		return errcode.New(errcode.Stale, "%s is up, or %s no longer holds it", server, change.PreviousMachine)
	}
	if version := t.Cluster.Map.Version; change.MapVersion != 0 && change.MapVersion != version {
		return errcode.New(errcode.Stale, "the shares of %s were checked at map version %d, and the version is %d", server.Group, change.MapVersion, version)
	}
	if status := t.Cluster.Map.FindSpare(machine); status != nil && status.Slot != server.Slot {
		return errcode.New(errcode.Permission, "spare %s has taken over slot %d, and so cannot serve as %s", machine, status.Slot, server)
	}
	t.storeHolder(server, machine, change.Disk)
	return nil
}

// isSpareDown reports whether a spare holds server and is down. Its acknowledgements do not count, because the primary may get the
// slot after a completeness check that covers only earlier commits.
func (t *Rules) isSpareDown(server topology.ServerID) bool {
	return !t.Cluster.Map.GetServer(server).Up && t.Cluster.Map.GetHolder(server).IsSpare()
}

// storeHolder retires the previous disk, so that no later commit counts its acknowledgements. disk is 0 if it is unknown.
func (t *Rules) storeHolder(server, machine topology.ServerID, disk topology.DiskID) {
	if previous := t.Cluster.Map.GetServer(server).Disk; previous != 0 && previous != disk {
		t.retireDisk(server, previous, catalog.DiskReplaced)
	}
	isNewSpare := machine.IsSpare() && t.Cluster.Map.FindSpare(machine) == nil
	group := t.EditCluster().Map.FindGroup(server.Group)
	group.Servers, group.Spares = slices.Clone(group.Servers), slices.Clone(group.Spares)
	group.Servers[server.Slot] = topology.ServerStatus{Disk: disk}
	if isNewSpare {
		group.Spares = append(group.Spares, topology.SpareStatus{ID: machine, Slot: server.Slot})
	}
	for index, spare := range group.Spares {
		if spare.Slot == server.Slot {
			group.Spares[index].IsHolder = spare.ID == machine
		}
	}
	t.AppendAudit(catalog.AuditChangeHolder, "", "", fmt.Sprintf("server=%s machine=%s", server, machine))
}

// ReturnSlotsToPrimaries follows a restore whose backup says that spares serve some of voters. The primaries run the catalog, and a
// message for a server goes to its holder, so the catalog would lose these voters, and with them perhaps its quorum.
func (t *Rules) ReturnSlotsToPrimaries(voters []topology.ServerID) {
	for _, voter := range voters {
		if t.Cluster.Map.FindGroup(voter.Group) != nil && t.Cluster.Map.GetHolder(voter).IsSpare() {
			t.storeHolder(voter, voter, 0)
		}
	}
}

// dropRemovedSpares returns the slots of the spares that next lacks to their primaries.
func (t *Rules) dropRemovedSpares(next *topology.Config) {
	for _, id := range t.Config.ListSpares() {
		status := t.Cluster.Map.FindSpare(id)
		if status == nil || next.FindSpare(id) != nil {
			continue
		}
		if server := (topology.ServerID{Group: id.Group, Slot: status.Slot}); status.IsHolder {
			t.storeHolder(server, server, 0)
		}
		group := t.EditCluster().Map.FindGroup(id.Group)
		group.Spares = slices.DeleteFunc(slices.Clone(group.Spares), func(spare topology.SpareStatus) bool { return spare.ID == id })
	}
}

// MergeReportedStatuses returns reported, which has an entry for each slot, with the current disk wherever the reported one is unknown.
// spares is that of the catalog.GroupReport. A slot keeps its status if the machine that answered is not its holder.
func MergeReportedStatuses(clusterMap *topology.Map, group topology.GroupID, reported []topology.ServerStatus,
	spares map[uint8]topology.ServerID,
) []topology.ServerStatus {
	current := clusterMap.FindGroup(group).Servers
	merged := slices.Clone(reported)
	for slot := range merged {
		merged[slot].Disk = cmp.Or(merged[slot].Disk, current[slot].Disk)
		server := topology.ServerID{Group: group, Slot: uint8(slot)}
		machine, isSpare := spares[server.Slot]
		if !isSpare {
			machine = server
		}
		if merged[slot].Up && machine != clusterMap.GetHolder(server) {
			merged[slot] = current[slot]
		}
	}
	return merged
}
