package mrlrc

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFirstCandidateWordHasEveryRightSymbol(t *testing.T) {
	shape := Shape{ZoneCount: 5, GroupSize: 15}
	code, err := GetCode(shape, 54, 12)
	require.NoError(t, err)
	// Rank k + 1 has one global check, whose 64 bits decide the candidates of two zones.
	for name, test := range map[string]struct{ absent, wrong, unmoved ShareSet }{
		"complete":               {},
		"3 liars":                {wrong: NewShareSet(46, 47, 59)},
		"a zone plus 2 absent":   {absent: shape.GetZoneShares(1).Union(NewShareSet(0, 1)), unmoved: newRangeSet(45, 75)},
		"a zone plus 2 is wrong": {wrong: shape.GetZoneShares(4).Union(NewShareSet(30, 31)), unmoved: newRangeSet(0, 30)},
	} {
		random, word := rand.New(rand.NewPCG(1, 2)), make([]uint64, shape.GetShareCount())
		for index := range word {
			word[index] = random.Uint64()
		}
		word = code.extendWord(word, shape.SelectIndependent(shape.GetAllShares().ListIndexes(), code.dimension))
		candidates := make([][]uint64, len(word))
		for index := range shape.GetAllShares().Subtract(test.absent).All() {
			// The errors 1 to 3 are equal at all indexes, and dependent over GF(2).
			for _, difference := range random.Perm(4) {
				if test.wrong.Has(index) {
					difference = 1 + random.IntN(1<<30)
				} else if test.unmoved.Has(index) {
					difference = 0
				}
				candidates[index] = append(candidates[index], word[index]^uint64(difference))
			}
		}
		var first []uint64
		for first = range code.SearchCandidateWords(candidates) {
			break
		}
		require.NotNil(t, first, name)
		for index := range shape.GetAllShares().Subtract(test.absent).Subtract(test.wrong).All() {
			require.Equal(t, word[index], first[index], "%s: index %d", name, index)
		}
	}
}
