package storage

import (
	"context"
	"log/slog"
	"path"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestReadaheadStaysNearTheScan(t *testing.T) {
	database := NewDatabase(vfs.NewMem(), "catalog", MaxMemTableSize, slog.New(slog.DiscardHandler), func(error) {})
	database.options.DisableAutomaticCompactions = true
	require.NoError(t, database.Open())
	defer database.Close()
	for _, key := range []string{"a", "b", "c", "d", "e"} {
		require.NoError(t, database.Set([]byte(key), nil, pebble.NoSync))
		require.NoError(t, database.Flush())
	}
	levels, err := database.SSTables()
	require.NoError(t, err)
	tables := slices.Clone(levels[0])
	for index := range tables {
		tables[index].Size = readaheadBytes
	}
	fs := countingFS{database.fs, map[string]uint64{}}
	database.fs = fs
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		position := new(scanPosition)
		position.setKey(nil)
		go database.readTablesAhead(ctx, tables, position)
		for index, key := range []string{"a", "b", "c"} {
			synctest.Wait()
			require.Len(t, fs.readBytes, index+2)
			require.Contains(t, fs.readBytes, path.Base(database.getTablePath(tables[index+1])))
			position.setKey([]byte(key))
		}
	})
}
