package mrlrc

import "github.com/tinmoor/coset/internal/coding/gf64"

// maxCorrectionAttempts bounds the random subsets that CorrectWord decodes. A liar can make a server correct a word for each
// failed check, and a later check draws other subsets.
const maxCorrectionAttempts = 256

// CorrectWord returns the word of C(k), at all share indexes, that most plausibly became word at available, or nil. The
// two agree on a set of rank above k, because any rank k symbols agree with some codeword and so are no evidence.
//
// The result is the original if at most (rank(available)-k)/2 symbols are wrong. Beyond that, servers that choose their
// errors together can make it any other, so it may only guide a retry.
func (c *Code) CorrectWord(word []uint64, available ShareSet) []uint64 {
	for consistent := range c.searchConsistentSets(word, available, c.dimension+1, maxCorrectionAttempts) {
		return c.extendWord(word, c.shape.SelectIndependent(consistent.ListIndexes(), c.dimension))
	}
	return nil
}

// extendWord returns the word of C(k) that equals word at basis, which holds k independent indexes.
func (c *Code) extendWord(word []uint64, basis ShareSet) []uint64 {
	matrix, columns := c.solveRepair(basis, c.shape.GetAllShares()), basis.ListIndexes()
	extended := make([]uint64, len(word))
	for index := range extended {
		for column, coefficient := range matrix.GetRow(index) {
			extended[index] ^= gf64.Mul(coefficient, word[columns[column]])
		}
	}
	return extended
}

// FindDifferingShares returns the shares of available at which word differs from the word of C(k) that it equals on consistent.
// consistent has rank k or more.
func (c *Code) FindDifferingShares(word []uint64, consistent, available ShareSet) (differing ShareSet) {
	codeword := c.extendWord(word, c.shape.SelectIndependent(consistent.ListIndexes(), c.dimension))
	for index := range available.All() {
		if codeword[index] != word[index] {
			differing.Add(index)
		}
	}
	return differing
}
