package cli

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinmoor/coset/internal/transport/rawtcp"
)

func TestFailedCommandNamesTheDescriptorLimit(t *testing.T) {
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}))
	_, err := rawtcp.Dial(t.Context(), "127.0.0.1:0")
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit))
	require.ErrorIs(t, err, unix.EMFILE)
	for _, isExpected := range []bool{true, false} {
		var stderr bytes.Buffer
		require.NotZero(t, RunCommand(t.Context(), []string{"status", "--config", t.TempDir()}, nil, io.Discard, &stderr))
		require.Equal(t, isExpected, bytes.Contains(stderr.Bytes(), []byte("ulimit -n")), "%s", &stderr)
	}
}
