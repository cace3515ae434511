package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// This file emits the three stages of the GFNI kernel. tower_amd64.go in package gf64 defines the
// mathematics, the buffer layouts and these constants.
const (
	pointCount    = 15
	tileSize      = 1024
	planeSize     = tileSize / 8
	maxTowerRows  = 8
	vectorsPerRow = planeSize / 64
)

// byteVectors holds 64 symbols: either 8 consecutive symbols per vector, or one coordinate of all
// of them per vector.
type byteVectors [8]VecVirtual

// interleaveBytes rotates the 7-bit index (vector, byte within a 128-bit lane) left count times.
// Four rotations turn symbols into coordinates, and three more turn them back.
func interleaveBytes(vectors byteVectors, count int) byteVectors {
	for range count {
		var next byteVectors
		for i := range 4 {
			next[2*i], next[2*i+1] = ZMM(), ZMM()
			VPUNPCKLBW(vectors[i+4], vectors[i], next[2*i])
			VPUNPCKHBW(vectors[i+4], vectors[i], next[2*i+1])
		}
		vectors = next
	}
	return vectors
}

// changeBasis multiplies by the 64 x 64 bit matrix whose 8 x 8 blocks are at blocks.
func (v vectorSet) changeBasis(coordinates byteVectors, blocks Register) (result byteVectors) {
	for row := range result {
		multiplyBlock := func(column int) VecVirtual {
			term := ZMM()
			VGF2P8AFFINEQB_BCST(U8(0), Mem{Base: blocks, Disp: 8 * (8*row + column)}, coordinates[column], term)
			return term
		}
		result[row] = multiplyBlock(0)
		v.xor(result[row], multiplyBlock(1))
		for column := 2; column < 8; column += 2 {
			v.xor(result[row], multiplyBlock(column), multiplyBlock(column+1))
		}
	}
	return result
}

// extrapolate maps the values of a polynomial of degree below 8 at points 0 to 7 to its values at
// points 8 to 15, in place: an inverse additive FFT, then a forward one. points holds the points.
// It alternates between the halves of the tile, because one half alone is bound by latency.
func (v vectorSet) extrapolate(halves [vectorsPerRow]byteVectors, points Register) {
	for step := range 6 {
		level, isInverse := min(step, 5-step), step < 3
		// visitButterflies passes each butterfly's operands and the index of its twiddle factor.
		visitButterflies := func(visit func(low, high VecVirtual, pointIndex int)) {
			for low := range 8 {
				for _, values := range halves {
					if high := low | 1<<level; high != low {
						visit(values[low], values[high], (step/3*8+low)>>level)
					}
				}
			}
		}
		addLow := func(low, high VecVirtual, _ int) { v.xor(high, low) }
		if isInverse {
			visitButterflies(addLow)
		}
		products := map[VecVirtual]VecVirtual{}
		visitButterflies(func(low, high VecVirtual, pointIndex int) {
			if pointIndex != 0 {
				products[low] = ZMM()
				VGF2P8MULB(Mem{Base: points, Disp: 64 * pointIndex}, high, products[low])
			}
		})
		visitButterflies(func(low, high VecVirtual, pointIndex int) {
			if !isInverse {
				v.xor(high, low, products[low])
			}
			if pointIndex != 0 {
				v.xor(low, products[low])
			}
		})
	}
}

// prefetchNextTile requests the bytes after a tile, which hold the share's next block. The hardware
// prefetcher does not follow 75 streams that advance by 1 KiB at a time.
func prefetchNextTile(tile Mem) {
	for offset := tileSize; offset < 2*tileSize; offset += 64 {
		PREFETCHT0(tile.Offset(offset))
	}
}

// iterateTiles emits a loop over the buffers in parameter name, and calls body with a buffer's tile.
// The result of getStep masks the last vector of the tile.
func (v vectorSet) iterateTiles(name string, body func(tile Mem, getStep func(vector int) step)) {
	header, count, start := loadPointer(name), loadLength(name), Load(Param("start"), GP64())
	lastSize := Load(Param("length"), GP64())
	SUBQ(U32(tileSize-v.size), lastSize)
	mask := v.buildMask(lastSize)
	Label("buffer")
	tile := copyRegister(Mem{Base: header})
	ADDQ(start, tile)
	prefetchNextTile(Mem{Base: tile})
	body(Mem{Base: tile}, func(vector int) step {
		if (vector+1)*v.size == tileSize {
			return step{v, mask}
		}
		return step{vectorSet: v}
	})
	ADDQ(U8(sliceHeaderSize), header)
	DECQ(count)
	JNZ(LabelRef("buffer"))
	VZEROUPPER()
	RET()
}

func (v vectorSet) generateEvaluate() {
	TEXT("evaluateGFNI", NOSPLIT, "func(values []byte, pointStride int, inputs [][]byte, start, length int, blocks *[64]uint64, points *[16][64]byte)")
	Pragma("noescape")
	values, pointStride := loadPointer("values"), Load(Param("pointStride"), GP64())
	blocks, points := Load(Param("blocks"), GP64()), Load(Param("points"), GP64())
	v.iterateTiles("inputs", func(tile Mem, getStep func(int) step) {
		var halves [vectorsPerRow]byteVectors
		for half := range halves {
			for i := range 8 {
				halves[half][i] = getStep(8*half + i).load(tile.Offset((8*half + i) * v.size))
			}
			halves[half] = interleaveBytes(halves[half], 4)
		}
		for half := range halves {
			halves[half] = v.changeBasis(halves[half], blocks)
		}
		plane := copyRegister(values)
		for point := range pointCount {
			if point == 8 {
				v.extrapolate(halves, points)
			}
			for half := range halves {
				v.move(halves[half][point%8], Mem{Base: plane, Disp: half * v.size})
			}
			ADDQ(pointStride, plane)
		}
		ADDQ(U32(planeSize), values)
	})
}

func (v vectorSet) generateMultiply() {
	TEXT("multiplyGFNI", NOSPLIT, "func(products []byte, weights []uint32, values []byte, pointStride, rowCount int)")
	Pragma("noescape")
	products, weights, values := loadPointer("products"), loadPointer("weights"), loadPointer("values")
	pointStride, rowCount, remainingPoints := Load(Param("pointStride"), GP64()), Load(Param("rowCount"), GP64()), copyRegister(U32(pointCount))
	zero := v.newZeroVector()
	for count := maxTowerRows; count > 0; count /= 2 {
		label := fmt.Sprintf("rows%d", count)
		CMPQ(rowCount, U8(count))
		JNE(LabelRef(label + "Skip"))
		Label(label + "Point")
		sums, valuesEnd := make([]VecVirtual, count*vectorsPerRow), copyRegister(values)
		for i := range sums {
			sums[i] = v.loadVector(zero)
		}
		ADDQ(pointStride, valuesEnd)
		generateWhileBelow(label+"Pair", values, valuesEnd, func() { v.addColumnPair(sums, weights, values) })
		for i, sum := range sums {
			v.move(sum, Mem{Base: products, Disp: i/vectorsPerRow*pointCount*planeSize + i%vectorsPerRow*v.size})
		}
		ADDQ(U32(planeSize), products)
		DECQ(remainingPoints)
		JNZ(LabelRef(label + "Point"))
		Label(label + "Skip")
	}
	VZEROUPPER()
	RET()
}

// addColumnPair adds two columns' products at one point to sums, and advances weights and values.
func (v vectorSet) addColumnPair(sums []VecVirtual, weights, values Register) {
	rowCount := len(sums) / vectorsPerRow
	var planes [2 * vectorsPerRow]VecVirtual
	for i := range planes {
		planes[i] = v.loadVector(Mem{Base: values, Disp: i * v.size})
	}
	for row := range rowCount {
		var terms [vectorsPerRow][]Op
		for column := range 2 {
			weight := ZMM()
			VPBROADCASTD(Mem{Base: weights, Disp: 4 * (column*rowCount + row)}, weight)
			for half := range terms {
				term := ZMM()
				VGF2P8MULB(weight, planes[column*vectorsPerRow+half], term)
				terms[half] = append(terms[half], term)
			}
		}
		for half := range terms {
			v.xor(sums[row*vectorsPerRow+half], terms[half]...)
		}
	}
	ADDQ(U8(8*rowCount), weights)
	ADDQ(U32(2*planeSize), values)
}

func (v vectorSet) generateInterpolate() {
	TEXT("interpolateGFNI", NOSPLIT, "func(outputs, addends [][]byte, products []byte, start, length int, blocks *[64]uint64, points *[16][64]byte)")
	Pragma("noescape")
	products, addend, addendCount := loadPointer("products"), loadPointer("addends"), loadLength("addends")
	blocks, points, start := Load(Param("blocks"), GP64()), Load(Param("points"), GP64()), Load(Param("start"), GP64())
	zero := v.newZeroVector()
	v.iterateTiles("outputs", func(tile Mem, getStep func(int) step) {
		getPlane := func(point, half int) Mem { return Mem{Base: products, Disp: point*planeSize + half*v.size} }
		var halves [vectorsPerRow]byteVectors
		for half := range halves {
			for point := 8; point < pointCount; point++ {
				halves[half][point-8] = v.loadVector(getPlane(point, half))
			}
			halves[half][7] = v.loadVector(zero)
		}
		// The extrapolation matrix is its own transpose.
		v.extrapolate(halves, points)
		for half := range halves {
			for point, coordinate := range halves[half] {
				v.xor(coordinate, getPlane(point, half))
			}
			halves[half] = interleaveBytes(v.changeBasis(halves[half], blocks), 3)
		}
		TESTQ(addendCount, addendCount)
		JZ(LabelRef("store"))
		addendTile := getBufferAddress(addend, start)
		prefetchNextTile(addendTile)
		for i := range tileSize / v.size {
			v.xor(halves[i/8][i%8], getStep(i).getOperand(addendTile.Offset(i*v.size)))
		}
		ADDQ(U8(sliceHeaderSize), addend)
		Label("store")
		for i := range tileSize / v.size {
			getStep(i).store(halves[i/8][i%8], tile.Offset(i*v.size))
		}
		ADDQ(U32(pointCount*planeSize), products)
	})
}
