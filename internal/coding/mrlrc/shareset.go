package mrlrc

import (
	"fmt"
	"iter"
	"math/bits"
)

// ShareSet is a set of share indexes from 0 to MaxShareCount. It is a comparable value,
// and the zero value is the empty set.
type ShareSet [4]uint64

// NewShareSet returns the set of the given indexes.
func NewShareSet(indexes ...int) ShareSet {
	var set ShareSet
	for _, index := range indexes {
		set.Add(index)
	}
	return set
}

// Add inserts index. It panics if index is out of range.
func (s *ShareSet) Add(index int) { s[index>>6] |= 1 << (index & 63) }

// Remove deletes index. It panics if index is out of range.
func (s *ShareSet) Remove(index int) { s[index>>6] &^= 1 << (index & 63) }

// Has reports whether index is in the set. It is false for an index out of range.
func (s ShareSet) Has(index int) bool {
	return uint(index>>6) < uint(len(s)) && s[index>>6]>>(index&63)&1 != 0
}

// Count returns the number of indexes in the set.
func (s ShareSet) Count() int {
	return bits.OnesCount64(s[0]) + bits.OnesCount64(s[1]) + bits.OnesCount64(s[2]) + bits.OnesCount64(s[3])
}

// IsEmpty reports whether the set has no index.
func (s ShareSet) IsEmpty() bool { return s == ShareSet{} }

// Union returns the indexes that are in s or in other.
func (s ShareSet) Union(other ShareSet) ShareSet {
	return ShareSet{s[0] | other[0], s[1] | other[1], s[2] | other[2], s[3] | other[3]}
}

// Intersect returns the indexes that are in both s and other.
func (s ShareSet) Intersect(other ShareSet) ShareSet {
	return ShareSet{s[0] & other[0], s[1] & other[1], s[2] & other[2], s[3] & other[3]}
}

// Subtract returns the indexes that are in s and not in other.
func (s ShareSet) Subtract(other ShareSet) ShareSet {
	return ShareSet{s[0] &^ other[0], s[1] &^ other[1], s[2] &^ other[2], s[3] &^ other[3]}
}

// All iterates over the indexes in ascending order.
func (s ShareSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(i<<6 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

// ListIndexes returns the indexes in ascending order.
func (s ShareSet) ListIndexes() []int {
	indexes := make([]int, 0, s.Count())
	for index := range s.All() {
		indexes = append(indexes, index)
	}
	return indexes
}

// String formats the set as a list of indexes.
func (s ShareSet) String() string { return fmt.Sprint(s.ListIndexes()) }

// newRangeSet returns the set of the indexes in [first, end).
func newRangeSet(first, end int) ShareSet {
	var set ShareSet
	for i := range set {
		low, high := max(first-i<<6, 0), max(end-i<<6, 0)
		set[i] = (1<<high - 1) &^ (1<<low - 1)
	}
	return set
}
