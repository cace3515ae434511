package store

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
)

func TestDropMissingFindsRemovedAndTruncatedFiles(t *testing.T) {
	for name, testCase := range map[string]struct {
		damage        func(logPath, sharePath string) error
		expectedCount int64
	}{
		"intact":          {func(string, string) error { return nil }, 3},
		"removed share":   {func(_, sharePath string) error { return os.Remove(sharePath) }, 2},
		"truncated share": {func(_, sharePath string) error { return os.Truncate(sharePath, largeLength-1) }, 2},
		"removed log":     {func(logPath, _ string) error { return os.Remove(logPath) }, 1},
		"truncated log":   {func(logPath, _ string) error { return os.Truncate(logPath, smallLength*3/2) }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			options := newOptions(vfs.Default, t.TempDir())
			store, err := Open(options)
			require.NoError(t, err)
			shares := []testShare{newShare(1, smallLength), newShare(2, smallLength), newShare(3, largeLength)}
			for _, share := range shares {
				share.requireWritten(t, store)
			}
			large := getEntry(t, store, shares[2].id)
			require.NoError(t, testCase.damage(large.log.path, store.getPath(shareNameFormat, large.fileNumber)))

			require.NoError(t, store.DropMissing([]segment.ID{shares[2].id}))
			require.Equal(t, testCase.expectedCount, store.GetUsage().ShareCount)
			require.EqualValues(t, 3-testCase.expectedCount, store.GetUsage().DamageCount)

			// The rebuilt shares must survive a restart.
			for _, share := range shares {
				share.requireWritten(t, store)
			}
			require.NoError(t, store.Close())
			store, err = Open(options)
			require.NoError(t, err)
			for _, share := range shares {
				share.requireReadable(t, store)
			}
			require.NoError(t, store.Close())
		})
	}
}
