// Package extent computes with byte ranges of shares and logs.
package extent

import (
	"cmp"
	"slices"
)

// Extent is the half-open byte range from Start to End.
type Extent struct{ Start, End int64 }

// New returns the extent from start to end.
func New(start, end int64) Extent { return Extent{start, end} }

// Add adds an extent to a sorted list of disjoint extents, and merges those that it touches.
func Add(extents []Extent, added Extent) []Extent {
	first := findExtent(extents, added.Start)
	last := first
	for ; last < len(extents) && extents[last].Start <= added.End; last++ {
		added = Extent{min(added.Start, extents[last].Start), max(added.End, extents[last].End)}
	}
	return slices.Replace(extents, first, last, added)
}

// BlockSize is the usual unit in which a file system allocates, reads and loses data.
const BlockSize = 4 << 10

// AlignToBlock returns the start of the disk block that holds offset.
func AlignToBlock(offset int64) int64 { return offset &^ (BlockSize - 1) }

// GetWholeBlockBytes returns the space that a hole over the extent frees.
func (e Extent) GetWholeBlockBytes() int64 {
	return max(0, AlignToBlock(e.End)-AlignToBlock(e.Start+BlockSize-1))
}

// findExtent returns the position of the first of sorted, disjoint extents that does not end before offset.
func findExtent(extents []Extent, offset int64) int {
	position, _ := slices.BinarySearchFunc(extents, offset, func(e Extent, offset int64) int { return cmp.Compare(e.End, offset) })
	return position
}

// ContainsOffset reports whether one of sorted, disjoint extents covers offset.
func ContainsOffset(extents []Extent, offset int64) bool {
	position := findExtent(extents, offset+1)
	return position < len(extents) && extents[position].Start <= offset
}
