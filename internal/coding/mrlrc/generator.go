package mrlrc

import "github.com/tinmoor/coset/internal/coding/gf64"

// frobeniusOrder is the degree of GF(2^64) over GF(16), and so the order of a -> a^16.
const frobeniusOrder = 16

// applyFrobenius applies s(a) = a^16 count times.
func applyFrobenius(a uint64, count int) uint64 {
	return gf64.SquareRepeatedly(a, 4*(count%frobeniusOrder))
}

// applyOperator returns the word whose symbol in zone z is s(symbol of word) * x^z.
// It maps each row of the generator matrix to the next.
func (s Shape) applyOperator(word []uint64) []uint64 {
	result := make([]uint64, len(word))
	for index, symbol := range word {
		result[index] = gf64.Mul(applyFrobenius(symbol, 1), 1<<s.GetZone(index))
	}
	return result
}

// BuildGenerator returns rows 0 to rowCount-1 of the generator matrix, each indexed by share
// index. Their span is C(rowCount). Row 0 is x^slot, except that the last slot of a zone is
// the sum of the others.
func (s Shape) BuildGenerator(rowCount int) [][]uint64 {
	row := make([]uint64, s.GetShareCount())
	for index := range row {
		row[index] = 1 << s.GetSlot(index)
		if s.isLocalParity(index) {
			row[index]--
		}
	}
	rows := make([][]uint64, rowCount)
	for i := range rows {
		rows[i], row = row, s.applyOperator(row)
	}
	return rows
}

func (s Shape) isLocalParity(index int) bool { return s.GetSlot(index) == s.GroupSize-1 }

// listOuterIndexes returns the share indexes other than the local parities. The first k of
// them are the information set of C(k).
func (s Shape) listOuterIndexes() []int {
	indexes := make([]int, 0, s.GetMaxRank())
	for index := range s.GetShareCount() {
		if !s.isLocalParity(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// buildSystematicForm returns, for each share index, the coefficients that express its symbol
// in the symbols of the information set of C(dimension).
func (s Shape) buildSystematicForm(dimension int) [][]uint64 {
	generator := s.BuildGenerator(dimension)
	getColumn := func(index int) []uint64 {
		column := make([]uint64, 2*dimension)
		for i, row := range generator {
			column[i] = row[index]
		}
		return column
	}
	basis := gf64.Basis{PivotWidth: dimension}
	for position, index := range s.listOuterIndexes()[:dimension] {
		column := getColumn(index)
		column[dimension+position] = 1
		if !basis.Insert(column) {
			panic("mrlrc: the information set is linearly dependent")
		}
	}
	form := make([][]uint64, s.GetShareCount())
	for index := range form {
		column := getColumn(index)
		basis.Reduce(column)
		form[index] = column[dimension:]
	}
	return form
}
