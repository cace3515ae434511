package mrlrc

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// Without a zone these shares have rank k + 3 and no local parity, so every triple of erasures leaves a codeword.
func TestSearchIsBoundedOnRandomWord(t *testing.T) {
	shape := Shape{ZoneCount: 5, GroupSize: 15}
	code, err := GetCode(shape, 53, 12)
	require.NoError(t, err)
	random, word := rand.New(rand.NewPCG(1, 2)), make([]uint64, shape.GetShareCount())
	for index := range word {
		word[index] = random.Uint64()
	}
	available := shape.GetAllShares().Subtract(NewShareSet(0, 15, 30, 45, 60))
	countSubsets := func(minRank, attemptCount int) (count int) {
		for range code.generateSubsets(word, available, minRank, attemptCount) {
			count++
		}
		return count
	}
	require.Equal(t, 1+shape.ZoneCount+maxCorrectionAttempts, countSubsets(code.dimension+1, maxCorrectionAttempts))
	require.Equal(t, 1+shape.ZoneCount+(1+shape.ZoneCount)*maxSearchAttempts, countSubsets(code.dimension, maxSearchAttempts))
}
