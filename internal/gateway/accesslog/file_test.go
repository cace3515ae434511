package accesslog

import (
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileFollowsRotation(t *testing.T) {
	var errorLog strings.Builder
	path := filepath.Join(t.TempDir(), "access.log")
	log, err := OpenFile(path, slog.New(slog.NewTextHandler(&errorLog, nil)))
	require.NoError(t, err)
	defer log.Close()
	writeAndRotate := func(suffix string, errs ...error) {
		_, err := io.WriteString(log, suffix)
		for _, err := range append(errs, err, os.Rename(path, path+suffix)) {
			require.NoError(t, err)
		}
	}
	writeAndRotate(".1")
	writeAndRotate(".2")
	writeAndRotate(".3", os.WriteFile(path, nil, 0o600))
	require.Empty(t, errorLog.String())
	// While the path cannot be opened, the previous file gets the records.
	writeAndRotate(".4", os.Mkdir(path, 0o700))
	require.Contains(t, errorLog.String(), "records do not reach the access log")
	for suffix, expected := range map[string]string{".1": ".1", ".2": ".2", ".3": ".3.4"} {
		text, err := os.ReadFile(path + suffix)
		require.NoError(t, err)
		require.Equal(t, expected, string(text))
	}
}
