package topology

import (
	"crypto/ed25519"
	"slices"

	"github.com/tinmoor/coset/internal/errcode"
)

const (
	// firstSpareSlot is the Slot in the ID of a group's spare x00. It is above the slots of every Shape.
	firstSpareSlot = 128
	// SpareNumberCount limits the spares that a group can ever have, because no name is used twice.
	SpareNumberCount = 128
	// MaxSpareCount limits the spares that a group has at one time.
	MaxSpareCount = 8
	// maxRegistryDepth is the number of groups that each zone has in the registry of a cluster with enough groups.
	maxRegistryDepth = 2
)

// Spare is a machine of a group that has no share index until a takeover gives it one; see journal/decisions/dead-servers.md.
type Spare struct {
	ID      ServerID
	Address string
	// PublicKey verifies the spare's claim, which outlasts its certificate and the CA.
	PublicKey ed25519.PublicKey
	// RevokedSerials holds, by slot, the result of GetRevokedSerial when the spare was added. No such certificate signs its takeover.
	RevokedSerials []uint64
}

// SpareStatus describes a spare that has shown the catalog its takeover of Slot.
type SpareStatus struct {
	ID   ServerID
	Slot uint8
	// IsHolder is set while the spare serves in place of the slot's primary, the machine that the CA has certified for it.
	IsHolder bool
}

// NewSpareID returns the ID of a spare. number must be below SpareNumberCount.
func NewSpareID(group GroupID, number int) ServerID {
	return ServerID{Group: group, Slot: uint8(firstSpareSlot + number)}
}

// IsSpare reports whether s names a spare, such as g03x00. Such an ID has no share index.
func (s ServerID) IsSpare() bool { return s.Slot >= firstSpareSlot }

// GetSpareNumber returns the number in a spare's name.
func (s ServerID) GetSpareNumber() int { return int(s.Slot) - firstSpareSlot }

// FindSpare returns the spare with the given ID, or nil.
func (c *Config) FindSpare(id ServerID) *Spare {
	if group := c.FindGroup(id.Group); group != nil {
		if index := slices.IndexFunc(group.Spares, func(spare Spare) bool { return spare.ID == id }); index >= 0 {
			return &group.Spares[index]
		}
	}
	return nil
}

// AddSpare adds a spare to a group of a configuration that is not yet signed.
func (c *Config) AddSpare(id ServerID, address string, publicKey ed25519.PublicKey) {
	spare, group := Spare{ID: id, Address: address, PublicKey: publicKey}, c.FindGroup(id.Group)
	for _, server := range c.ListGroupServers(id.Group) {
		spare.RevokedSerials = append(spare.RevokedSerials, c.GetRevokedSerial(server))
	}
	group.Spares = append(group.Spares, spare)
	slices.SortFunc(group.Spares, func(a, b Spare) int { return a.ID.Compare(b.ID) })
}

// ListSpares returns the IDs of all spares in ascending order.
func (c *Config) ListSpares() (ids []ServerID) {
	for _, group := range c.Groups {
		for _, spare := range group.Spares {
			ids = append(ids, spare.ID)
		}
	}
	return ids
}

// ListGroupMachines returns the servers of a group of the configuration by slot, and then its spares.
func (c *Config) ListGroupMachines(group GroupID) []ServerID {
	machines := c.ListGroupServers(group)
	for _, spare := range c.FindGroup(group).Spares {
		machines = append(machines, spare.ID)
	}
	return machines
}

// GetMachineAddress is GetAddress for a server's primary or for a spare.
func (c *Config) GetMachineAddress(machine ServerID) (string, bool) {
	if spare := c.FindSpare(machine); spare != nil {
		return spare.Address, true
	}
	return c.GetAddress(machine)
}

// CountTakeoverSigners returns the number of primaries that sign a takeover. With the spare, they have the rank of their zone.
func (c *Config) CountTakeoverSigners() int { return c.Shape.GroupSize - 2 }

// GetRegistry returns the servers that record the claims of spares, and the size of their quorum. Two quorums share servers of
// more distinct share indexes than any set below rank Dimension has: 66 of 75, or 132 of 150.
func (c *Config) GetRegistry() (registrars []ServerID, quorumSize int) {
	depth := maxRegistryDepth
	for zone := range c.Shape.ZoneCount {
		depth = min(depth, len(c.ListZoneGroups(zone)))
	}
	for zone := range c.Shape.ZoneCount {
		for _, group := range c.ListZoneGroups(zone)[:depth] {
			registrars = append(registrars, c.ListGroupServers(group)...)
		}
	}
	return registrars, depth * ((c.CountShares() + c.countSharedIndexes() + 1) / 2)
}

// countSharedIndexes returns the number of share indexes from which every set has rank Dimension.
func (c *Config) countSharedIndexes() int { return c.Dimension + (c.Dimension-1)/(c.Shape.GroupSize-1) }

// IsRegistryQuorum reports whether answered, which are distinct registrars, suffice for a round. From catalog format 6 on, all but
// one server of each zone's first group do, so that second groups that are not installed block nothing. Every other quorum has
// enough of those servers to share countSharedIndexes with such a set: 58 of 75, which the loss of a group plus 2 leaves.
func (c *Config) IsRegistryQuorum(answered []ServerID) bool {
	firstGroupServerCount := 0
	for _, server := range answered {
		if c.ListZoneGroups(c.FindGroup(server.Group).Zone)[0] == server.Group {
			firstGroupServerCount++
		}
	}
	_, quorumSize := c.GetRegistry()
	return len(answered) >= quorumSize && firstGroupServerCount > c.countSharedIndexes() || c.HasCatalogFormat6() && firstGroupServerCount >= c.CountShares()-1
}

func (c *Config) validateSpares(group *Group) error {
	if len(group.Spares) > MaxSpareCount {
		return errcode.New(errcode.Config, "group %s has %d spares; the limit is %d", group.ID, len(group.Spares), MaxSpareCount)
	}
	for index, spare := range group.Spares {
		if !spare.ID.IsSpare() || spare.ID.Group != group.ID || index > 0 && group.Spares[index-1].ID.Slot >= spare.ID.Slot {
			return errcode.New(errcode.Config, "spare %s is repeated, out of order or not of group %s", spare.ID, group.ID)
		}
		if len(spare.PublicKey) != ed25519.PublicKeySize || len(spare.RevokedSerials) != c.Shape.GroupSize {
			return errcode.New(errcode.Config, "spare %s lacks its public key or the revoked serials of its group", spare.ID)
		}
	}
	return nil
}

// FindSpare returns the status of a spare, or nil if the catalog knows no takeover of it.
func (m *Map) FindSpare(id ServerID) *SpareStatus {
	if group := m.FindGroup(id.Group); group != nil {
		if index := slices.IndexFunc(group.Spares, func(spare SpareStatus) bool { return spare.ID == id }); index >= 0 {
			return &group.Spares[index]
		}
	}
	return nil
}

// CountUpPrimaries returns the number of slots of a group that are up and that no spare holds. Only those can sign a takeover.
func (m *Map) CountUpPrimaries(id GroupID) int {
	group := m.FindGroup(id)
	count := group.CountUpServers()
	for _, spare := range group.Spares {
		if spare.IsHolder && group.Servers[spare.Slot].Up {
			count--
		}
	}
	return count
}

// GetHolder returns the machine that serves as server: a spare, or server itself for its primary. m may be nil.
func (m *Map) GetHolder(server ServerID) ServerID {
	if m == nil {
		return server
	}
	if group := m.FindGroup(server.Group); group != nil {
		for _, spare := range group.Spares {
			if spare.IsHolder && spare.Slot == server.Slot {
				return spare.ID
			}
		}
	}
	return server
}

// CollectSpareHolders returns the results of GetHolder that are spares.
func (m *Map) CollectSpareHolders() map[ServerID]ServerID {
	holders := map[ServerID]ServerID{}
	for _, group := range m.Groups {
		for _, spare := range group.Spares {
			if spare.IsHolder {
				holders[ServerID{Group: group.ID, Slot: spare.Slot}] = spare.ID
			}
		}
	}
	return holders
}

// checkSpareAddresses refuses to give the machine of a spare that has a share index to a server of another.
func (m *Map) checkSpareAddresses(current, next *Config) error {
	for _, id := range current.ListSpares() {
		status, address := m.FindSpare(id), current.FindSpare(id).Address
		if status == nil {
			continue
		}
		for _, machine := range append(next.ListServers(), next.ListSpares()...) {
			if other, _ := next.GetMachineAddress(machine); other == address && machine != id && machine != (ServerID{Group: id.Group, Slot: status.Slot}) {
				return errcode.New(errcode.Precondition, "%s gets the address %s of spare %s, which has the shares of slot %d; "+
					"a machine must never hold two share indexes", machine, address, id, status.Slot)
			}
		}
	}
	return nil
}
