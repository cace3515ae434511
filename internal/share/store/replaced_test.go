package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestReplacedDirectoryAcknowledgesNoWrite(t *testing.T) {
	for name, length := range map[string]int{"small share": smallLength, "large share": largeLength} {
		t.Run(name, func(t *testing.T) {
			data := filepath.Join(t.TempDir(), "data")
			store, err := Open(newOptions(vfs.Default, filepath.Join(data, "shares")))
			require.NoError(t, err)
			defer store.Close()
			newShare(1, smallLength).requireWritten(t, store)
			require.NoError(t, store.CheckDirectory())

			require.NoError(t, os.Rename(data, data+".old"))
			require.NoError(t, os.CopyFS(data, os.DirFS(data+".old")))
			// The first write goes to the open log, and the second creates one.
			for seed := range 2 {
				_, err = newShare(2+seed, length).write(store)
				require.Error(t, err)
			}
			require.ErrorContains(t, store.CheckDirectory(), "emptied or replaced")
		})
	}
}

func TestReplacedLogAcknowledgesNoWrite(t *testing.T) {
	options := newOptions(vfs.Default, t.TempDir())
	store, err := Open(options)
	require.NoError(t, err)
	first, second := newShare(1, smallLength), newShare(2, smallLength)
	first.requireWritten(t, store)
	path := getEntry(t, store, first.id).log.path
	require.NoError(t, vfs.Copy(vfs.Default, path, store.getPath("copy")))
	require.NoError(t, os.Rename(store.getPath("copy"), path))
	if _, err = second.write(store); err != nil {
		second.requireWritten(t, store)
	}
	require.NoError(t, store.Close())

	store, err = Open(options)
	require.NoError(t, err)
	defer store.Close()
	first.requireReadable(t, store)
	second.requireReadable(t, store)
}
