package catalog

import (
	"github.com/tinmoor/coset/internal/topology"
)

// ScrubProgress is what a group has found in codeword checks.
type ScrubProgress struct {
	// Passes holds the group's last complete pass over each placement. The groups of a placement take turns.
	Passes []ScrubPass `cbor:",omitempty"`
	// InconsistentSegmentCount counts the segments with wrong shares that only a client can identify or replace.
	InconsistentSegmentCount int64 `cbor:",omitempty"`
	// InconsistentPrefixes holds the first 8 bytes of their IDs, because several groups report each.
	InconsistentPrefixes []uint64 `cbor:",omitempty"`
	// ReplacedShareCount counts the unverified shares that the current coordinator has replaced.
	ReplacedShareCount int64 `cbor:",omitempty"`
}

// ScrubPass says that every stored share of every segment that Placement had at StartedAt has been checked since.
type ScrubPass struct {
	_         struct{} `cbor:",toarray"`
	Placement topology.PlacementID
	StartedAt Timestamp
}
