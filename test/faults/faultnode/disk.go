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
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tinmoor/coset/test/faults/hook"
)

// loadDisk copies the data directory into memory, where all of it counts as synced.
func (n *node) loadDisk() error {
	disk := vfs.NewCrashableMem()
	n.disk.Store(disk)
	if err := disk.MkdirAll(n.dataDirectory, 0o700); err != nil {
		return err
	}
	if _, err := vfs.Clone(vfs.Default, disk, n.dataDirectory, n.dataDirectory, vfs.CloneSync); err != nil {
		return err
	}
	for path := n.dataDirectory; path != "/"; {
		path = filepath.Dir(path)
		directory, err := disk.OpenDir(path)
		if err != nil {
			return err
		}
		if err := errors.Join(directory.Sync(), directory.Close()); err != nil {
			return err
		}
	}
	return nil
}

func (n *node) cloneDisk(unsyncedPercent int) *vfs.MemFS {
	return n.disk.Load().CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))})
}

// saveDisk replaces the data directory by what survives a crash.
func (n *node) saveDisk(unsyncedPercent int) error {
	survivor := n.cloneDisk(unsyncedPercent)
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
	for time.Sleep(settings.DiskDelay); settings.BlocksDisk; settings = n.checkPower() {
		time.Sleep(10 * time.Millisecond)
	}
	if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && n.writeCount.Add(1) == settings.CrashOperation {
		n.crash(fmt.Sprintf("before disk operation %d on %s", settings.CrashOperation, operation.Path))
	}
	err := selectDiskError(settings, operation.Kind)
	if err != nil {
		n.injectedErrorCount.Add(1)
	}
	return err
}

func selectDiskError(settings *hook.Settings, kind errorfs.OpKind) error {
	if settings.FailsDisk {
		return syscall.EIO
	}
	if settings.OpenErrno != 0 && (kind == errorfs.OpOpen || kind == errorfs.OpCreate) {
		return settings.OpenErrno
	}
	switch kind {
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

// reportingDisk reports the free space that the settings select.
type reportingDisk struct {
	vfs.FS
	node *node
}

func (d reportingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.node.settings.Load().IsDiskFull {
		return vfs.DiskUsage{TotalBytes: 1 << 40, UsedBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39, UsedBytes: 1 << 39}, nil
}
