package entropy

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledDeviceFailsEveryFillUntilItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device, writer := io.Pipe()
		defer device.Close()
		source := New(&deviceReader{getDevice: func() (io.Reader, error) { return device, nil }, timeout: time.Second})
		startedAt := time.Now()
		for data := range slices.Chunk(drawBytes(3*4096), 4096) {
			go func() { _, _ = writer.Write(data) }()
			synctest.Wait()
			require.NoError(t, source.Fill(make([]byte, 64)))
			for range 10 {
				require.ErrorIs(t, source.Fill(make([]byte, 8192)), ErrStalled)
			}
		}
		require.Equal(t, 3*time.Second, time.Since(startedAt), "each stall costs one timeout")
	})
}

func TestOpenOfPipeWithoutWriterTimesOut(t *testing.T) {
	path := filepath.Join(t.TempDir(), "entropy")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	_, err := OpenWithTimeout(path, time.Millisecond)
	require.ErrorIs(t, err, ErrStalled)
	// This ends the blocked open.
	writer, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
}
