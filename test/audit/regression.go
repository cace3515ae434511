package audit

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/coding/gf64"
)

// minSpareColumns is the number of equations that a fit must satisfy beyond those that determine
// it. Symbols that are no linear function of the inputs pass each with probability 2^-64.
const minSpareColumns = 4

var errUnexplained = errors.New("symbols are not a linear function of what their sender knows")

// regression recovers the coefficients with which a process combined its inputs. A vector holds
// consecutive symbols of one buffer. Each position (column) is an independent run of the same linear
// map on random inputs, so one recording probes the map as often as it has columns.
type regression struct {
	// columnCount is the length of the longest vector. Only basis.PivotWidth columns, the length of
	// the shortest, determine coefficients; the rest are checked.
	columnCount, maxInputCount int
	basis                      gf64.Basis
}

func newRegression(minColumnCount, columnCount, maxInputCount int) *regression {
	return &regression{columnCount, min(maxInputCount, minColumnCount), gf64.Basis{PivotWidth: minColumnCount}}
}

func (r *regression) newRow(vector []uint64) []uint64 {
	row := make([]uint64, r.columnCount+r.maxInputCount)
	copy(row, vector)
	return row
}

// addInput reports whether vector is independent of the earlier inputs. Only those count as inputs.
func (r *regression) addInput(vector []uint64) bool {
	if r.basis.GetRank() == r.maxInputCount {
		return false
	}
	row := r.newRow(vector)
	row[r.columnCount+r.basis.GetRank()] = 1
	return r.basis.Insert(row)
}

// solve returns the coefficient of each input in output.
func (r *regression) solve(output []uint64) ([]uint64, error) {
	inputCount := r.basis.GetRank()
	if inputCount+minSpareColumns > r.basis.PivotWidth {
		return nil, fmt.Errorf("%d columns are too few to identify the coefficients of %d inputs", r.basis.PivotWidth, inputCount)
	}
	row := r.newRow(output)
	r.basis.Reduce(row)
	if !isZero(row[:len(output)]) {
		return nil, errUnexplained
	}
	return row[r.columnCount:][:inputCount], nil
}

func isZero(vector []uint64) bool {
	return !slices.ContainsFunc(vector, func(symbol uint64) bool { return symbol != 0 })
}

func decodeSymbols(data []byte) []uint64 {
	symbols := make([]uint64, len(data)/gf64.SymbolSize)
	for i := range symbols {
		symbols[i] = binary.LittleEndian.Uint64(data[i*gf64.SymbolSize:])
	}
	return symbols
}

// computeRank returns the rank of the first width coordinates of vectors.
func computeRank(vectors [][]uint64, width int) int {
	basis := gf64.Basis{PivotWidth: width}
	for _, vector := range vectors {
		basis.Insert(slices.Clone(vector[:width]))
	}
	return basis.GetRank()
}
