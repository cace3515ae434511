package store

import "slices"

// extent is the half-open byte range from start to end.
type extent struct{ start, end int64 }

// addExtent adds an extent to a sorted list of disjoint extents, and merges those that it touches.
func addExtent(extents []extent, added extent) []extent {
	first := 0
	for first < len(extents) && extents[first].end < added.start {
		first++
	}
	last := first
	for ; last < len(extents) && extents[last].start <= added.end; last++ {
		added = extent{min(added.start, extents[last].start), max(added.end, extents[last].end)}
	}
	return slices.Replace(extents, first, last, added)
}

// getWholeBlockBytes returns the space that a hole over the extent frees, with the usual block size.
func (e extent) getWholeBlockBytes() int64 {
	const blockSize = 4 << 10
	return max(0, e.end/blockSize-(e.start+blockSize-1)/blockSize) * blockSize
}
