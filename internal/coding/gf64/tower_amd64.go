//go:build !purego

package gf64

import (
	"math/bits"
	"sync"
)

// The tower kernel multiplies in the subfield GF(256), for which GFNI has an instruction. It works
// on a tile of 128 symbols per buffer, in three stages:
//
//  1. evaluateGFNI writes the values of each input at the 15 points, as values[point][column][symbol].
//  2. multiplyGFNI computes one matrix product over GF(256) per point, for 1, 2, 4 or 8 rows, from
//     weights[point][column][row] to products[row][point][symbol].
//  3. interpolateGFNI turns the products into symbols.
//
// towerTables defines the values and weights. The generator repeats these constants.
const (
	pointCount   = 15
	tileSize     = 1024
	planeSize    = tileSize / SymbolSize
	maxTowerRows = 8
	// minTileSize is the shortest tile: only its last 64-byte vector may be incomplete.
	minTileSize = tileSize - 64 + SymbolSize
)

// towerWorkspace is over 32 KiB, so the allocator aligns it to a page.
type towerWorkspace struct {
	products [maxTowerRows * pointCount * planeSize]byte
	values   [pointCount * maxKernelColumns * planeSize]byte
}

var towerWorkspacePool = sync.Pool{New: func() any { return new(towerWorkspace) }}

// isTowerFaster compares the cycles of the two kernels per 64 symbols on Zen 5.
func isTowerFaster(rowCount, columnCount int) bool {
	return 8*rowCount*columnCount+66*(rowCount+columnCount) < 17*(rowCount+1)*columnCount
}

// getBlockRowCount returns the number of rows of the next call of multiplyGFNI.
func getBlockRowCount(remainingRows int) int {
	return min(maxTowerRows, 1<<(bits.Len(uint(remainingRows))-1))
}

// applyTower implements kernel.applyTiles.
func applyTower(p *panel, outputs, addends, inputs [][]byte, start, end int) int {
	if end-start < minTileSize || !isTowerFaster(len(outputs), len(inputs)) {
		return start
	}
	if p.tileCount.Load() < minTileCount && p.tileCount.Add(int64(end-start)/minTileSize) < minTileCount {
		return start
	}
	tables := getTowerTables()
	p.tileWeightsOnce.Do(func() { p.tileWeights = tables.packWeights(p.packedRows, len(outputs)) })
	w := towerWorkspacePool.Get().(*towerWorkspace)
	defer towerWorkspacePool.Put(w)
	// An odd number of columns is padded with one whose weights are 0, so its stale values do not matter.
	columnCount := (len(inputs) + 1) &^ 1
	for end-start >= minTileSize {
		length := min(tileSize, end-start)
		evaluateGFNI(w.values[:], columnCount*planeSize, inputs, start, length, &tables.inputBlocks, &tables.points)
		for row := 0; row < len(outputs); {
			count := getBlockRowCount(len(outputs) - row)
			multiplyGFNI(w.products[:], p.tileWeights[row*pointCount*columnCount:], w.values[:], columnCount*planeSize, count)
			interpolateGFNI(outputs[row:row+count], addends[min(row, len(addends)):], w.products[:], start, length, &tables.outputBlocks, &tables.points)
			row += count
		}
		start += length
	}
	return start
}

// packWeights lays out the coefficients of packedRows for multiplyGFNI. A weight is repeated in four
// bytes, because a 32-bit broadcast needs only a load port.
func (t *towerTables) packWeights(packedRows []uint64, rowCount int) []uint32 {
	stride := len(packedRows) / rowCount
	columnCount := stride - 1
	packed := make([]uint32, rowCount*pointCount*columnCount)
	for first := 0; first < rowCount; {
		count := getBlockRowCount(rowCount - first)
		block := packed[first*pointCount*columnCount:]
		for row := range count {
			for column, coefficient := range packedRows[(first+row)*stride+1:][:columnCount] {
				weights := [2]uint64{t.weightMaps[0].apply(coefficient), t.weightMaps[1].apply(coefficient)}
				for point := range pointCount {
					block[(point*columnCount+column)*count+row] = uint32(byte(weights[point/8]>>(point%8*8))) * 0x01010101
				}
			}
		}
		first += count
	}
	return packed
}
