package commands

import (
	"slices"

	"github.com/tinmoor/coset/internal/topology"
)

// LocationUpdate is what the leader's probes have shown about unconfirmed segments of one placement.
type LocationUpdate struct {
	// Placement has the groups that were probed.
	Placement topology.Placement
	// ExaminedSequence, unless it is 0, confirms the unexamined segments up to it for which no update has had a location.
	ExaminedSequence uint64
	Locations        []SegmentLocation
	Merges           []SegmentMerge `cbor:",omitempty"`
}

// SegmentMerge says that only the union of two placements has enough shares of the segment of one index entry.
// A move from Source to Target reads both.
type SegmentMerge struct {
	Sequence       uint64
	Source, Target []topology.GroupID
}

// MatchesMove reports whether placement has the groups of Source, and its successor the other groups of Target.
func (m *SegmentMerge) MatchesMove(clusterMap *topology.Map, placement *topology.Placement) bool {
	successor := clusterMap.FindPlacement(placement.Successor)
	return successor != nil && slices.Equal(placement.Groups, m.Source) && !slices.ContainsFunc(m.Target, func(group topology.GroupID) bool {
		return !placement.HasGroup(group) && !successor.HasGroup(group)
	})
}

// SegmentLocation says which groups hold the segment of one index entry.
type SegmentLocation struct {
	_        struct{} `cbor:",toarray"`
	Sequence uint64
	// Groups is nil if the segment stays at its placement.
	Groups []topology.GroupID
	// IsConfirmed means that the shares in these groups satisfy the write rule.
	IsConfirmed bool
}
