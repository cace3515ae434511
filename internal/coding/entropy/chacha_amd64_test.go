//go:build !purego

package entropy

import (
	"bytes"
	"slices"
	"testing"

	"github.com/klauspost/cpuid/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/chacha20"
)

// Every byte must be a different byte of the reference's key stream, under a new key for each draw.
func TestAVX512StreamIsTheTransposedKeyStream(t *testing.T) {
	if !cpuid.CPU.Supports(cpuid.AVX512F) {
		t.Skip("needs AVX-512")
	}
	const guardLength = 2 * groupSize
	for _, length := range []int{minDrawSize, groupSize - 1, groupSize, groupSize + 1, 5000, maxCallSize, 3*maxCallSize + 5000, maxDrawSize, 2*maxDrawSize + 5000} {
		kernelBytes := drawBytes(1000)
		actual, expected := make([]byte, 1+length+guardLength), make([]byte, 1+length+guardLength)
		require.NoError(t, chachaSource{newSourceOf(kernelBytes), fillStreamAVX512}.Fill(actual[1:][:length]))
		for draw := range slices.Chunk(expected[1:][:length], maxDrawSize) {
			reference, err := chacha20.NewUnauthenticatedCipher(kernelBytes[:32], make([]byte, 12))
			require.NoError(t, err)
			stream := make([]byte, len(draw)+groupSize)
			reference.XORKeyStream(stream, stream)
			for offset := range draw {
				word, block := offset%groupSize/64, offset%64/4
				draw[offset] = stream[offset/groupSize*groupSize+block*blockSize+4*word+offset%4]
			}
			kernelBytes = kernelBytes[32:]
		}
		require.True(t, bytes.Equal(expected, actual), "length %d", length)
	}
}
