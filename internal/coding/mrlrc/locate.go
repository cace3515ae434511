package mrlrc

import (
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/tinmoor/coset/internal/coding/gf64"
)

// maxSearchAttempts bounds the random subsets that SearchConsistentSets decodes, and those for each erased zone. With all
// shares of the default code, at most 1,820 triples explain one syndrome by chance.
const maxSearchAttempts = 4096

// SearchConsistentSets yields, most plausible first, distinct subsets of available that have rank
// at least k and are each the set of all shares on which word agrees with one word of C(k). word
// is indexed by share index. The caller authenticates each candidate and stops at the right one.
//
// With at most (rank(available)-k)/2 wrong symbols, the first candidate is the set of the right
// ones. The search then erases each zone in turn, then each zone with any extraErasureCount
// shares, and finally up to maxSearchAttempts random subsets. It depends on word only through its errors.
func (c *Code) SearchConsistentSets(word []uint64, available ShareSet) iter.Seq[ShareSet] {
	return c.searchConsistentSets(word, available, c.dimension, maxSearchAttempts)
}

// searchConsistentSets is SearchConsistentSets for the sets of minRank or more, with up to attemptCount random subsets.
func (c *Code) searchConsistentSets(word []uint64, available ShareSet, minRank, attemptCount int) iter.Seq[ShareSet] {
	return func(yield func(ShareSet) bool) {
		rank := c.shape.GetRank(available)
		if rank < minRank {
			return
		}
		locator := newErrorLocator(c, word, (rank-c.dimension)/2)
		attempted, yielded := map[ShareSet]bool{}, map[ShareSet]bool{}
		// redundant holds the few yielded sets above rank k, each of which contains many subsets.
		var redundant []ShareSet
		for subset := range c.generateSubsets(word, available, minRank, attemptCount) {
			isDecoded := func(consistent ShareSet) bool { return subset.Subtract(consistent).IsEmpty() }
			if subset.Count() < c.dimension || attempted[subset] || slices.ContainsFunc(redundant, isDecoded) {
				continue
			}
			attempted[subset] = true
			consistent := locator.findConsistentSet(subset, available)
			if c.shape.GetRank(consistent) < minRank || yielded[consistent] {
				continue
			}
			if yielded[consistent] = true; c.shape.GetRank(consistent) > c.dimension {
				redundant = append(redundant, consistent)
			}
			// If word is a codeword on all of available, every subset decodes to it.
			if !yield(consistent) || consistent == available {
				return
			}
		}
	}
}

// generateSubsets yields linearly independent subsets of available.
func (c *Code) generateSubsets(word []uint64, available ShareSet, minRank, attemptCount int) iter.Seq[ShareSet] {
	return func(yield func(ShareSet) bool) {
		rank := c.shape.GetRank(available)
		// The zone -1 is empty, so the first subset erases nothing.
		for zone := -1; zone < c.shape.ZoneCount; zone++ {
			if !yield(c.shape.SelectIndependent(available.Subtract(c.shape.GetZoneShares(zone)).ListIndexes(), rank)) {
				return
			}
		}
		for zone := range c.shape.ZoneCount {
			count := 0
			for agreeing := range c.generateAgreeingSets(word, available.Subtract(c.shape.GetZoneShares(zone))) {
				if c.shape.GetRank(agreeing) >= minRank && !yield(c.shape.SelectIndependent(agreeing.ListIndexes(), c.dimension)) {
					return
				}
				if count++; count == maxSearchAttempts {
					break
				}
			}
		}
		verified := c.findLocallyConsistentShares(word, available).ListIndexes()
		order := available.ListIndexes()
		for attempt := range attemptCount {
			rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
			preference := order
			// Errors can cancel in a local parity, so only every second attempt relies on it.
			if attempt%2 == 0 {
				preference = slices.Concat(verified, order)
			}
			radius := rand.IntN((rank-c.dimension)/2 + 1)
			if !yield(c.shape.SelectIndependent(preference, c.dimension+2*radius)) {
				return
			}
		}
	}
}

// findLocallyConsistentShares returns the shares of the complete zones whose symbols sum to zero.
func (c *Code) findLocallyConsistentShares(word []uint64, available ShareSet) ShareSet {
	var consistent ShareSet
	for zone := range c.shape.ZoneCount {
		shares := c.shape.GetZoneShares(zone)
		var sum uint64
		for index := range shares.All() {
			sum ^= word[index]
		}
		if sum == 0 && shares.Subtract(available).IsEmpty() {
			consistent = consistent.Union(shares)
		}
	}
	return consistent
}

// errorLocator is a Welch-Berlekamp decoder for linearized Reed-Solomon codes. With D the
// operator of applyOperator, a codeword is f(D) applied to row 0 of the generator, for a skew
// polynomial f of degree below k. Errors at t shares are annihilated by a monic Q(D) of degree at
// most t, so Q(D) word is the codeword of the product Q*f, which has degree below k+t.
type errorLocator struct {
	code      *Code
	generator [][]uint64
	// powers[i] is D^i applied to the received word.
	powers [][]uint64
}

func newErrorLocator(code *Code, word []uint64, maxRadius int) *errorLocator {
	powers := [][]uint64{word}
	for i := range maxRadius {
		powers = append(powers, code.shape.applyOperator(powers[i]))
	}
	return &errorLocator{code: code, generator: code.shape.BuildGenerator(code.dimension + maxRadius), powers: powers}
}

// findConsistentSet decodes the independent shares of subset, and returns the shares of available
// that agree with the result. The set is empty if decoding fails.
func (l *errorLocator) findConsistentSet(subset, available ShareSet) ShareSet {
	var consistent ShareSet
	product, annihilator := l.solveKeyEquation(subset.ListIndexes())
	if annihilator == nil {
		return consistent
	}
	codeword := make([]uint64, len(l.powers[0]))
	for i, coefficient := range divideLeft(product, annihilator, l.code.dimension) {
		gf64.MulAdd(codeword, l.generator[i], coefficient)
	}
	for index := range available.All() {
		if codeword[index] == l.powers[0][index] {
			consistent.Add(index)
		}
	}
	return consistent
}

// solveKeyEquation returns the coefficients of Q*f and of the monic Q of least degree, lowest
// degree first, or nil if there is no solution within the decoding radius of indexes.
func (l *errorLocator) solveKeyEquation(indexes []int) (product, annihilator []uint64) {
	radius := (len(indexes) - l.code.dimension) / 2
	productLength := l.code.dimension + radius
	words := slices.Concat(l.generator[:productLength], l.powers[:radius+1])
	basis := gf64.Basis{PivotWidth: len(indexes)}
	for i, word := range words {
		vector := make([]uint64, len(indexes)+len(words))
		for position, index := range indexes {
			vector[position] = word[index]
		}
		combination := vector[len(indexes):]
		combination[i] = 1
		if !basis.Insert(vector) {
			return combination[:productLength], combination[productLength : i+1]
		}
	}
	return nil, nil
}

// divideLeft returns the f of quotientLength coefficients with product = divisor*f, under the rule
// D*a = s(a)*D. The divisor is monic. It overwrites product, and returns nil if there is no such f.
func divideLeft(product, divisor []uint64, quotientLength int) []uint64 {
	degree := len(divisor) - 1
	quotient := make([]uint64, quotientLength)
	for i := quotientLength - 1; i >= 0; i-- {
		quotient[i] = applyFrobenius(product[i+degree], frobeniusOrder-degree%frobeniusOrder)
		conjugate := quotient[i]
		for j, coefficient := range divisor {
			product[i+j] ^= gf64.Mul(coefficient, conjugate)
			conjugate = applyFrobenius(conjugate, 1)
		}
	}
	if slices.Max(product) != 0 {
		return nil
	}
	return quotient
}
