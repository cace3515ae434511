//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/devcluster"
)

// measureLargeFiles moves one 1 GB file between tmpfs and the cluster: with the CLI for Coset, and with
// parallel parts for MinIO.
func measureLargeFiles(ctx context.Context, e *environment) error {
	cluster, service, err := e.startBoth(ctx)
	if err != nil {
		return err
	}
	contenders, err := listS3Contenders("MinIO", service, 1, 16, 32)
	if err != nil {
		return err
	}
	contenders = append([]contender{{name: "Coset CLI", processIDs: cluster.listProcessIDs()}}, contenders...)
	_, content := e.newContent(gigabyte)
	inputPath, outputPath := filepath.Join(e.fileDirectory, "input"), filepath.Join(e.fileDirectory, "output")
	if err := writeContentFile(inputPath, content); err != nil {
		return err
	}
	for range e.repeatCount {
		for _, system := range contenders {
			key, _ := e.newContent(0)
			put := func() error { return cluster.runCommand(ctx, "put", inputPath, devcluster.Bucket+"/"+key) }
			get := func() error { return cluster.runCommand(ctx, "get", devcluster.Bucket+"/"+key, outputPath) }
			if system.stores != nil {
				put = func() error {
					return useFile(inputPath, os.O_RDONLY, func(file *os.File) error {
						return system.stores[0].Put(ctx, key, io.NewSectionReader(file, 0, content.Size))
					})
				}
				get = func() error {
					return useFile(outputPath, os.O_WRONLY|os.O_CREATE, func(file *os.File) error {
						return downloadObject(ctx, system.stores[0], key, content.Size, file)
					})
				}
			}
			if err := errors.Join(e.measureTransfer("1 GB file, write", system, content.Size, put),
				e.measureTransfer("1 GB file, read", system, content.Size, get), checkAndRemoveFile(outputPath, content)); err != nil {
				return err
			}
			if !e.suite.isInMemory {
				if err := errors.Join(evictCachedFiles(e.directory), e.measureTransfer("1 GB file, uncached read", system, content.Size, get),
					checkAndRemoveFile(outputPath, content)); err != nil {
					return err
				}
			}
		}
		if !e.suite.isInMemory {
			if err := e.measureDiskLimit(content); err != nil {
				return err
			}
		}
	}
	return nil
}

func useFile(path string, flags int, use func(*os.File) error) error {
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

func writeContentFile(path string, content bench.Content) error {
	return useFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, func(file *os.File) error {
		_, err := io.Copy(file, content.NewReader())
		return err
	})
}

func checkAndRemoveFile(path string, content bench.Content) error {
	return errors.Join(useFile(path, os.O_RDONLY, func(file *os.File) error { return content.CheckReader(file, 0) }), os.Remove(path))
}

// measureDiskLimit records the rate of 8 parallel streams of direct, synced writes.
func (e *environment) measureDiskLimit(content bench.Content) error {
	const streamCount, blockSize, blockCount = 8, 4 << 20, 56
	// Direct I/O needs an aligned buffer, and a mapping is aligned to a page.
	block, err := unix.Mmap(-1, 0, blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return err
	}
	_, _ = content.ReadAt(block, 0)
	directory, err := e.createDirectory(e.directory)
	wallSeconds, _, writeErr := measureUsage(nil, func() error {
		var group errgroup.Group
		for stream := range streamCount {
			group.Go(func() error {
				return useFile(filepath.Join(directory, fmt.Sprint(stream)), os.O_WRONLY|os.O_CREATE|unix.O_DIRECT, func(file *os.File) (err error) {
					for written := 0; written < blockCount && err == nil; written++ {
						_, err = file.Write(block)
					}
					return errors.Join(err, file.Sync())
				})
			})
		}
		return group.Wait()
	})
	e.record("write limit of the disk", megabytesPerSecond, "8 direct streams", streamCount*blockSize*blockCount/1e6/wallSeconds)
	return errors.Join(err, writeErr, unix.Munmap(block), os.RemoveAll(directory))
}
