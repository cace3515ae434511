//go:build linux

package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// touchFreeMemory writes to size bytes of new memory and frees them. A virtual machine's host backs a page only
// at its first use, which can cost more than the transfer that uses it, and depends on what ran before.
func touchFreeMemory(size int64) error {
	memory, err := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return err
	}
	var running sync.WaitGroup
	for part := range slices.Chunk(memory, 128<<20) {
		running.Go(func() {
			for page := range slices.Chunk(part, os.Getpagesize()) {
				page[0] = 1
			}
		})
	}
	running.Wait()
	return unix.Munmap(memory)
}

// evictCachedFiles drops the clean pages of the files below directory from the page cache.
func evictCachedFiles(directory string) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			err = useFile(path, os.O_RDONLY, func(file *os.File) error { return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) })
		}
		// The servers are running, and remove files.
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}
