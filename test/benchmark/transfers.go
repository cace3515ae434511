//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/test/benchmark/s3client"
)

const (
	gigabyte   = 1_000_000_000
	mediumSize = 50_000_000
	// mediumFileCount is the number of 50 MB files in one measurement.
	mediumFileCount = 16
)

// contender is one way to use one system.
type contender struct {
	name string
	// stores has one element per independent client.
	stores     []bench.Store
	processIDs []int
}

// listContenders returns Coset's library, and MinIO with each of partCounts.
func listContenders(ctx context.Context, cluster *cosetCluster, service *s3client.Service, clientCount int, partCounts ...int) ([]contender, error) {
	stores, err := cluster.openStores(ctx, clientCount)
	if err != nil {
		return nil, err
	}
	others, err := listS3Contenders("MinIO", service, clientCount, partCounts...)
	return append([]contender{{"Coset", stores, cluster.listProcessIDs()}}, others...), err
}

// listS3Contenders returns one contender for each of partCounts, or none for a nil service.
func listS3Contenders(name string, service *s3client.Service, clientCount int, partCounts ...int) (contenders []contender, err error) {
	if service == nil {
		return nil, nil
	}
	for _, partCount := range partCounts {
		added := contender{name: name, processIDs: service.ProcessIDs}
		if partCount > 1 {
			added.name = fmt.Sprintf("%s, %d parts", name, partCount)
		}
		for range clientCount {
			store, err := service.NewStore(partCount)
			if err != nil {
				return nil, err
			}
			added.stores = append(added.stores, store)
		}
		contenders = append(contenders, added)
	}
	return contenders, nil
}

func (e *environment) startBoth(ctx context.Context) (*cosetCluster, *s3client.Service, error) {
	cluster, err := e.startCoset(ctx)
	if err != nil {
		return nil, nil, err
	}
	service, err := e.startMinIO(ctx)
	return cluster, service, err
}

// measureTransfer calls recordTransfer after it has touched the memory that the transfer needs.
func (e *environment) measureTransfer(name string, system contender, size int64, work func() error) error {
	// Both systems store 1.8 times the size, and need buffers.
	if err := touchFreeMemory(2*size + gigabyte); err != nil {
		return err
	}
	return e.recordTransfer(name, system, size, work)
}

// recordTransfer records the throughput and CPU cost of work, which moves size bytes.
func (e *environment) recordTransfer(name string, system contender, size int64, work func() error) error {
	wallSeconds, cpuSeconds, err := measureUsage(system.processIDs, work)
	if err != nil {
		return fmt.Errorf("%s, %s: %w", name, system.name, err)
	}
	e.record(name, megabytesPerSecond, system.name, float64(size)/1e6/wallSeconds)
	e.record(name, cpuSecondsPerGigabyte, system.name, cpuSeconds/(float64(size)/gigabyte))
	return nil
}

// downloadObject writes an object of a known size to output, in parallel ranges if the store is set up for that.
func downloadObject(ctx context.Context, store bench.Store, key string, size int64, output io.WriterAt) error {
	if parallel, isS3 := store.(*s3client.Store); isS3 && parallel.PartCount > 1 {
		return parallel.Download(ctx, key, size, output)
	}
	reader, err := store.Get(ctx, key)
	if err != nil {
		return err
	}
	if parallel, isCoset := reader.(*coset.Reader); isCoset {
		return errors.Join(parallel.WriteToAt(output), parallel.Close())
	}
	return s3client.CopyAndClose(io.NewOffsetWriter(output, 0), reader)
}

// rangeChecker verifies ranges that arrive in any order.
type rangeChecker struct {
	content bench.Content
	size    atomic.Int64
}

func (c *rangeChecker) WriteAt(data []byte, offset int64) (int, error) {
	c.size.Add(int64(len(data)))
	return len(data), c.content.CheckRange(data, offset)
}

// fileSet is a list of objects that a contender's clients transfer, each client one at a time.
type fileSet struct {
	keys     []string
	contents []bench.Content
	size     int64
}

func (e *environment) newFileSet(count int, size int64) *fileSet {
	files := &fileSet{keys: make([]string, count), contents: make([]bench.Content, count), size: int64(count) * size}
	for index := range count {
		files.keys[index], files.contents[index] = e.newContent(size)
	}
	return files
}

func (f *fileSet) forEachFile(stores []bench.Store, transfer func(bench.Store, string, bench.Content) error) error {
	var group errgroup.Group
	for first, store := range stores {
		group.Go(func() (err error) {
			for index := first; index < len(f.keys) && err == nil; index += len(stores) {
				err = transfer(store, f.keys[index], f.contents[index])
			}
			return err
		})
	}
	return group.Wait()
}

func (f *fileSet) write(ctx context.Context, stores []bench.Store) error {
	return f.forEachFile(stores, func(store bench.Store, key string, content bench.Content) error {
		return store.Put(ctx, key, content.NewReader())
	})
}

func (f *fileSet) read(ctx context.Context, stores []bench.Store) error {
	return f.forEachFile(stores, func(store bench.Store, key string, content bench.Content) error {
		checker := &rangeChecker{content: content}
		err := downloadObject(ctx, store, key, content.Size, checker)
		if err == nil && checker.size.Load() != content.Size {
			return fmt.Errorf("%w: %s has %d bytes; expected %d", bench.ErrMismatch, key, checker.size.Load(), content.Size)
		}
		return err
	})
}

// compareTransfers lets the contenders take turns at writing and reading new files, after opening their connections.
func (e *environment) compareTransfers(ctx context.Context, name string, contenders []contender, fileCount int, size int64) error {
	for _, system := range contenders {
		files := e.newFileSet(len(system.stores), mediumSize)
		if err := errors.Join(files.write(ctx, system.stores), files.read(ctx, system.stores)); err != nil {
			return err
		}
	}
	for range e.repeatCount {
		for _, system := range contenders {
			files := e.newFileSet(fileCount, size)
			if err := e.measureTransfer(name+", write", system, files.size, func() error { return files.write(ctx, system.stores) }); err != nil {
				return err
			}
			if err := e.measureTransfer(name+", read", system, files.size, func() error { return files.read(ctx, system.stores) }); err != nil {
				return err
			}
		}
	}
	return nil
}

func measureMediumFiles(ctx context.Context, e *environment) error {
	cluster, service, err := e.startBoth(ctx)
	if err != nil {
		return err
	}
	for _, shape := range []struct {
		name                   string
		clientCount, fileCount int
	}{{"50 MB, 1 client", 1, mediumFileCount / 4}, {"50 MB, 8 clients", 8, mediumFileCount}} {
		contenders, err := listContenders(ctx, cluster, service, shape.clientCount, 1, 4, 9)
		if err != nil {
			return err
		}
		if err := e.compareTransfers(ctx, shape.name, contenders, shape.fileCount, mediumSize); err != nil {
			return err
		}
	}
	return e.measureContentCost("8 clients", 8)
}
