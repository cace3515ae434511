package consensus

import (
	"context"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// databaseFS is the file system that Pebble sees. It works around two behaviors of Pebble 2.1.
//
// To switch manifests, Pebble creates the manifest, creates its marker file and removes the old marker, and syncs the
// directory only afterwards. A power loss that kept a later change without an earlier one would leave a marker without
// a manifest, or no marker. So the directory is synced before each change of a marker.
//
// An error while Pebble switches its write-ahead log ends the process with a fatal runtime error that hides the cause.
// So once the database is open, an error of the log or the directory stops the node and never returns to Pebble.
type databaseFS struct {
	vfs.FS
	node *node
}

func (fs databaseFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.syncBeforeMarkerChange(name); err != nil {
		return nil, err
	}
	file, err := fs.FS.Create(name, category)
	if strings.HasSuffix(name, ".log") {
		return fs.wrapFile(file, err)
	}
	return file, err
}

// ReuseForWrite recycles a write-ahead log.
func (fs databaseFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrapFile(fs.FS.ReuseForWrite(oldName, newName, category))
}

func (fs databaseFS) OpenDir(name string) (vfs.File, error) { return fs.wrapFile(fs.FS.OpenDir(name)) }

func (fs databaseFS) Remove(name string) error {
	if err := fs.syncBeforeMarkerChange(name); err != nil {
		return err
	}
	return fs.FS.Remove(name)
}

func (fs databaseFS) syncBeforeMarkerChange(name string) error {
	if !strings.HasPrefix(fs.PathBase(name), "marker.") {
		return nil
	}
	return syncDirectory(fs.FS, fs.PathDir(name))
}

func (fs databaseFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, fs.node.haltOnError(err)
	}
	return haltingFile{file, fs.node}, nil
}

// haltOnError returns err only while the database is being opened.
func (n *node) haltOnError(err error) error {
	if err == nil || !n.isDatabaseOpen.Load() {
		return err
	}
	n.fail(err)
	n.haltOnce.Do(func() { close(n.halted) })
	select {}
}

// runGuarded runs a database operation for a caller that must not hang after a disk error.
func (n *node) runGuarded(operation func() error) error {
	select {
	case err := <-startGuarded(operation):
		return err
	case <-n.halted:
		return context.Cause(n.ctx)
	}
}

type haltingFile struct {
	vfs.File
	node *node
}

func (f haltingFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	return count, f.node.haltOnError(err)
}

func (f haltingFile) Sync() error     { return f.node.haltOnError(f.File.Sync()) }
func (f haltingFile) SyncData() error { return f.node.haltOnError(f.File.SyncData()) }

func (f haltingFile) SyncTo(length int64) (isFullSync bool, err error) {
	isFullSync, err = f.File.SyncTo(length)
	return isFullSync, f.node.haltOnError(err)
}
