package mrlrc

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/gf64"
)

var defaultShape = Shape{ZoneCount: 5, GroupSize: 15}

// unitSource makes the n-th buffer that it fills the unit vector n, and so turns the buffers of a
// linear operation into the linear forms of its outputs.
type unitSource struct{ symbolsPerBuffer, next, offset int }

func (s *unitSource) Fill(p []byte) error {
	clear(p)
	for i := 0; i < len(p); i += gf64.SymbolSize {
		if s.offset == s.next {
			p[i] = 1
		}
		if s.offset++; s.offset == s.symbolsPerBuffer {
			s.next, s.offset = s.next+1, 0
		}
	}
	return nil
}

func getCode(t testing.TB, shape Shape, dimension, randomCount int) *Code {
	code, err := GetCode(shape, dimension, randomCount)
	require.NoError(t, err)
	return code
}

func allocateBuffers(count, symbolCount int) [][]byte {
	buffers := make([][]byte, count)
	for i := range buffers {
		buffers[i] = make([]byte, symbolCount*gf64.SymbolSize)
	}
	return buffers
}

// encodeForms runs the encoder on unit vectors. Each share is then its own linear form in the
// random symbols followed by the data symbols.
func encodeForms(t testing.TB, code *Code) (shares, data [][]byte) {
	shares, data = allocateBuffers(code.shape.GetShareCount(), code.dimension), allocateBuffers(code.GetDataCount(), code.dimension)
	for i := range data {
		data[i][(code.randomCount+i)*gf64.SymbolSize] = 1
	}
	require.NoError(t, code.EncodeInformation(shares, data, &unitSource{symbolsPerBuffer: code.dimension}))
	code.EncodeParities(shares)
	return shares, data
}

func toSymbols(buffer []byte) []uint64 {
	symbols := make([]uint64, len(buffer)/gf64.SymbolSize)
	for i := range symbols {
		symbols[i] = binary.LittleEndian.Uint64(buffer[i*gf64.SymbolSize:])
	}
	return symbols
}

// computeRank returns the rank of the first width coordinates of the forms.
func computeRank(forms [][]byte, width int) int {
	basis := gf64.Basis{PivotWidth: width}
	for _, form := range forms {
		basis.Insert(toSymbols(form))
	}
	return basis.GetRank()
}

// checkSubset checks recoverability, secrecy, decoding and repair for one set of shares.
func checkSubset(t *testing.T, code *Code, shares, data [][]byte, subset ShareSet) {
	rank, forms := code.shape.GetRank(subset), appendShares(nil, shares, subset.ListIndexes())
	if computeRank(forms, code.dimension) != min(code.dimension, rank) || computeRank(forms, code.randomCount) != min(code.randomCount, rank) {
		t.Fatalf("the shares %v do not have the ranks of a maximally recoverable nested code", subset)
	}
	decoder, err := code.NewDecoder(subset)
	require.Equal(t, rank >= code.dimension, err == nil, "shares %v", subset)
	if err == nil {
		require.True(t, decoder.GetSelectedShares().Subtract(subset).IsEmpty())
		decoded := allocateBuffers(len(data), code.dimension)
		decoder.Decode(decoded, shares)
		require.Equal(t, data, decoded)
	}
	var determined ShareSet
	for index := range shares {
		if code.CanDetermine(subset, NewShareSet(index)) {
			determined.Add(index)
		}
	}
	matrix, err := code.GetRepairMatrix(subset, determined)
	require.NoError(t, err)
	rebuilt := allocateBuffers(determined.Count(), code.dimension)
	matrix.Apply(rebuilt, forms)
	require.Equal(t, appendShares([][]byte{}, shares, determined.ListIndexes()), rebuilt)
}

func TestEverySubsetOfSmallCodes(t *testing.T) {
	for _, p := range []codeParameters{{Shape{3, 4}, 6, 2}, {Shape{3, 4}, 9, 8}, {Shape{4, 3}, 5, 4}, {Shape{2, 6}, 7, 3}, {Shape{6, 2}, 4, 1}, {Shape{1, 9}, 5, 2}} {
		t.Run(fmt.Sprint(p), func(t *testing.T) {
			code := getCode(t, p.shape, p.dimension, p.randomCount)
			shares, data := encodeForms(t, code)
			for subset := range uint64(1) << p.shape.GetShareCount() {
				checkSubset(t, code, shares, data, ShareSet{subset})
			}
		})
	}
}

// drawClusteredOrder returns the share indexes in an order that fills some zones early. Uniform
// orders almost never fill a zone, which is where the rank is less than the count.
func drawClusteredOrder(random *rand.Rand, shape Shape) []int {
	order, zoneOrder, fullCount := random.Perm(shape.GetShareCount()), random.Perm(shape.ZoneCount), random.IntN(shape.ZoneCount)
	slices.SortStableFunc(order, func(a, b int) int {
		return min(zoneOrder[shape.GetZone(a)], fullCount) - min(zoneOrder[shape.GetZone(b)], fullCount)
	})
	return order
}

func TestSampledSubsetsOfLargeCodes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, p := range []codeParameters{
		{defaultShape, 54, 12}, {defaultShape, 54, 53}, {defaultShape, 40, 12}, {defaultShape, 39, 12},
		{Shape{MaxZoneCount, MaxGroupSize}, 200, 12},
	} {
		code := getCode(t, p.shape, p.dimension, p.randomCount)
		shares, data := encodeForms(t, code)
		for range 1_000_000 / (p.dimension * p.dimension * 4) {
			order := drawClusteredOrder(random, p.shape)
			for _, count := range []int{p.randomCount, p.dimension - 1, p.dimension + random.IntN(5)} {
				checkSubset(t, code, shares, data, NewShareSet(order[:count]...))
			}
		}
	}
}

// TestZonesAreInDistinctConjugacyClasses checks the condition of Martínez-Peñas and Kschischang
// on the elements x^z: their norms over GF(16) are distinct.
func TestZonesAreInDistinctConjugacyClasses(t *testing.T) {
	norms := map[uint64]bool{}
	for zone := range MaxZoneCount {
		norm := uint64(1)
		for i := range frobeniusOrder {
			norm = gf64.Mul(norm, applyFrobenius(1<<zone, i))
		}
		norms[norm] = true
	}
	require.Len(t, norms, MaxZoneCount)
}

func TestDefaultCodeSurvivesZonePlusTwoAfterMissedWrites(t *testing.T) {
	missed := NewShareSet(3, 15, 44, 50, 74)
	for zone := range 5 {
		for first := range 75 {
			for second := range first {
				lost := missed.Union(defaultShape.GetZoneShares(zone)).Union(NewShareSet(first, second))
				require.GreaterOrEqual(t, defaultShape.GetRank(defaultShape.GetAllShares().Subtract(lost)), 54)
			}
		}
	}
}

func TestPublicWordIsGenericCodeword(t *testing.T) {
	for _, dimension := range []int{54, 40, 39} {
		word := getCode(t, defaultShape, dimension, 12).GetPublicWord()
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(append([]uint64{0}, word...)))), 76)
		basis := gf64.Basis{PivotWidth: 75}
		for _, row := range defaultShape.BuildGenerator(dimension) {
			require.GreaterOrEqual(t, basis.Reduce(slices.Clone(word)), 0)
			basis.Insert(row)
		}
		require.Negative(t, basis.Reduce(slices.Clone(word)))
	}
}

func TestGetCodeRefusesInvalidParameters(t *testing.T) {
	for _, p := range []codeParameters{
		{Shape{16, 15}, 54, 12}, {Shape{5, 18}, 54, 12}, {Shape{0, 15}, 2, 1}, {Shape{5, 1}, 2, 1},
		{defaultShape, 71, 12}, {defaultShape, 12, 12}, {defaultShape, 54, 0},
	} {
		_, err := GetCode(p.shape, p.dimension, p.randomCount)
		require.Error(t, err, "%v", p)
	}
}

func TestShareSet(t *testing.T) {
	set := NewShareSet(254, 0, 63, 64, 0)
	require.Equal(t, []int{0, 63, 64, 254}, set.ListIndexes())
	require.False(t, set.Has(-1) || set.Has(1) || set.Has(256))
	set.Remove(63)
	require.Equal(t, "[0 64 254]", set.String())
	require.Equal(t, NewShareSet(64), set.Intersect(defaultShape.GetZoneShares(4)))
	require.Equal(t, MaxShareCount, Shape{MaxZoneCount, MaxGroupSize}.GetAllShares().Count())
	require.Equal(t, NewShareSet(5, 7), defaultShape.SelectIndependent([]int{-1, 5, 5, 75, 7, 8}, 2))
}
