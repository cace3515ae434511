package repository

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The Go runtime exits with code 2 after a panic, so no exit code and no start limit may end the restarts.
func TestUnitsAlwaysRestart(t *testing.T) {
	paths, err := filepath.Glob("../../deploy/systemd/*.service")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		unit, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Contains(t, string(unit), "\nRestart=always\n", path)
		require.Contains(t, string(unit), "\nStartLimitIntervalSec=0\n", path)
		require.NotContains(t, string(unit), "RestartPreventExitStatus", path)
	}
}
