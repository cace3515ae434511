package entropy

import (
	"bytes"
	"io"
	mathrand "math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/chacha20"
)

func TestEveryDrawIsTheKeyStreamOfANewKey(t *testing.T) {
	for _, length := range []int{16, minDrawSize - 1, minDrawSize, 5000, maxDrawSize, maxDrawSize + 40, 2*maxDrawSize + 5000} {
		kernelBytes := drawBytes(1000)
		actual, expected := drawBytes(length), make([]byte, length)
		require.NoError(t, chachaSource{newSourceOf(kernelBytes), fillSealedStream}.Fill(actual))
		for draw := range slices.Chunk(expected, 1<<20) {
			if len(draw) >= minDrawSize {
				reference, err := chacha20.NewUnauthenticatedCipher(kernelBytes[:32], make([]byte, 12))
				require.NoError(t, err)
				reference.SetCounter(1)
				reference.XORKeyStream(draw, draw)
				draw, kernelBytes = draw[len(draw)-16:], kernelBytes[32:]
			}
			kernelBytes = kernelBytes[copy(draw, kernelBytes):]
		}
		require.True(t, bytes.Equal(expected, actual), "length %d", length)
	}
}

func TestUnhealthyKernelStopsTheGenerator(t *testing.T) {
	for _, fillStream := range listStreams() {
		p := drawBytes(5000)
		require.ErrorIs(t, chachaSource{newSourceOf(make([]byte, 48)), fillStream}.Fill(p), ErrUnhealthy)
		require.Equal(t, make([]byte, len(p)), p)
	}
}

func TestPredictableDeviceGivesUnpredictableOutput(t *testing.T) {
	var outputs [2][32]byte
	for index := range outputs {
		require.NoError(t, New(mathrand.NewChaCha8([32]byte{})).Fill(outputs[index][:]))
	}
	require.NotEqual(t, outputs[0], outputs[1])
}

func TestDeviceIsXORedInAtFullLength(t *testing.T) {
	const length = 3*batchSize + 24
	first, second := drawBytes(length), drawBytes(length + 1)[:length]
	source, actual := mixedSource{newSourceOf(slices.Concat(first, drawBytes(64))), newSourceOf(second)}, make([]byte, length)
	require.NoError(t, source.Fill(actual))
	for index := range actual {
		require.Equal(t, first[index]^second[index], actual[index], "byte %d", index)
	}
	require.ErrorIs(t, source.Fill(actual[:64]), io.EOF)
	require.Equal(t, make([]byte, 64), actual[:64])
}

func TestHealthTestsKeepNoPartOfAKey(t *testing.T) {
	kernel := New(nil).(chachaSource).kernel
	monitor := &kernel.(prefixDiscardingSource).tested.monitor
	for range 100 {
		key := make([]byte, 32)
		require.NoError(t, kernel.Fill(key))
		for _, kept := range append(monitor.recentSamples[:], monitor.checkpoint) {
			require.False(t, bytes.Contains(key, kept[:8]) || bytes.Contains(key, kept[8:]))
		}
	}
}
