//go:build unix

package main

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// loadDisk copies the data directory into memory, where all of it counts as synced.
func (n *node) loadDisk() error {
	n.disk = vfs.NewCrashableMem()
	if err := n.disk.MkdirAll(n.dataDirectory, 0o700); err != nil {
		return err
	}
	if _, err := vfs.Clone(vfs.Default, n.disk, n.dataDirectory, n.dataDirectory, vfs.CloneSync); err != nil {
		return err
	}
	for path := n.dataDirectory; path != "/"; {
		path = filepath.Dir(path)
		directory, err := n.disk.OpenDir(path)
		if err != nil {
			return err
		}
		if err := errors.Join(directory.Sync(), directory.Close()); err != nil {
			return err
		}
	}
	return nil
}

// saveDisk replaces the data directory by what survives a crash.
func (n *node) saveDisk(unsyncedPercent int) error {
	survivor := n.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))})
	if err := os.RemoveAll(n.dataDirectory); err != nil {
		return err
	}
	return saveTree(survivor, n.dataDirectory)
}

func saveTree(source vfs.FS, path string) error {
	file, err := source.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || !info.IsDir() {
		content, readErr := io.ReadAll(file)
		return errors.Join(err, readErr, os.WriteFile(path, content, 0o600))
	}
	names, err := source.List(path)
	errs := []error{err, os.Mkdir(path, 0o700)}
	for _, name := range names {
		errs = append(errs, saveTree(source, filepath.Join(path, name)))
	}
	return errors.Join(errs...)
}

func (n *node) injectDiskFault(operation errorfs.Op) error {
	settings := n.checkPower()
	if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && n.writeCount.Add(1) == settings.CrashOperation {
		n.crash(fmt.Sprintf("before disk operation %d on %s", settings.CrashOperation, operation.Path))
	}
	switch operation.Kind {
	case errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo:
		if settings.FailsSyncs {
			return syscall.EIO
		}
	case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt:
		if settings.IsDiskFull {
			return syscall.ENOSPC
		}
	}
	return nil
}
