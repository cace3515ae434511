package mrlrc

import (
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/gf64"
)

// Sampler draws uniformly random words of C(k), restricted to a set of share indexes.
// It is safe for concurrent use.
type Sampler struct {
	// free and dependent are positions in the ascending list of the indexes.
	free, dependent []int
	// matrix maps the symbols at free to the symbols at dependent.
	matrix *gf64.Matrix
}

// NewSampler returns a sampler for indexes. It panics if an index is outside the shape.
func (c *Code) NewSampler(indexes ShareSet) *Sampler {
	list := indexes.ListIndexes()
	free := c.shape.SelectIndependent(list, c.dimension)
	matrix, err := c.GetRepairMatrix(free, indexes.Subtract(free))
	if err != nil {
		panic(err)
	}
	sampler := &Sampler{matrix: matrix}
	for position, index := range list {
		if free.Has(index) {
			sampler.free = append(sampler.free, position)
		} else {
			sampler.dependent = append(sampler.dependent, position)
		}
	}
	return sampler
}

// Sample fills outputs, one buffer per index in ascending order, with one independent word per
// symbol offset. It draws GetColumnRank(indexes) symbols per word from source. The buffers must
// have one length, a multiple of gf64.SymbolSize.
func (s *Sampler) Sample(outputs [][]byte, source entropy.Source) error {
	w := getWorkspace()
	defer w.release()
	w.inputs = appendShares(w.inputs[:0], outputs, s.free)
	if err := entropy.FillBuffers(source, w.inputs); err != nil {
		return err
	}
	w.outputs = appendShares(w.outputs[:0], outputs, s.dependent)
	s.matrix.Apply(w.outputs, w.inputs)
	return nil
}

// NewExtractor returns the (dealerCount-threshold) x dealerCount matrix [I | Cauchy]. Every
// square submatrix of full height is invertible, so its outputs are uniform and independent of
// any threshold inputs if the other inputs are uniform. Its first row is all ones after the
// identity block, so with threshold dealerCount-1 it is the plain sum.
// It panics unless 0 <= threshold < dealerCount.
func NewExtractor(dealerCount, threshold int) *gf64.Matrix {
	if threshold < 0 || threshold >= dealerCount {
		panic(fmt.Sprintf("mrlrc: threshold is %d, expected 0 to %d", threshold, dealerCount-1))
	}
	key := [2]int{dealerCount, threshold}
	matrix, ok := extractors.Get(key)
	if !ok {
		matrix = buildExtractor(dealerCount, threshold)
		extractors.Add(key, matrix)
	}
	return matrix
}

// extractors holds the most recent results of NewExtractor. lru.New fails only for a size below 1.
var extractors, _ = lru.New[[2]int, *gf64.Matrix](8)

func buildExtractor(dealerCount, threshold int) *gf64.Matrix {
	padCount := dealerCount - threshold
	// Cauchy entry (r, c) is 1/(r + c) for r < padCount <= c, and column c is scaled by c.
	// The field sums r + c take fewer than 2*dealerCount values.
	inverses := make([]uint64, 2*dealerCount)
	coefficients := make([]uint64, padCount*dealerCount)
	for r := range padCount {
		row := coefficients[r*dealerCount:]
		row[r] = 1
		for c := padCount; c < dealerCount; c++ {
			if inverses[r^c] == 0 {
				inverses[r^c] = gf64.Inv(uint64(r ^ c))
			}
			row[c] = gf64.Mul(uint64(c), inverses[r^c])
		}
	}
	return gf64.NewMatrix(padCount, dealerCount, coefficients)
}
