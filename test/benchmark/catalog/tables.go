package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log"
	"log/slog"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/consensus/storage"
)

const (
	// recordsPerFile gives files of about 30 MB.
	recordsPerFile = 250_000
	// samplesPerFile keys decide each boundary between two files.
	samplesPerFile = 50
	bottomLevel    = 6
)

func newDatabaseOptions() *pebble.Options {
	return storage.NewPebbleOptions(vfs.Default, slog.Default(), func(err error) { log.Fatal(err) })
}

func openDatabase(path string) (*pebble.DB, error) { return pebble.Open(path, newDatabaseOptions()) }

// recordSource returns the key and record of an entry.
type recordSource func(entry int) ([]byte, any)

// ingestRecords sorts the records of entryCount entries into files, by sampled key ranges, and adds
// them to database. The files are named after pathPrefix.
func ingestRecords(ctx context.Context, database *pebble.DB, pathPrefix string, entryCount int, source recordSource) error {
	var samples, boundaries [][]byte
	for entry := 0; entry < entryCount; entry += recordsPerFile/samplesPerFile + 1 {
		key, _ := source(entry)
		samples = append(samples, key)
	}
	slices.SortFunc(samples, bytes.Compare)
	for index := samplesPerFile; index < len(samples); index += samplesPerFile {
		boundaries = append(boundaries, samples[index])
	}
	fileIndexes := make([]int, entryCount)
	err := runInParallel(ctx, entryCount/recordsPerFile+1, func(chunk int) error {
		for entry := chunk * recordsPerFile; entry < min((chunk+1)*recordsPerFile, entryCount); entry++ {
			key, _ := source(entry)
			fileIndexes[entry], _ = slices.BinarySearchFunc(boundaries, key, bytes.Compare)
		}
		return nil
	})
	if err != nil {
		return err
	}
	fileEntries, paths := make([][]int, len(boundaries)+1), make([]string, len(boundaries)+1)
	for entry, file := range fileIndexes {
		fileEntries[file] = append(fileEntries[file], entry)
	}
	err = runInParallel(ctx, len(paths), func(file int) error {
		paths[file] = fmt.Sprintf("%s-%d.sst", pathPrefix, file)
		return writeSortedFile(paths[file], database.TableFormat(), fileEntries[file], source)
	})
	if err != nil {
		return err
	}
	return database.Ingest(ctx, paths)
}

func runInParallel(ctx context.Context, count int, run func(index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return run(index)
		})
	}
	return group.Wait()
}

func writeSortedFile(path string, format sstable.TableFormat, entries []int, source recordSource) error {
	type keyValue struct{ key, value []byte }
	records := make([]keyValue, len(entries))
	for index, entry := range entries {
		key, record := source(entry)
		records[index] = keyValue{key, codec.Marshal(record)}
	}
	slices.SortFunc(records, func(a, b keyValue) int { return bytes.Compare(a.key, b.key) })
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), newDatabaseOptions().MakeWriterOptions(bottomLevel, format))
	for index := 0; index < len(records) && err == nil; index++ {
		err = writer.Set(records[index].key, records[index].value)
	}
	return cmp.Or(err, writer.Close())
}
