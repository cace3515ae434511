package gf64

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
)

// Matrix is an immutable matrix, prepared for Apply. It is safe for concurrent use.
type Matrix struct {
	rowCount, columnCount int
	coefficients          []uint64
	// isSum is true if the matrix is one row of ones, which needs no multiplication.
	isSum bool
	// identityWidth is rowCount if the matrix has the form [I | A], and otherwise 0.
	identityWidth int
	// panels holds the columns from identityWidth on, maxKernelColumns per panel.
	panels []*panel
}

// minTileCount is about the number of tiles whose saving equals the cost of building tileWeights.
const minTileCount = 16

// panel is a range of columns in the layouts that the kernels read.
type panel struct {
	packedRows []uint64
	// The remaining fields belong to kernel.applyTiles, which builds tileWeights once it has been
	// offered minTileCount tiles.
	tileCount       atomic.Int64
	tileWeights     []uint32
	tileWeightsOnce sync.Once
}

// NewMatrix returns the matrix with the given coefficients in row-major order, and keeps
// the slice. It panics unless there are rowCount * columnCount coefficients.
// A leading identity block, and a single row of ones, cost no multiplications in Apply.
func NewMatrix(rowCount, columnCount int, coefficients []uint64) *Matrix {
	checkLength(len(coefficients), rowCount*columnCount)
	m := &Matrix{rowCount: rowCount, columnCount: columnCount, coefficients: coefficients}
	m.isSum = rowCount == 1 && !slices.ContainsFunc(coefficients, func(c uint64) bool { return c != 1 })
	if m.hasIdentityBlock() {
		m.identityWidth = rowCount
	}
	for first := m.identityWidth; first < columnCount; first += maxKernelColumns {
		m.panels = append(m.panels, &panel{packedRows: m.packRows(first, min(first+maxKernelColumns, columnCount))})
	}
	return m
}

// GetRowCount returns the number of outputs of Apply.
func (m *Matrix) GetRowCount() int { return m.rowCount }

// GetColumnCount returns the number of inputs of Apply.
func (m *Matrix) GetColumnCount() int { return m.columnCount }

// GetRow returns the coefficients of one row. The caller must not modify them.
func (m *Matrix) GetRow(row int) []uint64 {
	return m.coefficients[row*m.columnCount:][:m.columnCount:m.columnCount]
}

func (m *Matrix) hasIdentityBlock() bool {
	if m.columnCount <= m.rowCount {
		return false
	}
	for r := range m.rowCount {
		for c, coefficient := range m.GetRow(r)[:m.rowCount] {
			if coefficient > 1 || (coefficient == 1) != (c == r) {
				return false
			}
		}
	}
	return true
}

// packRows lays out columns [first, end) for Winograd's inner-product pairing,
//
//	a0*x0 + a1*x1 = (a0 + x1)*(a1 + x0) + a0*a1 + x0*x1,
//
// which halves the multiplications: the sum of a0*a1 over the pairs is computed here, and
// the sum of x0*x1 once for all rows. A packed row is that first sum, then the coefficients,
// then a zero if their number is odd.
func (m *Matrix) packRows(first, end int) []uint64 {
	stride := getPackedRowLength(end - first)
	packed := make([]uint64, m.rowCount*stride)
	pairs := new(struct {
		first  [maxKernelColumns / 2]uint64
		second [maxKernelColumns / 2 * SymbolSize]byte
	})
	for r := range m.rowCount {
		row := packed[r*stride : (r+1)*stride]
		copy(row[1:], m.GetRow(r)[first:end])
		for i := range stride / 2 {
			pairs.first[i] = row[2*i+1]
			binary.LittleEndian.PutUint64(pairs.second[i*SymbolSize:], row[2*i+2])
		}
		row[0] = Dot(pairs.first[:stride/2], pairs.second[:stride/2*SymbolSize])
	}
	return packed
}

func getPackedRowLength(columnCount int) int { return 1 + (columnCount+1)&^1 }

// Apply sets outputs[r] to the sum over c of coefficient (r, c) times inputs[c], symbol by
// symbol. All buffers must have the same length, a multiple of SymbolSize, and may have any
// alignment. Outputs must not overlap inputs, except that outputs[r] may be inputs[r] if the
// matrix has the form [I | A]. Apply panics on a wrong buffer count or length.
func (m *Matrix) Apply(outputs, inputs [][]byte) {
	checkLength(len(outputs), m.rowCount)
	checkLength(len(inputs), m.columnCount)
	if m.isSum || m.columnCount == 0 || m.rowCount == 0 {
		for _, output := range outputs {
			Sum(output, inputs)
		}
		return
	}
	length := len(outputs[0])
	checkBuffers(outputs, length)
	checkBuffers(inputs, length)
	for start := 0; start < length; start += maxKernelLength {
		addends, remaining := inputs[:m.identityWidth], inputs[m.identityWidth:]
		for _, panel := range m.panels {
			width := min(len(remaining), maxKernelColumns)
			panel.apply(outputs, addends, remaining[:width], start, min(start+maxKernelLength, length))
			addends, remaining = outputs, remaining[width:]
		}
	}
}

func (p *panel) apply(outputs, addends, inputs [][]byte, start, end int) {
	if activeKernel.applyTiles != nil {
		start = activeKernel.applyTiles(p, outputs, addends, inputs, start, end)
	}
	if start < end {
		activeKernel.apply(p.packedRows, outputs, addends, inputs, start, end)
	}
}
