package planner

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
)

// Segment is the part of a segment's shares from Offset to ShareLength.
type Segment struct {
	*catalog.IndexEntry
	// Offset is 0, or for an extent the length that needs no work.
	Offset int64
	// IsKeyOnly limits the part to the key block.
	IsKeyOnly bool
	// Position orders the segments as they lie on the holders' disks.
	Position uint64
}

// GetByteCount returns the length of the part in one share.
func (s *Segment) GetByteCount() int64 {
	if s.IsKeyOnly {
		return segment.KeyBlockSize
	}
	return s.ShareLength - s.Offset
}

// SetOffset sets the Offset of an extent to the lowest of lengths, which servers have stated, if that ends a block of the share.
func (s *Segment) SetOffset(lengths []int64) {
	if s.Offset = 0; len(lengths) > 0 && s.Descriptor.IsExtent {
		if lowest := slices.Min(lengths); lowest > 0 && lowest < s.ShareLength && segment.IsBlockStart(lowest) {
			s.Offset = lowest
		}
	}
}

// Kind is what the jobs of a Batch do.
type Kind uint8

// The kinds of Batch.
const (
	// Rebuild gives the targets shares that they lack.
	Rebuild Kind = iota
	// Check has no targets. It tests that the holders' shares form a codeword.
	Check
	// Replacement gives the targets shares in place of their unverified ones.
	Replacement
)

// Batch is a set of segments with one dimension, whose jobs have the same members.
type Batch struct {
	Kind Kind
	Code *mrlrc.Code
	// Placement has the segments in its index.
	Placement topology.PlacementID
	Segments  []Segment
	// Holders take part in the check. Candidates are those that may help, the preferred ones first.
	// They determine the shares of Targets, and have none of their indexes.
	Holders, Candidates []topology.ServerID
	// Targets are in one group.
	Targets []topology.ServerID
	// Verifiers, in a Check, are the holders with unverified shares.
	Verifiers []topology.ServerID
	// Suspects have contradicted the holders, and get no role if a plan exists without them.
	Suspects []topology.ServerID
	// Margin is the lowest rank - k of a Rebuild.
	Margin int
	// FollowsRebuild gives a batch of the scrub the priority of a rebuild, so that it finds the new shares in the page cache.
	FollowsRebuild bool
}

// GetByteCount returns the bytes per share index.
func (b *Batch) GetByteCount() (byteCount int64) {
	for position := range b.Segments {
		byteCount += b.Segments[position].GetByteCount()
	}
	return byteCount
}

// IsLocal reports whether the targets' group has all candidates.
func (b *Batch) IsLocal() bool {
	return b.Kind == Rebuild && !slices.ContainsFunc(b.Candidates, func(server topology.ServerID) bool { return server.Group != b.Targets[0].Group })
}

// CanShareJobs reports whether one job may hold ranges of both batches. Their placements may differ.
func (b *Batch) CanShareJobs(other *Batch) bool {
	return b.IsLocal() && other.IsLocal() && b.Code == other.Code && slices.Equal(b.Targets, other.Targets)
}

// SelectSegments returns a copy of b with other segments.
func (b *Batch) SelectSegments(segments []Segment) *Batch {
	part := *b
	part.Segments = segments
	return &part
}

// ListEntries returns the index entries of segments.
func ListEntries(segments []Segment) []*catalog.IndexEntry {
	entries := make([]*catalog.IndexEntry, len(segments))
	for position := range segments {
		entries[position] = segments[position].IndexEntry
	}
	return entries
}
