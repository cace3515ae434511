package catalog

import "github.com/tinmoor/coset/internal/topology"

// ScrubProgress is what a group's coordinator has found in codeword checks since it started.
type ScrubProgress struct {
	// Passes holds the coordinator's last complete pass over each placement. The groups of a placement take turns.
	Passes []ScrubPass `cbor:",omitempty"`
	// InconsistentSegmentCount counts the segments with wrong shares that only a client can identify or replace.
	InconsistentSegmentCount int64 `cbor:",omitempty"`
	ReplacedShareCount       int64 `cbor:",omitempty"`
}

// ScrubPass says that every segment that Placement had at StartedAt has been checked since.
type ScrubPass struct {
	_         struct{} `cbor:",toarray"`
	Placement topology.PlacementID
	StartedAt Timestamp
}
