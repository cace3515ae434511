// Package topology describes zones, groups, servers and placements: the CA-signed Config, which is trusted,
// and the catalog's Map, which is not.
package topology

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/tinmoor/coset/internal/errcode"
)

// GroupID identifies a local group.
type GroupID uint16

// String returns the group's name, such as g03.
func (g GroupID) String() string { return fmt.Sprintf("g%02d", uint16(g)) }

// ServerID identifies a server by its group and its slot in that group.
type ServerID struct {
	_     struct{} `cbor:",toarray"`
	Group GroupID
	Slot  uint8
}

// String returns the server's name, such as g03s07, or g03x00 for a spare.
func (s ServerID) String() string {
	if s.IsSpare() {
		return fmt.Sprintf("%sx%02d", s.Group, s.GetSpareNumber())
	}
	return fmt.Sprintf("%ss%02d", s.Group, s.Slot)
}

// MarshalText implements encoding.TextMarshaler.
func (s ServerID) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ServerID) UnmarshalText(text []byte) (err error) {
	*s, err = ParseServerID(string(text))
	return err
}

// Compare orders servers by group, then slot.
func (s ServerID) Compare(other ServerID) int {
	return cmp.Or(cmp.Compare(s.Group, other.Group), cmp.Compare(s.Slot, other.Slot))
}

// ParseGroupID parses a name such as g03, in either letter case.
func ParseGroupID(name string) (GroupID, error) {
	digits, hasPrefix := strings.CutPrefix(strings.ToLower(name), "g")
	group, err := strconv.ParseUint(digits, 10, 16)
	if !hasPrefix || err != nil {
		return 0, errcode.New(errcode.Invalid, "group name %q is not of the form g03", name)
	}
	return GroupID(group), nil
}

// ParseServerID parses a name such as g03s07 or g03x00, in either letter case.
func ParseServerID(name string) (ServerID, error) {
	groupName, digits, hasSlot := strings.Cut(strings.ToLower(name), "s")
	if !hasSlot {
		groupName, digits, _ = strings.Cut(groupName, "x")
	}
	group, groupErr := ParseGroupID(groupName)
	slot, slotErr := strconv.ParseUint(digits, 10, 7)
	if groupErr != nil || slotErr != nil {
		return ServerID{}, errcode.New(errcode.Invalid, "server name %q is not of the form g03s07", name)
	}
	if !hasSlot {
		return NewSpareID(group, int(slot)), nil
	}
	return ServerID{Group: group, Slot: uint8(slot)}, nil
}

// DiskID is drawn at random when a server initializes an empty data directory. Zero means unknown or none.
type DiskID uint64

// PlacementID identifies a placement. IDs start at 1, grow and are never reused, so an ID is also the placement epoch.
type PlacementID uint32
