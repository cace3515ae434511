package mrlrc

import (
	"iter"
	"slices"

	"github.com/tinmoor/coset/internal/coding/gf64"
)

// extraErasureCount is the number of wrong shares, beside a wrong zone, that a search always finds if the others have rank k.
// That many holders of one group can make the rebuild of a zone wrong.
const extraErasureCount = 3

// generateAgreeingSets yields subsets of available that lack at most extraErasureCount of its shares, and on which word is a
// word of C(k). Every such subset is part of a yielded one. It yields nothing if errorLocator corrects that many errors.
func (c *Code) generateAgreeingSets(word []uint64, available ShareSet) iter.Seq[ShareSet] {
	return func(yield func(ShareSet) bool) {
		if rank := c.shape.GetRank(available); rank < c.dimension || rank >= c.dimension+2*extraErasureCount {
			return
		}
		syndrome, columns := c.computeSyndrome(word, available)
		eraseColumns(syndrome, columns, available, extraErasureCount, yield)
	}
}

// computeSyndrome returns the parity checks of C(k) at available, which has rank k or more, and their values for word.
func (c *Code) computeSyndrome(word []uint64, available ShareSet) ([]uint64, []checkColumn) {
	// There is one parity check for each share outside basis. A share's column holds its coefficient in each.
	basis := c.shape.SelectIndependent(available.ListIndexes(), c.dimension)
	parities := available.Subtract(basis)
	matrix, syndrome := c.solveRepair(basis, parities), make([]uint64, parities.Count())
	var columns []checkColumn
	for position, index := range slices.Concat(basis.ListIndexes(), parities.ListIndexes()) {
		column := checkColumn{index, make([]uint64, len(syndrome))}
		if position >= c.dimension {
			column.coefficients[position-c.dimension] = 1
		} else {
			for row := range syndrome {
				column.coefficients[row] = matrix.GetRow(row)[position]
			}
		}
		gf64.MulAdd(syndrome, column.coefficients, word[index])
		columns = append(columns, column)
	}
	return syndrome, columns
}

type checkColumn struct {
	index        int
	coefficients []uint64
}

// eraseColumns yields remaining without each choice of up to erasureCount of columns whose span contains syndrome.
// It returns false once yield does.
func eraseColumns(syndrome []uint64, columns []checkColumn, remaining ShareSet, erasureCount int, yield func(ShareSet) bool) bool {
	isNonzero := func(value uint64) bool { return value != 0 }
	if !slices.ContainsFunc(syndrome, isNonzero) {
		return yield(remaining)
	}
	for position, erased := range columns {
		pivot := slices.IndexFunc(erased.coefficients, isNonzero)
		if pivot < 0 {
			continue
		}
		eliminate := func(vector []uint64) []uint64 {
			reduced := make([]uint64, len(vector))
			gf64.MulAdd(reduced, vector, erased.coefficients[pivot])
			gf64.MulAdd(reduced, erased.coefficients, vector[pivot])
			return reduced
		}
		var later []checkColumn
		if erasureCount > 1 {
			for _, column := range columns[position+1:] {
				later = append(later, checkColumn{column.index, eliminate(column.coefficients)})
			}
		}
		if !eraseColumns(eliminate(syndrome), later, remaining.Subtract(NewShareSet(erased.index)), erasureCount-1, yield) {
			return false
		}
	}
	return true
}
