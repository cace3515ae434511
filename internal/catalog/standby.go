package catalog

import (
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// StandbyReport is what a machine that holds no slot sends to the leader periodically: a spare, or a primary that a spare has replaced.
type StandbyReport struct {
	// Disk is 0 for a spare without a takeover.
	Disk topology.DiskID `cbor:",omitempty"`
	// ClaimedSlot is set once such a spare has signed its claim.
	ClaimedSlot *uint8 `cbor:",omitempty"`
	// Space is nil in the reports of release 0.5.0.
	Space *StandbySpace `cbor:",omitempty"`
	// OverdueSlots holds the slots of the group that the machine has seen down for too long.
	OverdueSlots []uint8 `cbor:",omitempty"`
	// Problem says why a spare's last attempt at a takeover failed.
	Problem string `cbor:",omitempty"`
	// HasNeededShare means that the machine stores a share that an unreadable segment needs, and that the holder of its slot lacks.
	HasNeededShare bool           `cbor:",omitempty"`
	Details        StandbyDetails `cbor:",omitzero"`
}

// StandbyDetails is what an inspection tells of a holder. No call reaches a standby, so it reports this itself. Release 0.5.0 sends none.
type StandbyDetails struct {
	// MaxCatalogFormat, BootID, RegisteredCount, TakeoverIssuers and Uptime are those of membership.Status.
	MaxCatalogFormat int           `cbor:",omitempty"`
	BootID           uint64        `cbor:",omitempty"`
	RegisteredCount  int64         `cbor:",omitempty"`
	TakeoverIssuers  []string      `cbor:",omitempty"`
	Uptime           time.Duration `cbor:",omitempty"`
	// ErasedRound is the latest round of renewal after which the machine has erased all rejected generations.
	ErasedRound uint64 `cbor:",omitempty"`
	// ErasedCount counts the shares of which this process has erased such generations. It shows progress.
	ErasedCount int64 `cbor:",omitempty"`
}

// StandbySpace describes the disk of a machine that holds no slot.
type StandbySpace struct {
	// IsFull and SpareBytes are MemberReport's Full and SpareBytes.
	IsFull     bool
	SpareBytes int64
	// ShareCount and ShareBytes sum the shares that the machine stores.
	ShareCount, ShareBytes int64
}

// HasRoomFor reports whether the disk can take the part of required that it lacks, and then a further share. Unknown space has room.
func (s *StandbySpace) HasRoomFor(required PlacementTotals) bool {
	if s == nil {
		return true
	}
	missing := PlacementTotals{
		SegmentCount: max(0, required.SegmentCount-s.ShareCount),
		ShareBytes:   max(0, required.ShareBytes-s.ShareBytes),
	}
	return !s.IsFull && (s.SpareBytes == 0 || s.SpareBytes >= missing.EstimateDiskBytes())
}

// StandbyUpdate is the leader's reply to a StandbyReport.
type StandbyUpdate struct {
	// AssignedSlot is the overdue slot that a spare without a takeover should take. No other machine stands by for it.
	AssignedSlot *uint8 `cbor:",omitempty"`
	// DeadLogCursor is that of GroupUpdate.
	DeadLogCursor uint64
	// HasUnreadableSegment means that a segment that lacks a share in the machine's group has a rank below its dimension.
	HasUnreadableSegment bool `cbor:",omitempty"`
}

// StandbyStatus describes a machine that has recently sent a StandbyReport.
type StandbyStatus struct {
	Machine topology.ServerID
	// Slot is the only one that the machine can serve, or nil for a free spare.
	Slot    *uint8 `cbor:",omitempty"`
	Problem string `cbor:",omitempty"`
	// Disk and Details are those of its last report.
	Disk    topology.DiskID `cbor:",omitempty"`
	Details StandbyDetails  `cbor:",omitzero"`
}

// HasAllStandbys reports whether Standbys names every one that runs. A new leader needs time for their reports.
// There are as many machines without a slot as config has spares.
func (s *Status) HasAllStandbys(config *topology.Config) bool {
	return len(s.Standbys) >= len(config.ListSpares()) || s.TermDuration >= GetStandbyTimeout(&config.Timing)
}

// FindStandby returns the entry of machine in Standbys, or nil.
func (s *Status) FindStandby(machine topology.ServerID) *StandbyStatus {
	index := slices.IndexFunc(s.Standbys, func(standby StandbyStatus) bool { return standby.Machine == machine })
	if index < 0 {
		return nil
	}
	return &s.Standbys[index]
}

// ReportStandbyEndpoint is served by the leader.
var ReportStandbyEndpoint = newEndpoint[StandbyReport, StandbyUpdate](0x2a0, transport.Interactive)

// GetStandbyInterval returns the time between two StandbyReports of a machine.
func GetStandbyInterval(timing *topology.Timing) time.Duration {
	return min(max(timing.GracePeriod/40, 250*time.Millisecond), 5*time.Second)
}

// GetStandbyTimeout returns the time without a StandbyReport after which a machine counts as down.
func GetStandbyTimeout(timing *topology.Timing) time.Duration {
	return GroupReportTimeout + 3*GetStandbyInterval(timing)
}
