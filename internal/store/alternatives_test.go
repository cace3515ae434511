package store

import (
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/atomicfile"
	"github.com/tinmoor/coset/internal/segment"
)

// openAlternative returns the durable write of one design, and what to close.
type openAlternative func(b *testing.B, directory string) (func(testShare) error, io.Closer)

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

var alternatives = []struct {
	name string
	open openAlternative
}{
	{"store", func(b *testing.B, directory string) (func(testShare) error, io.Closer) {
		store, err := Open(newOptions(vfs.Default, directory))
		require.NoError(b, err)
		return func(share testShare) error { _, err := share.write(store); return err }, store
	}},
	{"pebble", func(b *testing.B, directory string) (func(testShare) error, io.Closer) {
		database, err := pebble.Open(directory, &pebble.Options{Logger: silentLogger{pebble.DefaultLogger}})
		require.NoError(b, err)
		return func(share testShare) error { return database.Set(share.id[:], share.data, pebble.Sync) }, database
	}},
	{"files", func(_ *testing.B, directory string) (func(testShare) error, io.Closer) {
		return func(share testShare) error {
			return atomicfile.Write(filepath.Join(directory, share.id.String()), share.data, 0o600)
		}, io.NopCloser(nil)
	}},
}

// BenchmarkAlternatives compares durable writes with those of Pebble and of one file per share.
// Run it with -benchtime=1x; journal/share-store.md has the results.
func BenchmarkAlternatives(b *testing.B) {
	for _, load := range []struct{ length, shareCount, writerCount int }{
		{segment.KeyBlockSize + 112, 2000, 1},
		{segment.KeyBlockSize + 112, 32000, 64},
		{segment.KeyBlockSize + 1172*segment.BlockSize, 400, 8},
	} {
		shares := make([]testShare, load.shareCount)
		for index := range shares {
			shares[index] = newShare(index, load.length)
		}
		for _, alternative := range alternatives {
			b.Run(fmt.Sprintf("%dB/%dwriters/%s", load.length, load.writerCount, alternative.name), func(b *testing.B) {
				write, closer := alternative.open(b, b.TempDir())
				b.ResetTimer()
				var writers sync.WaitGroup
				for writer := range load.writerCount {
					writers.Go(func() {
						for index := writer; index < len(shares); index += load.writerCount {
							assert.NoError(b, write(shares[index]))
						}
					})
				}
				writers.Wait()
				b.StopTimer()
				b.ReportMetric(float64(len(shares))/b.Elapsed().Seconds(), "shares/s")
				require.NoError(b, closer.Close())
			})
		}
	}
}
