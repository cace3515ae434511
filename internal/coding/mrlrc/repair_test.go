package mrlrc

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/gf64"
)

func TestSelectHelpers(t *testing.T) {
	code := getCode(t, defaultShape, 54, 12)
	selectWithout := func(lost ShareSet) (ShareSet, bool) {
		return code.SelectHelpers(defaultShape.GetAllShares().Subtract(lost).ListIndexes(), lost)
	}
	helpers, ok := selectWithout(NewShareSet(65))
	require.True(t, ok)
	require.Equal(t, defaultShape.GetZoneShares(4).Subtract(NewShareSet(65)), helpers)
	coefficients, err := code.GetRepairCoefficients(helpers, NewShareSet(65))
	require.NoError(t, err)
	require.Equal(t, [][]uint64{slices.Repeat([]uint64{1}, 14)}, coefficients)

	helpers, ok = selectWithout(NewShareSet(65, 66))
	require.True(t, ok)
	require.Equal(t, []int{54, 54}, []int{helpers.Count(), defaultShape.GetRank(helpers)})

	_, ok = selectWithout(defaultShape.GetZoneShares(0).Union(NewShareSet(20, 21, 22, 23)))
	require.False(t, ok)
	_, err = code.GetRepairMatrix(NewShareSet(1, 2), NewShareSet(3))
	require.ErrorIs(t, err, ErrUndetermined)
	_, err = code.GetRepairMatrix(code.GetInformationSet(), NewShareSet(75))
	require.ErrorIs(t, err, ErrUndetermined)
}

func TestSamplerIsUniformOnRestrictedCode(t *testing.T) {
	code, random := getCode(t, defaultShape, 54, 12), rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{1, 14, 15, 30, 54, 56, 69, 75} {
		indexes := NewShareSet(drawClusteredOrder(random, defaultShape)[:count]...)
		rank := code.GetColumnRank(indexes)
		outputs, source := allocateBuffers(count, rank), &unitSource{symbolsPerBuffer: rank}
		require.NoError(t, code.NewSampler(indexes).Sample(outputs, source))
		require.Equal(t, rank, source.next)
		require.Equal(t, rank, computeRank(outputs, rank))
		// Appending the generator's columns adds no rank, so the words are in C(k).
		for position, index := range indexes.ListIndexes() {
			for _, row := range defaultShape.BuildGenerator(54) {
				outputs[position] = binary.LittleEndian.AppendUint64(outputs[position], row[index])
			}
		}
		require.Equal(t, rank, computeRank(outputs, rank+54))
	}
}

func TestExtractorIsInvertibleOnHonestDealers(t *testing.T) {
	checkHonestDealers := func(extractor *gf64.Matrix, honest []int) {
		basis := gf64.Basis{PivotWidth: len(honest)}
		for r := range extractor.GetRowCount() {
			var row []uint64
			for _, dealer := range honest {
				row = append(row, extractor.GetRow(r)[dealer])
			}
			require.True(t, basis.Insert(row), "honest dealers %v", honest)
		}
	}
	for _, p := range [][2]int{{13, 12}, {15, 12}, {16, 12}, {9, 2}, {4, 0}} {
		extractor := NewExtractor(p[0], p[1])
		for honest := range uint64(1) << p[0] {
			if bits.OnesCount64(honest) == p[0]-p[1] {
				checkHonestDealers(extractor, ShareSet{honest}.ListIndexes())
			}
		}
	}
	extractor, random := NewExtractor(35, 12), rand.New(rand.NewPCG(3, 4))
	for range 200 {
		checkHonestDealers(extractor, random.Perm(35)[:23])
	}
	require.Equal(t, slices.Repeat([]uint64{1}, 54), NewExtractor(54, 53).GetRow(0))
	require.Panics(t, func() { NewExtractor(12, 12) })
}

func TestFirstCandidateIsRightWithinDecodingRadius(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for _, dimension := range []int{54, 39} {
		code, generator := getCode(t, defaultShape, dimension, 12), defaultShape.BuildGenerator(dimension)
		for range 60 {
			word := make([]uint64, 75)
			for _, row := range generator {
				gf64.MulAdd(word, row, random.Uint64())
			}
			indexes := drawClusteredOrder(random, defaultShape)[:75-random.IntN(2)*random.IntN(15)]
			available := NewShareSet(indexes...)
			expected := available
			for _, position := range random.Perm(len(indexes))[:(defaultShape.GetRank(available)-dimension)/2] {
				// Small errors are often equal, and so dependent over GF(16).
				word[indexes[position]] ^= 1 + random.Uint64N(1<<(1+62*random.IntN(2)))
				expected.Remove(indexes[position])
			}
			var first ShareSet
			for first = range code.SearchConsistentSets(word, available) {
				break
			}
			require.Equal(t, expected, first)
		}
	}
}

func BenchmarkSolveRepair(b *testing.B) {
	code := getCode(b, defaultShape, 54, 12)
	helpers := defaultShape.SelectIndependent(rand.New(rand.NewPCG(1, 2)).Perm(75), 54)
	for b.Loop() {
		code.solveRepair(helpers, code.informationSet.Subtract(helpers))
	}
}

// BenchmarkRepairSetup measures what a participant of a whole-group repair computes for each job.
func BenchmarkRepairSetup(b *testing.B) {
	code, targets := getCode(b, defaultShape, 54, 12), defaultShape.GetZoneShares(1)
	helpers, _ := code.SelectHelpers(defaultShape.GetAllShares().Subtract(targets).ListIndexes(), targets)
	for name, setUp := range map[string]func(){
		"sampler":      func() { code.NewSampler(helpers.Union(targets)) },
		"extractor":    func() { NewExtractor(35, 12) },
		"coefficients": func() { _, _ = code.GetRepairCoefficients(helpers, targets) },
		"canDetermine": func() { code.CanDetermine(helpers, targets) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				setUp()
			}
		})
	}
}

// BenchmarkKernel measures the matrix products alone, in data bytes per second.
func BenchmarkKernel(b *testing.B) {
	tables := getCode(b, defaultShape, 54, 12).getTables()
	inputs, data, parities := allocateBuffers(54, 128), allocateBuffers(42, 128), allocateBuffers(16, 128)
	for _, operation := range []string{"encode", "decode"} {
		b.Run(operation, func(b *testing.B) {
			b.SetBytes(int64(len(data) * len(data[0])))
			for b.Loop() {
				tables.cosetMatrix.Apply(data, inputs)
				if operation == "encode" {
					tables.parityMatrix.Apply(parities, inputs)
				}
			}
		})
	}
}
