package segment

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
)

// nullSource leaves buffers unchanged, to measure encoding without the cost of entropy.
type nullSource struct{}

func (nullSource) Fill([]byte) error { return nil }

// The longest payload does not fit in the CPU's caches.
var benchmarkLengths = []int{4 << 10, 64 << 10, 1 << 20, 64 << 20}

// BenchmarkEncode measures a whole segment: the key, sealing, coding and fingerprints.
func BenchmarkEncode(b *testing.B) {
	for _, source := range []entropy.Source{nullSource{}, entropy.New(nil)} {
		for _, length := range benchmarkLengths {
			b.Run(fmt.Sprintf("entropy=%t/bytes=%d", source != nullSource{}, length), func(b *testing.B) {
				s := encodeSegment(b, 54, length, 1)
				rows := sliceFrom(s.shares, KeyBlockSize)
				b.SetBytes(int64(length))
				for b.Loop() {
					encoder, err := NewEncoder(s.code, s.descriptor, testServers, testBinding, source)
					require.NoError(b, err)
					require.NoError(b, encoder.EncodeKey(s.shares))
					require.NoError(b, encoder.EncodeRows(rows, s.payload, 0, true))
				}
			})
		}
	}
}

// BenchmarkDecode measures a whole segment. Each iteration takes the next of 256 sets of shares, so
// random sets miss the matrix cache.
func BenchmarkDecode(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	all := defaultShape.GetAllShares()
	// drawArrivals returns the first 54 independent shares of requested, in a random order of arrival.
	drawArrivals := func(requested mrlrc.ShareSet) mrlrc.ShareSet {
		order := slices.DeleteFunc(random.Perm(75), func(index int) bool { return !requested.Has(index) })
		return defaultShape.SelectIndependent(order, 54)
	}
	for _, shares := range []struct {
		name    string
		drawSet func(information mrlrc.ShareSet) mrlrc.ShareSet
	}{
		{"information", func(information mrlrc.ShareSet) mrlrc.ShareSet { return information }},
		{"localParities", func(information mrlrc.ShareSet) mrlrc.ShareSet {
			return drawArrivals(information.Union(mrlrc.NewShareSet(14, 29, 44)))
		}},
		{"globalParities", func(information mrlrc.ShareSet) mrlrc.ShareSet {
			return drawArrivals(information.Union(mrlrc.NewShareSet(60, 61, 62)))
		}},
		{"zoneMissing", func(mrlrc.ShareSet) mrlrc.ShareSet { return all.Subtract(defaultShape.GetZoneShares(1)) }},
		{"random", func(mrlrc.ShareSet) mrlrc.ShareSet { return drawArrivals(all) }},
	} {
		for _, length := range benchmarkLengths {
			b.Run(fmt.Sprintf("shares=%s/bytes=%d", shares.name, length), func(b *testing.B) {
				s, plaintext := encodeBatches(b, 54, length, 1, true, MaxRunRows), bytes.Repeat([]byte{1}, length)
				var keyBlocks, rows [256][][]byte
				for i := range keyBlocks {
					keyBlocks[i] = s.selectShares(shares.drawSet(s.code.GetInformationSet()))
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

// BenchmarkSignedRows compares the formats. Each iteration has a new decoder, so it verifies every signature.
func BenchmarkSignedRows(b *testing.B) {
	for _, length := range []int{4 << 10, 8 << 20} {
		for _, isSigned := range []bool{false, true} {
			b.Run(fmt.Sprintf("bytes=%d/signed=%t", length, isSigned), func(b *testing.B) {
				s, plaintext := encodeBatches(b, 54, length, 1, isSigned, MaxRunRows), make([]byte, length)
				b.SetBytes(int64(length))
				for b.Loop() {
					require.NoError(b, s.newDecoder(b, s.shares).DecodeRows(plaintext, sliceFrom(s.shares, KeyBlockSize), 0))
				}
			})
		}
	}
}
