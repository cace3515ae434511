package schema

import "github.com/tinmoor/coset/internal/topology"

// PlacementHistory says where copies of a placement's shares may be, besides on the current disks of its groups and its successor's.
type PlacementHistory struct {
	// FormerTargets are the groups to which the placement was moving before the move got another target.
	FormerTargets []topology.GroupID `cbor:"1,keyasint,omitempty"`
	// Disks holds the last index sequence whose share a disk may have. The disk is retired, or its server has been down
	// since the segment left its group.
	Disks map[topology.DiskID]uint64 `cbor:"2,keyasint,omitempty"`
	// Superseded holds, for each round that has renewed the placement's rows, the disks that may keep the generation which that round
	// replaced, like Disks. Those are the entries of Disks at the end of the round, and the servers that were down then. It needs format 6.
	Superseded map[uint64]map[topology.DiskID]uint64 `cbor:"180,keyasint,omitempty"`
}

// ErasedRound is the key in PlacementHistory.Superseded of the standbys that have erased their old shares. Only their free blocks keep rows.
const ErasedRound = 0

// AddSuperseded records that disk may keep the shares up to lastSequence in the generation that round has replaced.
func (h *PlacementHistory) AddSuperseded(round uint64, disk topology.DiskID, lastSequence uint64) {
	if h.Superseded == nil {
		h.Superseded = map[uint64]map[topology.DiskID]uint64{}
	}
	if h.Superseded[round] == nil {
		h.Superseded[round] = map[topology.DiskID]uint64{}
	}
	h.Superseded[round][disk] = max(h.Superseded[round][disk], lastSequence)
}

// RemoveSuperseded removes disk from the generation that round has replaced.
func (h *PlacementHistory) RemoveSuperseded(round uint64, disk topology.DiskID) {
	delete(h.Superseded[round], disk)
	if len(h.Superseded[round]) == 0 {
		delete(h.Superseded, round)
	}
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
