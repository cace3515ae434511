package store

import (
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/segment"
)

// BenchmarkOpenMillionShares measures a restart with the shares of a million 4 KB files in the page cache.
func BenchmarkOpenMillionShares(b *testing.B) {
	const shareCount, batchSize, shareLength = 1_000_000, 10_000, segment.KeyBlockSize + 112
	options := newOptions(vfs.Default, b.TempDir())
	store, err := Open(options)
	require.NoError(b, err)
	for first := 0; first < shareCount; first += batchSize {
		shares := make([]WholeShare, batchSize)
		for index := range shares {
			share := newShare(first+index, shareLength)
			shares[index] = WholeShare{Descriptor: &share.descriptor, Data: share.data}
		}
		store.WriteWholeShares(shares)
	}
	for b.Loop() {
		require.NoError(b, store.Close())
		store, err = Open(options)
		require.NoError(b, err)
		require.EqualValues(b, shareCount, store.GetUsage().ShareCount)
	}
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/shareCount, "heap-bytes/share")
	require.NoError(b, store.Close())
}

// BenchmarkOpenPartShares measures a restart with 4 GB of shares of 8 MiB parts, in the page cache.
func BenchmarkOpenPartShares(b *testing.B) {
	const shareCount, shareLength = 20_000, segment.KeyBlockSize + 197*segment.BlockSize
	options := newOptions(vfs.Default, b.TempDir())
	store, err := Open(options)
	require.NoError(b, err)
	for seed := range shareCount {
		newShare(seed, shareLength).requireWritten(b, store)
	}
	readCount := 0
	options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt || operation.Kind == errorfs.OpOpen {
			readCount++
		}
		return nil
	}))
	for _, name := range []string{"scan", "summaries"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, store.Close())
				readCount = 0
				store, err = Open(options)
				require.NoError(b, err)
				require.EqualValues(b, shareCount, store.GetUsage().ShareCount)
			}
			b.ReportMetric(float64(readCount), "reads/op")
		})
		require.NoError(b, store.WriteSummaries())
	}
	require.NoError(b, store.Close())
}
