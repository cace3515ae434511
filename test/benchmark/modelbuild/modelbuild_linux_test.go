package modelbuild

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/test/benchmark/harddisk"
	"github.com/tinmoor/coset/test/benchmark/instrument"
)

func TestModelSeesEveryFileOperation(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles part of the standard library")
	}
	paths, err := runCommand(t.Context(), "", "go", "env", "GOMODCACHE", "GOROOT")
	require.NoError(t, err)
	if moduleCache, goRoot, _ := strings.Cut(paths, "\n"); strings.HasPrefix(goRoot, moduleCache) {
		t.Skip("the toolchain is in the module cache")
	}
	directory := t.TempDir()
	configPath := filepath.Join(directory, "c")
	require.NoError(t, buildPackages(t.Context(), directory, "", "./test/benchmark/modelbuild/testdata/calls"))
	require.NoError(t, instrument.WriteSettings(configPath, instrument.Settings{
		DataDirectory: filepath.Join(directory, "data"),
		Disk:          harddisk.Parameters{SeeksPerSecond: 10, BytesPerSecond: 200e6, CacheBytes: 1 << 20, PageLifetime: time.Hour},
	}))
	output, err := runCommand(t.Context(), "", filepath.Join(directory, "calls"), "--config", configPath)
	require.NoError(t, err)
	require.Equal(t, `write, fdatasync: flushed 1, read 0, wrote 100, error <nil>
pwrite, sync_file_range: flushed 0, read 0, wrote 1, error <nil>
pread: flushed 0, read 1, wrote 0, error <nil>
preadv2: flushed 0, read 1, wrote 0, error resource temporarily unavailable
pread, preadv2: flushed 0, read 1, wrote 0, error <nil>
readahead: flushed 0, read 2, wrote 0, error <nil>
fadvise: flushed 0, read 3, wrote 0, error <nil>
ReadFile: flushed 0, read 100, wrote 0, error <nil>
fallocate: flushed 1, read 0, wrote 0, error <nil>
hole: flushed 1, read 0, wrote 0, error <nil>
no change: flushed 0, read 0, wrote 0, error <nil>
create: flushed 1, read 0, wrote 0, error <nil>
rename: flushed 1, read 0, wrote 0, error <nil>
unlink: flushed 1, read 0, wrote 0, error <nil>
other directory: flushed 0, read 0, wrote 0, error <nil>
mmap panics: true`, output)
}
