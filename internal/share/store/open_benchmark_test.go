package store

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
)

var (
	populationSize      = flag.Int("population", 1_000_000, "share count of BenchmarkPopulation")
	populationDirectory = flag.String("population-directory", "", "store that BenchmarkPopulation fills once and keeps")
)

// BenchmarkPopulation measures a store with the shares of many small files. A second run on a kept directory measures a
// new process; its peak memory is then that of a server's store.
func BenchmarkPopulation(b *testing.B) {
	options := newOptions(vfs.Default, cmp.Or(*populationDirectory, b.TempDir()))
	store, err := Open(options)
	require.NoError(b, err)
	fillStore(b, store)
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, store.Close())
			store, err = Open(options)
			require.NoError(b, err)
		}
		require.EqualValues(b, *populationSize, store.GetUsage().ShareCount)
	})
	for name, firstSeed := range map[string]int{"probe stored": 0, "probe absent": *populationSize} {
		b.Run(name, func(b *testing.B) {
			ids := make([]segment.ID, 1<<20)
			for index := range ids {
				ids[index] = newShare(firstSeed+rand.N(*populationSize), segment.KeyBlockSize).id
			}
			for index := 0; b.Loop(); index++ {
				if _, isStored := store.Stat(ids[index%len(ids)]); isStored != (firstSeed == 0) {
					b.Fatalf("Stat returned %t", isStored)
				}
			}
		})
	}
	b.Run("sweep scan", func(b *testing.B) {
		for b.Loop() {
			count := 0
			require.NoError(b, store.VisitShares(func(Listing) bool { count++; return true }))
			require.Equal(b, *populationSize, count)
		}
	})
	b.Run("scrub log", func(b *testing.B) {
		for b.Loop() {
			_, ids, err := store.ListNextLog(rand.Uint64N(store.lastLogNumber - 1))
			require.NoError(b, err)
			for _, id := range ids {
				require.NoError(b, store.Verify(id, func(int) error { return nil }))
			}
		}
	})
	require.NoError(b, store.Close())
}

func fillStore(b *testing.B, store *Store) {
	const batchSize = 1024
	for first := int(store.GetUsage().ShareCount); first < *populationSize; first += batchSize {
		writeTinyShares(b, store, first, min(first+batchSize, *populationSize))
		store.TakeNewIDs()
		require.NoError(b, store.Checkpoint())
		for database := store.index.Load(); database != nil && database.IsBacklogged(); {
			time.Sleep(backlogPollInterval)
		}
	}
}
