package segment

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
)

var testDigestSources = mrlrc.NewShareSet(57, 58, 60, 61, 62, 63)

func (s *encodedSegment) computeDigests() []RangeDigest {
	digests := make([]RangeDigest, len(s.shares))
	for index, share := range s.shares {
		digests[index] = ComputeRangeDigest(share)
	}
	return digests
}

func TestAnyChangedShareBreaksTheCodeword(t *testing.T) {
	s := encodeBatches(t, 54, 50_000, 1, false, 1)
	fetched := s.code.GetInformationSet().Union(mrlrc.NewShareSet(14))
	require.True(t, IsCodeword(s.code, s.shares, fetched, s.computeDigests(), testDigestSources))
	require.False(t, IsCodeword(s.code, s.shares, fetched.Subtract(mrlrc.NewShareSet(20)), s.computeDigests(), testDigestSources))
	for index := range fetched.Union(testDigestSources).All() {
		for _, offset := range []int{0, KeyBlockSize, len(s.shares[index]) - 1} {
			s.shares[index][offset] ^= 1
			require.False(t, IsCodeword(s.code, s.shares, fetched, s.computeDigests(), testDigestSources), "share %d, offset %d", index, offset)
			s.shares[index][offset] ^= 1
		}
	}
}

// BenchmarkCompareDigests measures the reader's work for 6 digest sources of 1 MiB: digests, and the alternative of
// one random projection of all fetched shares per digest source.
func BenchmarkCompareDigests(b *testing.B) {
	s := encodeBatches(b, 54, 1<<20, 1, false, MaxRunRows)
	b.Run("digests", func(b *testing.B) {
		digests := s.computeDigests()
		b.SetBytes(1 << 20)
		for b.Loop() {
			require.True(b, IsCodeword(s.code, s.shares, s.code.GetInformationSet(), digests, testDigestSources))
		}
	})
	b.Run("projections", func(b *testing.B) {
		weights := make([]uint64, len(s.shares[0])/gf64.SymbolSize)
		b.SetBytes(1 << 20)
		for b.Loop() {
			for range testDigestSources.Count() {
				for position := range weights {
					weights[position] = rand.Uint64()
				}
				for index := range s.code.GetInformationSet().All() {
					gf64.Dot(weights, s.shares[index])
				}
			}
		}
	})
}
