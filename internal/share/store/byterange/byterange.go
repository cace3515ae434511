// Package byterange computes with byte ranges of shares and logs.
package byterange

import (
	"cmp"
	"slices"
)

// Range is the half-open byte range from Start to End.
type Range struct{ Start, End int64 }

// New returns the range from start to end.
func New(start, end int64) Range { return Range{start, end} }

// IsEmpty reports whether the range has no byte.
func (e Range) IsEmpty() bool { return e.End <= e.Start }

// Add adds a range to a sorted list of disjoint ranges, and merges those that it touches.
func Add(ranges []Range, added Range) []Range {
	first := findRange(ranges, added.Start)
	last := first
	for ; last < len(ranges) && ranges[last].Start <= added.End; last++ {
		added = Range{min(added.Start, ranges[last].Start), max(added.End, ranges[last].End)}
	}
	return slices.Replace(ranges, first, last, added)
}

// BlockSize is the usual unit in which a file system allocates, reads and loses data.
const BlockSize = 4 << 10

// AlignToBlock returns the start of the disk block that holds offset.
func AlignToBlock(offset int64) int64 { return offset &^ (BlockSize - 1) }

// GetWholeBlockBytes returns the space that a hole over the range frees.
func (e Range) GetWholeBlockBytes() int64 {
	return max(0, AlignToBlock(e.End)-AlignToBlock(e.Start+BlockSize-1))
}

// findRange returns the position of the first of sorted, disjoint ranges that does not end before offset.
func findRange(ranges []Range, offset int64) int {
	position, _ := slices.BinarySearchFunc(ranges, offset, func(e Range, offset int64) int { return cmp.Compare(e.End, offset) })
	return position
}

// ContainsOffset reports whether one of sorted, disjoint ranges covers offset.
func ContainsOffset(ranges []Range, offset int64) bool {
	position := findRange(ranges, offset+1)
	return position < len(ranges) && ranges[position].Start <= offset
}

// GetPrefixLength returns the end of the one of sorted, disjoint ranges that starts at 0, or 0.
func GetPrefixLength(ranges []Range) int64 {
	if len(ranges) == 0 || ranges[0].Start > 0 {
		return 0
	}
	return ranges[0].End
}

// FindFirstGap returns the first part of within that none of sorted, disjoint ranges covers. It is empty if there is none.
func FindFirstGap(ranges []Range, within Range) Range {
	for _, covered := range ranges[findRange(ranges, within.Start+1):] {
		if covered.Start > within.Start {
			return New(within.Start, min(within.End, covered.Start))
		}
		within.Start = covered.End
	}
	return within
}
