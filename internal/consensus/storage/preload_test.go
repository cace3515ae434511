package storage

import (
	"context"
	"log/slog"
	"path"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// countingFS counts the bytes that are read from each file.
type countingFS struct {
	vfs.FS
	readBytes map[string]uint64
}

type countingFile struct {
	vfs.File
	addBytes func(int)
}

func (fs countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	return countingFile{file, func(size int) { fs.readBytes[path.Base(name)] += uint64(size) }}, err
}

func (f countingFile) ReadAt(data []byte, offset int64) (int, error) {
	size, err := f.File.ReadAt(data, offset)
	f.addBytes(size)
	return size, err
}

func TestPreloaderRepeatedlyReadsTheTablesOfRandomKeys(t *testing.T) {
	database := NewDatabase(vfs.NewMem(), "catalog", MaxMemTableSize, slog.New(slog.DiscardHandler), func(error) {})
	database.options.DisableAutomaticCompactions = true
	require.NoError(t, database.Open())
	defer database.Close()
	for _, key := range []string{"\x00log", "audit", "object"} {
		require.NoError(t, database.Set([]byte(key), nil, pebble.NoSync))
		require.NoError(t, database.Flush())
	}
	levels, err := database.SSTables()
	require.NoError(t, err)
	objects, fs := levels[0][2], countingFS{database.fs, map[string]uint64{}}
	database.fs = fs
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), minPreloadPause+time.Second)
		defer cancel()
		require.NoError(t, database.RunPreloader(ctx, []byte{'a'}))
	})
	require.Equal(t, map[string]uint64{path.Base(database.getTablePath(objects)): 2 * objects.Size}, fs.readBytes)
}
