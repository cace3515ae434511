package gf64

// Basis is an incremental Gaussian elimination on vectors of equal length.
//
// Only the leading PivotWidth coordinates can be pivots. The remaining coordinates follow
// the row operations, so a caller can use them to record which combination a vector is.
// The running time depends on the values.
type Basis struct {
	// PivotWidth must not change after the first Insert.
	PivotWidth int

	// vectors[i] is 0 before pivots[i], 1 at pivots[i] and 0 at pivots[j] for every j < i.
	vectors [][]uint64
	pivots  []int
}

// GetRank returns the number of vectors in the basis.
func (b *Basis) GetRank() int { return len(b.vectors) }

// Reduce subtracts multiples of the basis from vector, in place. It returns the first
// nonzero coordinate below PivotWidth of the result, or -1 if there is none, which means
// that the leading coordinates were in the span of the basis.
func (b *Basis) Reduce(vector []uint64) int {
	for i, pivot := range b.pivots {
		if factor := vector[pivot]; factor != 0 {
			// An aligned start lets consecutive calls forward whole-register stores to loads.
			start := pivot &^ 7
			MulAdd(vector[start:], b.vectors[i][start:], factor)
		}
	}
	for i, symbol := range vector[:b.PivotWidth] {
		if symbol != 0 {
			return i
		}
	}
	return -1
}

// Insert reduces vector in place and reports whether it is independent of the basis.
// If it is, the basis keeps the slice.
func (b *Basis) Insert(vector []uint64) bool {
	pivot := b.Reduce(vector)
	if pivot < 0 {
		return false
	}
	if vector[pivot] != 1 {
		// v + (c + 1)*v = c*v.
		MulAdd(vector, vector, Inv(vector[pivot])^1)
	}
	b.vectors = append(b.vectors, vector)
	b.pivots = append(b.pivots, pivot)
	return true
}
