package topology

import "slices"

const (
	// MinArbiterGroupCount is the size of the smallest set of arbiter groups.
	MinArbiterGroupCount = 5
	// FirstArbiterIndex is the index of the first record of a cluster.
	FirstArbiterIndex = 1
)

// Arbiters names the groups whose servers count for the catalog's lease, for a cold start, and for a recovery or restore.
// It is immutable. journal/decisions/arbiter-groups.md has the protocol and its proof.
type Arbiters struct {
	// Index is the log index of the record. Log indexes grow across recoveries, so it orders all records.
	Index uint64
	// Groups is sorted.
	Groups []GroupID
	// OutgoingGroups is the previous set during a change. Both sets then count, each by itself.
	OutgoingGroups []GroupID `cbor:",omitempty"`
}

// GetIndex returns Index, or 0 for nil.
func (w *Arbiters) GetIndex() uint64 {
	if w == nil {
		return 0
	}
	return w.Index
}

// ListSets returns Groups, and OutgoingGroups during a change.
func (w *Arbiters) ListSets() [][]GroupID {
	if w.OutgoingGroups == nil {
		return [][]GroupID{w.Groups}
	}
	return [][]GroupID{w.Groups, w.OutgoingGroups}
}

// IsEqual reports whether both records are the same.
func (w *Arbiters) IsEqual(other *Arbiters) bool {
	return w.Index == other.Index && slices.Equal(w.Groups, other.Groups) && slices.Equal(w.OutgoingGroups, other.OutgoingGroups)
}

// IsValid reports whether each set has MinArbiterGroupCount to MaxGroupCount distinct groups in ascending order.
func (w *Arbiters) IsValid() bool {
	return !slices.ContainsFunc(w.ListSets(), func(groups []GroupID) bool {
		return len(groups) < MinArbiterGroupCount || len(groups) > MaxGroupCount || !slices.IsSorted(groups) ||
			len(slices.Compact(slices.Clone(groups))) < len(groups)
	})
}

// SelectNewerArbiters returns the record with the higher index. Either may be nil.
func SelectNewerArbiters(a, b *Arbiters) *Arbiters {
	if b.GetIndex() > a.GetIndex() {
		return b
	}
	return a
}

// HasGroup reports whether group is in either set. It is false for nil.
func (w *Arbiters) HasGroup(group GroupID) bool {
	return w != nil && (slices.Contains(w.Groups, group) || slices.Contains(w.OutgoingGroups, group))
}

// SelectArbiterGroups returns the groups that are installed, in use and not draining, or those of m.Arbiters if they are too few.
// A group is installed once all but ExtraLossCount of its servers have reported a disk. It is in use while it has a placement
// or a running server. m.Arbiters must not be nil.
func (m *Map) SelectArbiterGroups() (groups []GroupID) {
	hasPlacement := map[GroupID]bool{}
	for _, placement := range m.Placements {
		for _, group := range placement.Groups {
			hasPlacement[group] = true
		}
	}
	for _, group := range m.Groups {
		installedCount, isInUse := 0, hasPlacement[group.ID]
		for _, server := range group.Servers {
			if isInUse = isInUse || server.Up; server.Disk != 0 {
				installedCount++
			}
		}
		isInstalled := installedCount >= len(group.Servers)-ExtraLossCount ||
			installedCount > 0 && (hasPlacement[group.ID] || slices.Contains(m.Arbiters.Groups, group.ID))
		if isInstalled && isInUse && group.State != GroupDraining {
			groups = append(groups, group.ID)
		}
	}
	if len(groups) < MinArbiterGroupCount {
		return m.Arbiters.Groups
	}
	return groups
}

// ListGroupIDs returns the ID of every group in ascending order.
func (c *Config) ListGroupIDs() []GroupID {
	ids := make([]GroupID, len(c.Groups))
	for index, group := range c.Groups {
		ids[index] = group.ID
	}
	return ids
}

// CountArbiterQuorum returns the size of a quorum of the servers of groupCount groups. Two quorums share more servers than one group has.
func CountArbiterQuorum(groupCount, groupSize int) int { return (groupCount+1)*groupSize/2 + 1 }

// GetRevokedSerial returns the highest revoked certificate serial of server, or 0.
func (c *Config) GetRevokedSerial(server ServerID) uint64 {
	return c.Revocations["server/"+server.String()]
}

// ListReplacedServers returns the servers of c to which next gives another address, or whose certificate it revokes.
func (c *Config) ListReplacedServers(next *Config) []ServerID {
	return slices.DeleteFunc(c.ListServers(), func(server ServerID) bool {
		address, _ := c.GetAddress(server)
		nextAddress, exists := next.GetAddress(server)
		return !exists || nextAddress == address && next.GetRevokedSerial(server) == c.GetRevokedSerial(server)
	})
}

// IsInstalled reports whether group is an arbiter group or has reported a disk. No other group can hold a share.
func (m *Map) IsInstalled(group GroupID) bool {
	status := m.FindGroup(group)
	return m.Arbiters.HasGroup(group) || status != nil && slices.ContainsFunc(status.Servers, func(server ServerStatus) bool { return server.Disk != 0 })
}

// ListLockKeepers returns the servers of one set of arbiter groups that store the lock log: one for each share index, from the
// groups of its zone in turn. So neither the loss of a zone nor a stop of one slot in every group affects more than a fifth of them.
func (c *Config) ListLockKeepers(arbiterGroups []GroupID) (keepers []ServerID) {
	for zone := range c.Shape.ZoneCount {
		groups := slices.DeleteFunc(slices.Clone(c.ListZoneGroups(zone)), func(group GroupID) bool { return !slices.Contains(arbiterGroups, group) })
		if len(groups) == 0 {
			continue
		}
		for slot := range c.Shape.GroupSize {
			keepers = append(keepers, ServerID{Group: groups[slot%len(groups)], Slot: uint8(slot)})
		}
	}
	return keepers
}

// CountLockWriteQuorum returns the number of keepers that must store a change of a lock before it is acknowledged.
func CountLockWriteQuorum(keeperCount int) int { return (2*keeperCount + 2) / 3 }
