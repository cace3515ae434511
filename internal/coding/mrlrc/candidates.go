package mrlrc

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"github.com/tinmoor/coset/internal/coding/gf64"
)

// maxKernelDimension excludes the erasure patterns that leave more than 2^maxKernelDimension solutions.
const maxKernelDimension = 7

// SearchCandidateWords takes the symbols that the holders of each share index claim, and yields choices of one per index. A choice
// is a word of C(k) outside an erasure pattern: up to extraErasureCount indexes of one zone, and perhaps another whole zone.
// SearchConsistentSets corrects those patterns, so a choice is omitted if it equals, outside its pattern, an earlier one or that
// of the first candidates. The caller authenticates each choice and stops at the right one.
//
// Replacing a first candidate adds a known vector to the syndrome, so the choices solve a linear system over GF(2).
func (c *Code) SearchCandidateWords(candidates [][]uint64) iter.Seq[[]uint64] {
	return func(yield func([]uint64) bool) {
		search := newCandidateSearch(c, candidates)
		tried := [][]uint64{search.firstWord}
		var withoutZone []ShareSet
		for zone := range c.shape.ZoneCount {
			withoutZone = append(withoutZone, search.available.Subtract(c.shape.GetZoneShares(zone)))
		}
		for _, subsets := range [][]ShareSet{{search.available}, withoutZone} {
			for _, space := range search.listSolutionSpaces(subsets) {
				indexes := space.checked.ListIndexes()
				for word := range space.generateWords() {
					isUnclaimed := func(index int) bool { return !slices.Contains(candidates[index], word[index]) }
					isEquivalent := func(other []uint64) bool {
						return !slices.ContainsFunc(indexes, func(index int) bool { return other[index] != word[index] })
					}
					if slices.ContainsFunc(indexes, isUnclaimed) || slices.ContainsFunc(tried, isEquivalent) {
						continue
					}
					if tried = append(tried, word); !yield(word) {
						return
					}
				}
			}
		}
	}
}

type candidateSearch struct {
	code      *Code
	available ShareSet
	firstWord []uint64
	// differences holds, by share index, a basis over GF(2) of the differences between its candidates.
	differences [][]uint64
}

func newCandidateSearch(code *Code, candidates [][]uint64) *candidateSearch {
	search := &candidateSearch{code: code, firstWord: make([]uint64, len(candidates)), differences: make([][]uint64, len(candidates))}
	for index, symbols := range candidates {
		basis := binaryBasis{pivotWidth: 1}
		for _, symbol := range symbols {
			search.available.Add(index)
			search.firstWord[index] = symbols[0]
			if basis.insertVector([]uint64{symbol ^ symbols[0]}) {
				search.differences[index] = append(search.differences[index], symbol^symbols[0])
			}
		}
	}
	return search
}

// solutionSpace holds the sums of word and any members of kernel. Each is a word of C(k) at checked.
type solutionSpace struct {
	checked ShareSet
	word    []uint64
	kernel  [][]uint64
}

func (s *solutionSpace) generateWords() iter.Seq[[]uint64] {
	return func(yield func([]uint64) bool) {
		word := slices.Clone(s.word)
		for count := uint(1); yield(slices.Clone(word)) && count < 1<<len(s.kernel); count++ {
			addVector(word, s.kernel[bits.TrailingZeros(count)])
		}
	}
}

// listSolutionSpaces solves each of subsets without any extraErasureCount or fewer indexes of one zone. The smallest space is first.
func (s *candidateSearch) listSolutionSpaces(subsets []ShareSet) (spaces []*solutionSpace) {
	shape := s.code.shape
	for _, subset := range subsets {
		if shape.GetRank(subset) < s.code.dimension {
			continue
		}
		syndrome, columns := s.code.computeSyndrome(s.firstWord, subset)
		var solveFrom func(checked, erasable ShareSet)
		solveFrom = func(checked, erasable ShareSet) {
			if shape.GetRank(checked) < s.code.dimension {
				return
			}
			if space := s.solveSyndrome(syndrome, columns, checked); space != nil {
				spaces = append(spaces, space)
			}
			if subset.Count()-checked.Count() == extraErasureCount {
				return
			}
			for _, index := range erasable.ListIndexes() {
				erasable.Remove(index)
				solveFrom(checked.Subtract(NewShareSet(index)), erasable.Intersect(shape.GetZoneShares(shape.GetZone(index))))
			}
		}
		solveFrom(subset, subset)
	}
	slices.SortStableFunc(spaces, func(a, b *solutionSpace) int {
		return cmp.Or(len(a.kernel)-len(b.kernel), b.checked.Count()-a.checked.Count())
	})
	return spaces
}

// solveSyndrome erases the columns outside checked. It returns nil if no sum of differences cancels syndrome, or too many do.
func (s *candidateSearch) solveSyndrome(syndrome []uint64, columns []checkColumn, checked ShareSet) *solutionSpace {
	width := len(syndrome)
	erased, changes, space := gf64.Basis{PivotWidth: width}, binaryBasis{pivotWidth: width}, &solutionSpace{checked: checked}
	for _, column := range columns {
		if !checked.Has(column.index) {
			erased.Insert(slices.Clone(column.coefficients))
		}
	}
	// Each vector is a syndrome, followed by the word that has it.
	for _, column := range columns {
		if !checked.Has(column.index) {
			continue
		}
		for _, difference := range s.differences[column.index] {
			vector := make([]uint64, width+len(s.firstWord))
			gf64.MulAdd(vector[:width], column.coefficients, difference)
			erased.Reduce(vector[:width])
			if vector[width+column.index] = difference; changes.insertVector(vector) {
				continue
			}
			if space.kernel = append(space.kernel, vector[width:]); len(space.kernel) > maxKernelDimension {
				return nil
			}
		}
	}
	vector := slices.Concat(syndrome, s.firstWord)
	if erased.Reduce(vector[:width]); changes.reduceVector(vector) >= 0 {
		return nil
	}
	space.word = vector[width:]
	return space
}
