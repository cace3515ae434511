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
