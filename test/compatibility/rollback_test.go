package compatibility

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/knownbug"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/devcluster/devclustertest"
	"github.com/tinmoor/coset/internal/share/store"
)

// The first of releasedPaths is the second release, which has no quarantine.
func TestKnownBugPurgeAfterRollbackLeavesQuarantinedShare(t *testing.T) {
	if *releasedPaths == "" {
		t.Skip("needs -released")
	}
	t.Parallel()
	previous := release{t, filepath.SplitList(*releasedPaths)[0], t.TempDir()}
	t.Cleanup(func() { previous.requireSuccess("dev kill --dir DIR all") })
	previous.requireSuccess(fmt.Sprint("dev start --dir DIR --timeout 5m --base-port ", devclustertest.ReservePorts(t, 75)),
		"put --timeout 5m - genomes/patient", "admin wait-healthy --timeout 5m", "dev stop --dir DIR --timeout 5m g00s00")
	directory := filepath.Join(previous.directory, "servers", "g00s00", "data", "shares")
	shares, err := store.Open(store.Options{FS: vfs.Default, Directory: directory, Logger: slog.New(slog.DiscardHandler),
		VerifyBlocks: func(segment.ID, int, int64, []byte) error { return nil }})
	require.NoError(t, err)
	require.NoError(t, shares.Quarantine(store.Reported, shares.ListIDs()...))
	require.NotZero(t, shares.GetUsage().QuarantinedCount)
	require.NoError(t, shares.Close())

	previous.requireSuccess("dev start --dir DIR --timeout 5m", "rm --purge --timeout 5m genomes/patient")
	remainingPaths, err := filepath.Glob(filepath.Join(directory, "quarantine-*"))
	require.NoError(t, err)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Empty(t, remainingPaths) })
}
