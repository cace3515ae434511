package segment

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/entropy"
	"github.com/tinmoor/coset/internal/mrlrc"
)

// nullSource leaves buffers unchanged, to measure encoding without the cost of entropy.
type nullSource struct{}

func (nullSource) Fill([]byte) error { return nil }

var benchmarkLengths = []int{4 << 10, 1 << 20}

// BenchmarkEncode measures a whole segment: the key, sealing, coding and fingerprints.
func BenchmarkEncode(b *testing.B) {
	for _, source := range []entropy.Source{nullSource{}, entropy.New(nil)} {
		for _, length := range benchmarkLengths {
			b.Run(fmt.Sprintf("entropy=%t/bytes=%d", source != nullSource{}, length), func(b *testing.B) {
				s := encodeSegment(b, 54, length, 1)
				rows := sliceFrom(s.shares, KeyBlockSize)
				b.SetBytes(int64(length))
				for b.Loop() {
					encoder, err := NewEncoder(s.code, s.descriptor, testBinding, source)
					require.NoError(b, err)
					require.NoError(b, encoder.EncodeKey(s.shares))
					require.NoError(b, encoder.EncodeRows(rows, s.payload, 0, true))
				}
			})
		}
	}
}

// BenchmarkDecode measures a whole segment, from the information set or from a new random set of
// shares in each iteration, which misses the matrix cache.
func BenchmarkDecode(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, isRandom := range []bool{false, true} {
		for _, length := range benchmarkLengths {
			b.Run(fmt.Sprintf("randomShares=%t/bytes=%d", isRandom, length), func(b *testing.B) {
				s, plaintext := encodeSegment(b, 54, length, 1), make([]byte, length)
				var keyBlocks, rows [256][][]byte
				for i := range keyBlocks {
					indexes := s.code.GetInformationSet()
					if isRandom {
						indexes = defaultShape.SelectIndependent(random.Perm(75), 54)
					}
					keyBlocks[i] = s.selectShares(indexes)
					rows[i] = sliceFrom(keyBlocks[i], KeyBlockSize)
				}
				b.SetBytes(int64(length))
				for i := uint8(0); b.Loop(); i++ {
					require.NoError(b, s.newDecoder(b, keyBlocks[i]).DecodeRows(plaintext, rows[i], 0))
				}
			})
		}
	}
}

func BenchmarkVerifyBlocks(b *testing.B) {
	s := encodeSegment(b, 54, 4<<20, 1)
	id := s.descriptor.ComputeID()
	b.SetBytes(int64(len(s.shares[0])))
	for b.Loop() {
		require.NoError(b, VerifyBlocks(s.code, id, 0, 0, s.shares[0]))
	}
}

// BenchmarkRecoverRows measures one row with random wrong shares, and the fraction recovered.
func BenchmarkRecoverRows(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, wrongCount := range []int{1, 6, 8, 10, 12, 14, 22} {
		b.Run(fmt.Sprintf("wrong=%d", wrongCount), func(b *testing.B) {
			recoveredCount := 0
			for b.Loop() {
				b.StopTimer()
				s := encodeSegment(b, 54, 40_000, 1)
				s.forgeShares(b, mrlrc.NewShareSet(random.Perm(75)[:wrongCount]...), KeyBlockSize)
				b.StartTimer()
				if _, err := s.newDecoder(b, s.shares).RecoverRows(make([]byte, 40_000), sliceFrom(s.shares, KeyBlockSize), nil, 0); err == nil {
					recoveredCount++
				}
			}
			b.ReportMetric(float64(recoveredCount)/float64(b.N), "recovered/op")
		})
	}
}
