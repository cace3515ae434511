package mrlrc

import (
	"fmt"
	"slices"
	"sync"

	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/gf64"
)

// Packing is packed secret sharing among the slots of one group. A polynomial of degree below the group size has one secret
// symbol for each lane l at the point groupSize + l, and random symbols at the points below the threshold. Slot j gets its
// value at j. Any threshold values are independent of the lanes, all values determine them, and the map is linear.
// A Packing is immutable and safe for concurrent use.
type Packing struct {
	threshold int
	// encoder maps the random symbols and the lanes to the values of the other slots, and decoder all values to the lanes.
	encoder, decoder *gf64.Matrix
}

// packings maps a group size and a threshold to their *Packing.
var packings sync.Map

// GetPacking returns the packing with groupSize - threshold lanes. It panics unless 0 < threshold < groupSize <= MaxGroupSize.
func GetPacking(groupSize, threshold int) *Packing {
	if threshold <= 0 || threshold >= groupSize || groupSize > MaxGroupSize {
		panic(fmt.Sprintf("mrlrc: threshold is %d and group size is %d, expected 0 < threshold < group size", threshold, groupSize))
	}
	key := [2]int{groupSize, threshold}
	packing, isCached := packings.Load(key)
	if !isCached {
		slots, lanes := listPoints(0, groupSize), listPoints(groupSize, groupSize-threshold)
		packing, _ = packings.LoadOrStore(key, &Packing{
			threshold: threshold,
			encoder:   buildInterpolation(slices.Concat(slots[:threshold], lanes), slots[threshold:]),
			decoder:   buildInterpolation(slots, lanes),
		})
	}
	return packing.(*Packing)
}

func listPoints(first, count int) []uint64 {
	points := make([]uint64, count)
	for position := range points {
		points[position] = uint64(first + position)
	}
	return points
}

// buildInterpolation returns the Lagrange matrix that maps a polynomial's values at known to its values at requested.
func buildInterpolation(known, requested []uint64) *gf64.Matrix {
	var coefficients []uint64
	for _, point := range requested {
		for _, own := range known {
			numerator, denominator := uint64(1), uint64(1)
			for _, other := range known {
				if other != own {
					numerator, denominator = gf64.Mul(numerator, point^other), gf64.Mul(denominator, own^other)
				}
			}
			coefficients = append(coefficients, gf64.Mul(numerator, gf64.Inv(denominator)))
		}
	}
	return gf64.NewMatrix(len(requested), len(known), coefficients)
}

// GetLaneCount returns the number of secret symbols in one polynomial.
func (p *Packing) GetLaneCount() int { return p.decoder.GetRowCount() }

// Split fills values, one buffer per slot, with one fresh polynomial for each symbol offset of lanes. All buffers must have
// one length, a multiple of gf64.SymbolSize.
func (p *Packing) Split(values, lanes [][]byte, source entropy.Source) error {
	if err := entropy.FillBuffers(source, values[:p.threshold]); err != nil {
		return err
	}
	p.encoder.Apply(values[p.threshold:], slices.Concat(values[:p.threshold], lanes))
	return nil
}

// Combine is the inverse of Split. The sum of several results of Split gives the sum of their lanes.
func (p *Packing) Combine(lanes, values [][]byte) { p.decoder.Apply(lanes, values) }
