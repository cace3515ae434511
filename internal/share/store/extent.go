package store

import (
	"cmp"
	"slices"
)

// extent is the half-open byte range from start to end.
type extent struct{ start, end int64 }

// addExtent adds an extent to a sorted list of disjoint extents, and merges those that it touches.
func addExtent(extents []extent, added extent) []extent {
	first := findExtent(extents, added.start)
	last := first
	for ; last < len(extents) && extents[last].start <= added.end; last++ {
		added = extent{min(added.start, extents[last].start), max(added.end, extents[last].end)}
	}
	return slices.Replace(extents, first, last, added)
}

// diskBlockSize is the usual unit in which a file system allocates, reads and loses data.
const diskBlockSize = 4 << 10

// alignToBlock returns the start of the disk block that holds offset.
func alignToBlock(offset int64) int64 { return offset &^ (diskBlockSize - 1) }

// getWholeBlockBytes returns the space that a hole over the extent frees.
func (e extent) getWholeBlockBytes() int64 {
	return max(0, alignToBlock(e.end)-alignToBlock(e.start+diskBlockSize-1))
}

// findExtent returns the position of the first of sorted, disjoint extents that does not end before offset.
func findExtent(extents []extent, offset int64) int {
	position, _ := slices.BinarySearchFunc(extents, offset, func(e extent, offset int64) int { return cmp.Compare(e.end, offset) })
	return position
}

func containsOffset(extents []extent, offset int64) bool {
	position := findExtent(extents, offset+1)
	return position < len(extents) && extents[position].start <= offset
}
