package cli

import (
	"bytes"
	"cmp"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/bench"
)

func TestOutputOnTmpfsHasExactContentsOrIsAbsent(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "coset-test-")
	if err != nil {
		t.Skipf("no tmpfs: %v", err)
	}
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "output")
	writeFile := func(data []byte, writeSize int, finalErr error) error {
		return writeOutputFile(path, func(output io.Writer) error {
			output, stop := output.(preallocatingFile).preallocate(int64(len(data)))
			defer stop()
			for piece := range slices.Chunk(data, writeSize) {
				if _, err := output.Write(piece); err != nil || finalErr != nil {
					return cmp.Or(err, finalErr)
				}
			}
			return nil
		})
	}
	data, err := io.ReadAll(bench.Content{Seed: 1, Size: 3*hugePageExtentSize + 12345}.NewReader())
	require.NoError(t, err)

	require.ErrorIs(t, writeFile(data, 1000, iotest.ErrTimeout), iotest.ErrTimeout)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)

	for _, size := range []int{hugePageExtentSize - 1, hugePageExtentSize, len(data)} {
		for _, writeSize := range []int{170_001, len(data)} {
			require.NoError(t, writeFile(data[:size], writeSize, nil))
			actual, err := os.ReadFile(path)
			require.NoError(t, err)
			require.True(t, bytes.Equal(data[:size], actual), "%d bytes in writes of %d", size, writeSize)
			require.NoError(t, os.Remove(path))
		}
	}
}
