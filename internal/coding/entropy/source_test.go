package entropy

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func drawBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = mathrand.NewChaCha8([32]byte{byte(length)}).Read(data)
	return data
}

// newSourceOf returns a source that passes its start-up test and then reads output.
func newSourceOf(output []byte) Source {
	startup := make([]byte, startupLength)
	_, _ = mathrand.NewChaCha8([32]byte{1: 1}).Read(startup)
	return NewUnmixed(bytes.NewReader(append(startup, output...)))
}

func fillUntilError(source Source, p []byte) error {
	for {
		if err := source.Fill(p); err != nil {
			return err
		}
	}
}

func TestOutputIsTheReadersBytes(t *testing.T) {
	expected := drawBytes(1 << 20)
	source := newSourceOf(expected)
	var buffers [][]byte
	for _, length := range []int{32, 0, 32, 1016, 3 * batchSize, batchSize - 8, 8, 24} {
		buffers = append(buffers, make([]byte, length))
	}
	require.NoError(t, FillBuffers(source, buffers))
	actual := slices.Concat(buffers...)
	require.Equal(t, expected[:len(actual)], actual)
	require.ErrorIs(t, source.Fill(make([]byte, 1<<20)), io.ErrUnexpectedEOF)
}

func TestHealthySourcesPassConcurrently(t *testing.T) {
	for _, source := range []Source{New(nil), New(mathrand.NewChaCha8([32]byte{}))} {
		var group errgroup.Group
		for _, length := range []int{1, 8, 16, 40, 1016, 1 << 14} {
			group.Go(func() (err error) {
				p := make([]byte, length)
				for i := 0; i < 2000 && err == nil; i++ {
					err = source.Fill(p)
				}
				return err
			})
		}
		require.NoError(t, group.Wait())
	}
}

func TestCyclesAreDetected(t *testing.T) {
	for _, period := range []int{1, 3, 8, 16, 100, 4096, 100_003} {
		for _, readLength := range []int{8, 40, 1016, 1 << 16} {
			output := append(drawBytes(5000), bytes.Repeat(drawBytes(period), 1+(4<<20)/period)...)
			err := fillUntilError(newSourceOf(output), make([]byte, readLength))
			require.ErrorIs(t, err, ErrUnhealthy, "period %d, read length %d", period, readLength)
		}
	}
}

func TestFailureIsImmediateAndPermanent(t *testing.T) {
	biased, stuck := drawBytes(4096), drawBytes(4096)
	for i := range biased {
		biased[i] &= 7
	}
	copy(stuck[1001:], bytes.Repeat([]byte{0xa5, 0x5a}, 24))
	for test, output := range map[string][]byte{
		"adaptive proportion test": biased,
		"repetition count test":    stuck,
		"cycle test":               bytes.Repeat(drawBytes(2048), 2),
	} {
		source, p := newSourceOf(append(output, drawBytes(4097)...)), make([]byte, 4096)
		require.ErrorContains(t, source.Fill(p), test)
		require.Equal(t, make([]byte, 4096), p)
		require.ErrorIs(t, source.Fill(p), ErrUnhealthy)
	}
}

func TestRecurringSampleIsFoundAtEveryOffset(t *testing.T) {
	checkpoint := sample(drawBytes(255))
	for length := sampleSize; length < 100; length++ {
		require.False(t, hasRecurringSample(drawBytes(length), checkpoint))
		for offset := 0; offset+sampleSize <= length; offset++ {
			p := drawBytes(length)
			copy(p[offset:], checkpoint[:])
			require.True(t, hasRecurringSample(p, checkpoint), "checkpoint at %d of %d", offset, length)
			// A forward copy makes the first sample recur even where the two overlap.
			p = drawBytes(length)
			for i := range sampleSize {
				p[offset+i] = p[i]
			}
			require.Equal(t, offset > 0, hasRecurringSample(p, checkpoint), "first sample at %d of %d", offset, length)
		}
	}
}

func TestOpen(t *testing.T) {
	source, err := Open("")
	require.NoError(t, err)
	require.NoError(t, source.Fill(make([]byte, 64)))
	path := filepath.Join(t.TempDir(), "random")
	_, err = Open(path)
	require.ErrorIs(t, err, os.ErrNotExist)
	require.NoError(t, os.WriteFile(path, drawBytes(4096), 0o600))
	_, err = Open(path)
	require.ErrorContains(t, err, "not a character device")
	if runtime.GOOS != "windows" {
		_, err = Open("/dev/zero")
		require.ErrorIs(t, err, ErrUnhealthy)
		_, err = Open("/dev/urandom")
		require.NoError(t, err)
	}
}

func BenchmarkFill(b *testing.B) {
	device, err := Open("/dev/urandom")
	require.NoError(b, err)
	for name, fill := range map[string]func([]byte) error{
		"kernel":  func(p []byte) error { _, err := rand.Read(p); return err },
		"default": New(nil).Fill,
		"device":  device.Fill,
	} {
		for _, length := range []int{32, 16 << 10} {
			b.Run(fmt.Sprintf("%s/bytes=%d", name, length), func(b *testing.B) {
				p := make([]byte, length)
				b.SetBytes(int64(length))
				for b.Loop() {
					require.NoError(b, fill(p))
				}
			})
		}
	}
}

// BenchmarkHealthTests cycles through more data than the branch predictor can learn.
func BenchmarkHealthTests(b *testing.B) {
	output := drawBytes(4 << 20)
	for _, length := range []int{32, 16 << 10} {
		b.Run(fmt.Sprintf("bytes=%d", length), func(b *testing.B) {
			p := make([]byte, length)
			b.SetBytes(int64(length))
			for monitor, offset := new(healthMonitor), 0; b.Loop(); offset += length {
				if offset == len(output) {
					monitor, offset = new(healthMonitor), 0
				}
				copy(p, output[offset:])
				if err := monitor.checkOutput(p); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
