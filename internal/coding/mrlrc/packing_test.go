package mrlrc

import (
	"bytes"
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/gf64"
)

func drawBuffers(t *testing.T, count int) [][]byte {
	buffers := slices.Collect(slices.Chunk(make([]byte, count*40), 40))
	require.NoError(t, entropy.FillBuffers(entropy.New(nil), buffers))
	return buffers
}

func TestSumOfPackedValuesGivesSumOfLanes(t *testing.T) {
	for threshold := 1; threshold < 15; threshold++ {
		packing := GetPacking(15, threshold)
		lanes := [2][][]byte{drawBuffers(t, 15-threshold), drawBuffers(t, 15-threshold)}
		values := [2][][]byte{drawBuffers(t, 15), drawBuffers(t, 15)}
		for helper := range values {
			require.NoError(t, packing.Split(values[helper], lanes[helper], entropy.New(nil)))
		}
		for slot := range 15 {
			gf64.Add(values[0][slot], values[1][slot])
		}
		sums := drawBuffers(t, packing.GetLaneCount())
		packing.Combine(sums, values[0])
		for lane, sum := range sums {
			gf64.Add(sum, lanes[1][lane])
			require.True(t, bytes.Equal(lanes[0][lane], sum))
		}
	}
}

// The values of a set of slots hide the lanes if the random symbols alone give them full rank.
func TestEverySetOfThresholdSlotsIsUniform(t *testing.T) {
	for _, threshold := range []int{6, 12, 13} {
		packing := GetPacking(15, threshold)
		for slots := range uint(1 << 15) {
			if bits.OnesCount(slots) != threshold {
				continue
			}
			basis := gf64.Basis{PivotWidth: threshold}
			for slot := range 15 {
				row := make([]uint64, threshold)
				if slot < threshold {
					row[slot] = 1
				} else {
					copy(row, packing.encoder.GetRow(slot-threshold))
				}
				require.True(t, slots>>slot&1 == 0 || basis.Insert(row), "threshold %d, slots %b", threshold, slots)
			}
		}
	}
}
