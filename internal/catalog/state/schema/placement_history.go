package schema

import "github.com/tinmoor/coset/internal/topology"

// PlacementHistory says where copies of a placement's shares may be, besides on the current disks of its groups and its successor's.
type PlacementHistory struct {
	// FormerTargets are the groups to which the placement was moving before the move got another target.
	FormerTargets []topology.GroupID `cbor:"1,keyasint,omitempty"`
	// Disks holds the last index sequence whose share a disk may have. The disk is retired, or its server has been down
	// since the segment left its group.
	Disks map[topology.DiskID]uint64 `cbor:"2,keyasint,omitempty"`
}

func MakePlacementHistoryKey(placement topology.PlacementID) []byte {
	return MakeKey(TablePlacementHistory, uint64(placement))
}

// RecentRetirement is a disk that left during UploadEpoch. It is kept at least until that epoch closes.
type RecentRetirement struct {
	_           struct{} `cbor:",toarray"`
	Disk        topology.DiskID
	Server      topology.ServerID
	UploadEpoch uint64
	// MapVersion is the Version of the first map without Disk.
	MapVersion uint64
}
