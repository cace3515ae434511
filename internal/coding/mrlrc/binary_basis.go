package mrlrc

import "math/bits"

// binaryBasis is gf64.Basis over GF(2): each uint64 of a vector holds 64 coordinates.
type binaryBasis struct {
	// pivotWidth is the number of leading uint64 values that can hold a pivot.
	pivotWidth int
	vectors    [][]uint64
	pivotBits  []int
}

// reduceVector subtracts members of the basis from vector, in place. It returns the lowest bit within pivotWidth that is then set, or -1.
func (b *binaryBasis) reduceVector(vector []uint64) int {
	for i, bit := range b.pivotBits {
		if vector[bit/64]>>(bit%64)&1 != 0 {
			addVector(vector, b.vectors[i])
		}
	}
	for i, value := range vector[:b.pivotWidth] {
		if value != 0 {
			return 64*i + bits.TrailingZeros64(value)
		}
	}
	return -1
}

// insertVector reduces vector in place and reports whether it is independent of the basis, which then keeps the slice.
func (b *binaryBasis) insertVector(vector []uint64) bool {
	bit := b.reduceVector(vector)
	if bit >= 0 {
		b.vectors, b.pivotBits = append(b.vectors, vector), append(b.pivotBits, bit)
	}
	return bit >= 0
}

func addVector(destination, source []uint64) {
	for i, value := range source {
		destination[i] ^= value
	}
}
