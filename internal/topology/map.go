package topology

import (
	"cmp"
	"slices"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
)

// Map is the catalog's dynamic view of the cluster. It is not signed: it decides availability, never secrecy.
// A published Map is immutable.
type Map struct {
	// Version grows with every change.
	Version uint64
	// ConfigSerial is the serial of the newest signed Config that the catalog stores.
	ConfigSerial uint64
	// UploadEpoch is the epoch for new segments. Epochs below FirstOpenEpoch are closed.
	UploadEpoch, FirstOpenEpoch uint64
	// Groups is sorted by ID.
	Groups []GroupStatus
	// Placements is sorted by ID. LastPlacementID is the highest ID ever allocated.
	Placements      []Placement
	LastPlacementID PlacementID
	// Voters are the members of the catalog's Raft cluster.
	Voters []ServerID
	Repair RepairLimits
	// CertificateEpoch grows whenever certificates are published. Each process then looks for its own.
	CertificateEpoch uint64 `cbor:",omitempty"`
	// Origin identifies the catalog to the share stores.
	Origin CatalogOrigin `cbor:",omitempty"`
	// RestoreEpoch is the first upload epoch after the last restore or lossy recovery, or 0. HasProtectedShares is set from then
	// until the release of the lost shares.
	RestoreEpoch       uint64 `cbor:",omitempty"`
	HasProtectedShares bool   `cbor:",omitempty"`
	// RenewalRound is the catalog's sequence at the start of the latest round of renewal, or 0.
	RenewalRound uint64 `cbor:",omitempty"`
	// EndedRenewalRound is the RenewalRound of the latest round that has ended. It is 0 before format 6.
	EndedRenewalRound uint64 `cbor:",omitempty"`
	// CatalogFormat is 0 before format 5; see HasFormat6.
	CatalogFormat int `cbor:",omitempty"`
	// Arbiters is nil before format 5.
	Arbiters *Arbiters `cbor:",omitempty"`
	// RevocationSequence is that of the last revocation of a prefix grant that no client has sent to the servers. It needs format 6.
	RevocationSequence uint64 `cbor:",omitempty"`
	// VoterBytes is about the disk space that a new voter needs. It is 0 for a small catalog, and before format 6.
	VoterBytes int64 `cbor:",omitempty"`
}

// MayHaveGenerations reports whether any share may have been renewed. A restore may have lost the record of that.
func (m *Map) MayHaveGenerations() bool {
	return m != nil && (m.RenewalRound != 0 || m.RestoreEpoch != 0)
}

// IsRenewalRunning reports whether a round of renewal has work left. It is false before format 6, and for a nil m.
func (m *Map) IsRenewalRunning() bool {
	return m != nil && m.HasFormat6() && m.EndedRenewalRound < m.RenewalRound
}

// AwaitsVerification reports whether an operation cannot end until the unverified shares in group are verified: a round of renewal,
// or the drain of another group of its zone. m may be nil.
func (m *Map) AwaitsVerification(config *Config, group GroupID) bool {
	own := config.FindGroup(group)
	if m == nil || own == nil {
		return false
	}
	return m.IsRenewalRunning() || slices.ContainsFunc(m.Groups, func(status GroupStatus) bool {
		other := config.FindGroup(status.ID)
		return status.State == GroupDraining && other != nil && other.Zone == own.Zone && other.ID != group
	})
}

// AcceptsUnverifiedShares reports whether a check among the servers of a placement verifies the shares in group at once, and not only
// after a scrub interval. That wait is for servers that may return and contradict them, so it needs ListAbsentServers to be empty.
func (m *Map) AcceptsUnverifiedShares(config *Config, group GroupID) bool {
	return m.AwaitsVerification(config, group) && len(m.ListAbsentServers()) == 0
}

// ListAbsentServers returns the servers that are down, and have a disk that may hold shares.
func (m *Map) ListAbsentServers() (servers []ServerID) {
	for _, group := range m.Groups {
		for slot, status := range group.Servers {
			if !status.Up && status.Disk != 0 {
				servers = append(servers, ServerID{Group: group.ID, Slot: uint8(slot)})
			}
		}
	}
	return servers
}

// GroupState is the operator's intent for a group.
type GroupState uint8

// The group states.
const (
	// GroupActive holds placements, which move away if the group stays down beyond the grace period.
	GroupActive GroupState = iota
	// GroupMaintenance keeps its placements however long it is down.
	GroupMaintenance
	// GroupDraining moves all its placements to the other groups of its zone.
	GroupDraining
)

// String returns "active", "maintenance" or "draining".
func (s GroupState) String() string {
	switch s {
	case GroupMaintenance:
		return "maintenance"
	case GroupDraining:
		return "draining"
	default:
		return "active"
	}
}

// GroupStatus is the state of a group and of its servers, by slot.
type GroupStatus struct {
	ID      GroupID
	State   GroupState
	Servers []ServerStatus
	// Spares is empty before format 5.
	Spares []SpareStatus `cbor:",omitempty"`
}

// CountUpServers returns the number of the group's servers that are up.
func (g *GroupStatus) CountUpServers() (count int) {
	for _, server := range g.Servers {
		if server.Up {
			count++
		}
	}
	return count
}

// ServerStatus is the liveness and the registered disk of a server.
type ServerStatus struct {
	_    struct{} `cbor:",toarray"`
	Up   bool
	Disk DiskID
	// Full is set while the server refuses client writes for lack of space.
	Full bool
}

// RepairLimits are the operator's live settings for repair.
type RepairLimits struct {
	Paused bool
	// BytesPerSecond limits the rebuilt bytes of each target group. Zero means no fixed limit.
	BytesPerSecond int64
}

// FindGroup returns the status of the group with the given ID, or nil.
func (m *Map) FindGroup(id GroupID) *GroupStatus {
	index, found := slices.BinarySearchFunc(m.Groups, id, func(group GroupStatus, id GroupID) int { return cmp.Compare(group.ID, id) })
	if !found {
		return nil
	}
	return &m.Groups[index]
}

// GetServer returns the status of server. An unknown server is down.
func (m *Map) GetServer(server ServerID) ServerStatus {
	group := m.FindGroup(server.Group)
	if group == nil || int(server.Slot) >= len(group.Servers) {
		return ServerStatus{}
	}
	return group.Servers[server.Slot]
}

// FindPlacement returns the placement with the given ID, or nil.
func (m *Map) FindPlacement(id PlacementID) *Placement {
	index, found := slices.BinarySearchFunc(m.Placements, id, func(placement Placement, id PlacementID) int { return cmp.Compare(placement.ID, id) })
	if !found {
		return nil
	}
	return &m.Placements[index]
}

// GetLiveShares returns the share indexes of placement whose servers are up.
func (m *Map) GetLiveShares(config *Config, placement *Placement) mrlrc.ShareSet {
	var live mrlrc.ShareSet
	for index, server := range placement.ListServers(config) {
		if m.GetServer(server).Up {
			live.Add(index)
		}
	}
	return live
}
