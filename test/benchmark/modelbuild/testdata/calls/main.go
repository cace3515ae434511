// Command calls makes each kind of file operation under the disk model, and prints its cost.
package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/tinmoor/coset/test/benchmark/instrument"
)

const pageSize = 4096

func getValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// printCost calls run with an empty cache.
func printCost(name string, run func() error) {
	configPath := os.Args[2]
	getValue(0, instrument.DropCache(configPath))
	before := getValue(instrument.FetchCounters(configPath))
	err := run()
	cost := getValue(instrument.FetchCounters(configPath)).Disk.Subtract(before.Disk)
	fmt.Printf("%s: flushed %d, read %d, wrote %d, error %v\n", name, cost.FlushCount, cost.ReadBytes/pageSize, cost.WrittenBytes/pageSize, err)
}

func main() {
	directory := filepath.Join(filepath.Dir(os.Args[2]), "data")
	getValue(0, os.Mkdir(directory, 0o700))
	file, page := getValue(vfs.Default.Create(filepath.Join(directory, "file"), "")), make([]byte, pageSize)
	defer func() { getValue(0, file.Close()) }() // Otherwise the garbage collector may close descriptor.
	descriptor, syncDirectory := int(file.Fd()), getValue(vfs.Default.OpenDir(directory)).Sync
	printCost("write, fdatasync", func() error { getValue(file.Write(make([]byte, 100*pageSize))); return file.SyncData() })
	printCost("pwrite, sync_file_range", func() error {
		getValue(file.WriteAt(page, 0))
		return unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE)
	})
	printCost("pread", func() error { _, err := file.ReadAt(page, 9*pageSize); return err })
	printCost("preadv2", func() error {
		_, err := unix.Preadv2(descriptor, [][]byte{page}, 20*pageSize, unix.RWF_NOWAIT)
		return err
	})
	printCost("pread, preadv2", func() error {
		getValue(file.ReadAt(page, 30*pageSize))
		_, err := unix.Preadv2(descriptor, [][]byte{page}, 30*pageSize, unix.RWF_NOWAIT)
		return err
	})
	printCost("readahead", func() error { _ = file.Prefetch(pageSize, 2*pageSize); return nil }) // Pebble returns Errno(0).
	printCost("fadvise", func() error { return unix.Fadvise(descriptor, pageSize, 3*pageSize, unix.FADV_WILLNEED) })
	printCost("ReadFile", func() error { _, err := os.ReadFile(filepath.Join(directory, "file")); return err })
	printCost("fallocate", func() error { getValue(0, file.Preallocate(0, 200*pageSize)); return file.Sync() })
	printCost("hole", func() error {
		getValue(0, unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, pageSize))
		return file.Sync()
	})
	printCost("no change", syncDirectory)
	printCost("create", func() error { getValue(os.Create(filepath.Join(directory, "a"))); return syncDirectory() })
	printCost("rename", func() error {
		getValue(0, os.Rename(filepath.Join(directory, "a"), filepath.Join(directory, "b")))
		return syncDirectory()
	})
	printCost("unlink", func() error { getValue(0, os.Remove(filepath.Join(directory, "b"))); return syncDirectory() })
	printCost("other directory", func() error { getValue(0, os.WriteFile(directory+"2", page, 0o600)); return syncDirectory() })
	runtime.GC()
	defer func() { fmt.Println("mmap panics:", recover() != nil) }()
	_, err := unix.Mmap(descriptor, 0, pageSize, unix.PROT_READ, unix.MAP_SHARED)
	fmt.Println("mmap returned error", err)
}
