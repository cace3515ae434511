package maintenance

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/store"
	"github.com/tinmoor/coset/internal/topology"
)

func TestScrubDropsTheSharesOfARemovedLog(t *testing.T) {
	credentials, directory := identitytest.NewCluster(t, identitytest.NewConfig(5)).NewServerCredentials(topology.ServerID{}), t.TempDir()
	shares := openStoreWithShare(t, vfs.Default, directory)
	scrubber := NewScrubber(credentials, shares, slog.New(slog.DiscardHandler))
	require.NoError(t, scrubber.runPass(t.Context(), new(scrubState), time.Millisecond))
	require.EqualValues(t, 1, shares.GetUsage().ShareCount)

	logPaths, err := filepath.Glob(filepath.Join(directory, "log-*"))
	require.NoError(t, err)
	require.Len(t, logPaths, 1)
	require.NoError(t, os.Remove(logPaths[0]))
	require.NoError(t, scrubber.runPass(t.Context(), new(scrubState), time.Millisecond))
	require.Equal(t, store.Usage{DamageCount: 1}, shares.GetUsage())
}
