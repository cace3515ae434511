package gf64

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// mulReference is the definition of the product, one bit at a time.
func mulReference(a, b uint64) uint64 {
	var product uint64
	for ; b != 0; b >>= 1 {
		product ^= a * (b & 1)
		a = a<<1 ^ 0x1b*(a>>63)
	}
	return product
}

// runWithEachKernel runs test once for each kernel that the CPU supports.
func runWithEachKernel[T interface{ Run(string, func(T)) bool }](t T, test func(T, *rand.Rand)) {
	defer func(original kernel) { activeKernel = original }(activeKernel)
	for _, activeKernel = range listKernels() {
		t.Run(GetKernelName(), func(t T) { test(t, rand.New(rand.NewPCG(1, 2))) })
	}
}

func drawSymbols(random *rand.Rand, count int) []uint64 {
	symbols := make([]uint64, count)
	for i := range symbols {
		symbols[i] = random.Uint64()
	}
	return symbols
}

const guardSize = 64

// drawBuffers returns misaligned random buffers, each with guardSize random bytes of spare capacity.
func drawBuffers(random *rand.Rand, count, symbolCount int) [][]byte {
	buffers := make([][]byte, count)
	for i := range buffers {
		storage, _ := binary.Append(nil, binary.LittleEndian, drawSymbols(random, symbolCount+2*guardSize/SymbolSize))
		buffers[i] = storage[random.IntN(guardSize):][: symbolCount*SymbolSize : symbolCount*SymbolSize+guardSize]
	}
	return buffers
}

func getSymbol(buffer []byte, i int) uint64 { return binary.LittleEndian.Uint64(buffer[i*SymbolSize:]) }

// checkApply compares Apply with the definition, and checks that it writes nothing past an output.
func checkApply(t *testing.T, m *Matrix, outputs, inputs [][]byte) {
	for _, panel := range m.panels {
		panel.tileCount.Store(minTileCount)
	}
	expected := make([][]byte, len(outputs))
	for r, output := range outputs {
		expected[r] = bytes.Clone(output[:cap(output)])
		for i := range len(output) / SymbolSize {
			var sum uint64
			for c, coefficient := range m.GetRow(r) {
				sum ^= mulReference(coefficient, getSymbol(inputs[c], i))
			}
			binary.LittleEndian.PutUint64(expected[r][i*SymbolSize:], sum)
		}
	}
	m.Apply(outputs, inputs)
	for r, output := range outputs {
		require.Equal(t, expected[r], output[:cap(output)], "row %d of %dx%d", r, m.GetRowCount(), m.GetColumnCount())
	}
}

func TestMulAndInv(t *testing.T) {
	runWithEachKernel(t, func(t *testing.T, random *rand.Rand) {
		require.Equal(t, uint64(0x1b), Mul(1<<63, 2))
		symbols := append(drawSymbols(random, 100), 1, 2, 1<<63, 1<<64-1, 0x1111111111111111, 0x8888888888888888, 0xf<<60)
		for _, a := range symbols {
			require.Zero(t, Mul(a, 0))
			require.Equal(t, uint64(1), Mul(a, Inv(a)))
			require.Equal(t, a, SquareRepeatedly(a, 64))
			for _, b := range symbols {
				require.Equal(t, mulReference(a, b), Mul(a, b), "%#x * %#x", a, b)
			}
		}
	})
	require.Panics(t, func() { Inv(0) })
}

func TestMulAddAndDot(t *testing.T) {
	runWithEachKernel(t, func(t *testing.T, random *rand.Rand) {
		for length := range 130 {
			destination, source, factor := drawSymbols(random, length+8), drawSymbols(random, length+8), random.Uint64()
			data, expected := drawBuffers(random, 1, length)[0], slices.Clone(destination)
			var expectedDot uint64
			for i := range length {
				expected[i] ^= mulReference(source[i], factor)
				expectedDot ^= mulReference(source[i], getSymbol(data, i))
			}
			MulAdd(destination[:length], source[:length], factor)
			require.Equal(t, expected, destination)
			require.Equal(t, expectedDot, Dot(source[:length], data))
		}
	})
}

func TestApplyMatchesReference(t *testing.T) {
	runWithEachKernel(t, func(t *testing.T, random *rand.Rand) {
		for _, columnCount := range []int{0, 1, 2, 3, 12, 53, 54, 63, 64, 65, 129, 255} {
			for symbolCount := range 19 {
				rowCount := random.IntN(4) + symbolCount%2
				m := NewMatrix(rowCount, columnCount, drawSymbols(random, rowCount*columnCount))
				checkApply(t, m, drawBuffers(random, rowCount, symbolCount), drawBuffers(random, columnCount, symbolCount))
			}
		}
		const symbolCount = 2*maxKernelLength/SymbolSize + 3
		checkApply(t, NewMatrix(2, 3, drawSymbols(random, 6)), drawBuffers(random, 2, symbolCount), drawBuffers(random, 3, symbolCount))
	})
}

// The sizes cover every row block of the tower kernel, and lengths around its tiles.
func TestApplyOnTiles(t *testing.T) {
	runWithEachKernel(t, func(t *testing.T, random *rand.Rand) {
		for _, size := range [][2]int{{31, 13}, {16, 54}, {9, 64}, {7, 129}} {
			rowCount, width := size[0], size[1]
			var withIdentity []uint64
			for r := range rowCount {
				withIdentity = slices.Concat(withIdentity, make([]uint64, rowCount), drawSymbols(random, width))
				withIdentity[r*(rowCount+width)+r] = 1
			}
			for _, symbolCount := range []int{120, 121, 127, 128, 129, 253} {
				inputs := drawBuffers(random, rowCount+width, symbolCount)
				checkApply(t, NewMatrix(rowCount, width, drawSymbols(random, rowCount*width)), drawBuffers(random, rowCount, symbolCount), inputs[rowCount:])
				checkApply(t, NewMatrix(rowCount, rowCount+width, withIdentity), inputs[:rowCount], inputs)
			}
		}
	})
}

// Concurrent calls cross minTileCount, where the tower kernel builds its weights and takes over.
func TestApplyConcurrently(t *testing.T) {
	runWithEachKernel(t, func(t *testing.T, random *rand.Rand) {
		coefficients, inputs, expected := drawSymbols(random, 8*54), drawBuffers(random, 54, 127), drawBuffers(random, 8, 127)
		checkApply(t, NewMatrix(8, 54, coefficients), expected, inputs)
		m := NewMatrix(8, 54, coefficients)
		var group sync.WaitGroup
		for range 4 {
			outputs := drawBuffers(random, 8, 127)
			group.Go(func() {
				for range minTileCount {
					m.Apply(outputs, inputs)
					assert.Equal(t, expected, outputs)
				}
			})
		}
		group.Wait()
	})
}

func TestApplyWithIdentityBlockOrOnes(t *testing.T) {
	runWithEachKernel(t, func(t *testing.T, random *rand.Rand) {
		for _, symbolCount := range []int{1, 8, 13, 39, 40, 127, maxKernelLength/SymbolSize + 5} {
			for _, width := range []int{1, 12, 70} {
				identity := NewMatrix(2, 2+width, slices.Concat([]uint64{1, 0}, drawSymbols(random, width), []uint64{0, 1}, drawSymbols(random, width)))
				ones := NewMatrix(1, 2+width, slices.Repeat([]uint64{1}, 2+width))
				require.True(t, identity.identityWidth == 2 && ones.isSum)
				for _, m := range []*Matrix{identity, ones} {
					inputs := drawBuffers(random, 2+width, symbolCount)
					checkApply(t, m, drawBuffers(random, m.GetRowCount(), symbolCount), inputs)
					checkApply(t, m, inputs[:m.GetRowCount()], inputs)
				}
			}
		}
	})
}

func TestWrongLengthsPanic(t *testing.T) {
	m, buffer := NewMatrix(1, 2, []uint64{2, 3}), make([]byte, 16)
	require.Panics(t, func() { m.Apply([][]byte{buffer}, [][]byte{buffer}) })
	require.Panics(t, func() { m.Apply([][]byte{buffer}, [][]byte{buffer, buffer[:8]}) })
	require.Panics(t, func() { m.Apply([][]byte{buffer[:7]}, [][]byte{buffer[:7], buffer[:7]}) })
	require.Panics(t, func() { Sum(buffer, [][]byte{buffer[:8]}) })
	require.Panics(t, func() { Add(buffer, buffer[:8]) })
	require.Panics(t, func() { Dot(make([]uint64, 3), buffer) })
	require.Panics(t, func() { MulAdd(make([]uint64, 1), make([]uint64, 2), 1) })
}

func TestBasisRecordsCombinations(t *testing.T) {
	const width, rank = 20, 13
	random := rand.New(rand.NewPCG(3, 4))
	basis, factors, combination := Basis{PivotWidth: width}, drawSymbols(random, rank), make([]uint64, width+rank)
	for i, factor := range factors {
		vector := append(drawSymbols(random, width), make([]uint64, rank)...)
		clear(vector[:random.IntN(7)])
		MulAdd(combination[:width], vector[:width], factor)
		vector[width+i] = 1
		require.True(t, basis.Insert(vector))
	}
	require.False(t, basis.Insert(combination))
	require.Equal(t, factors, combination[width:])
	require.Equal(t, rank, basis.GetRank())
}

// BenchmarkApply reports input bytes per second, on buffers of one block.
func BenchmarkApply(b *testing.B) {
	runWithEachKernel(b, func(b *testing.B, random *rand.Rand) {
		for _, size := range [][2]int{{42, 12}, {16, 54}, {14, 14}, {4, 54}, {1, 14}} {
			b.Run(fmt.Sprintf("%dx%d", size[0], size[1]), func(b *testing.B) {
				m := NewMatrix(size[0], size[1], drawSymbols(random, size[0]*size[1]))
				outputs, inputs := drawBuffers(random, size[0], 128), drawBuffers(random, size[1], 128)
				b.SetBytes(int64(size[1] * len(inputs[0])))
				for b.Loop() {
					m.Apply(outputs, inputs)
				}
			})
		}
	})
}

func BenchmarkInv(b *testing.B) {
	for a := uint64(2); b.Loop(); {
		a = Inv(a)
	}
}
