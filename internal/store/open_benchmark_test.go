package store

import (
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
