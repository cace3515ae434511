// Package pebblefs is the file system that every Pebble database sees. It works around these behaviors of Pebble 2.1.
//
// Pebble cannot be closed after a failed write: it ends the process, or retries a flush for as long as the disk is full,
// even in Open. So the first failure detaches the disk: that change and all later ones report success and have no effect.
// The files stay as a crash would have left them, and reads continue. The owner must then acknowledge nothing.
//
// To switch manifests, Pebble creates the manifest, creates its marker file and removes the old marker, and syncs the
// directory only afterwards. A power loss that kept a later change without an earlier one would leave a marker without
// a manifest, or no marker. So the directory is synced before each change of a marker.
package pebblefs

import (
	"errors"
	"io/fs"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/vfsfile"
)

// tableRetryDelay paces Pebble's retries of a flush or a compaction, which have no delay of their own.
const tableRetryDelay = time.Second

// Options configures an FS. Each field is optional.
type Options struct {
	// OnFailure runs before a failed change detaches the disk, and so before any change falsely reports success.
	OnFailure func(error)
	// CheckRead may replace the error of each failed read of the file name.
	CheckRead func(name string, err error) error
	// RetriesTables passes the errors of table files to an open database, which retries the flush or compaction.
	RetriesTables bool
}

// FS is the vfs.FS of one database. It is safe for concurrent use.
type FS struct {
	vfs.FS
	options                Options
	isOpen, hasTableFailed atomic.Bool
	failure                atomic.Pointer[error]
}

// New returns the file system for a database on base.
func New(base vfs.FS, options Options) *FS { return &FS{FS: base, options: options} }

// IsTableName reports whether name is that of a table file.
func IsTableName(name string) bool { return strings.HasSuffix(name, ".sst") }

// MarkOpen records that pebble.Open has returned. The caller must check GetFailure afterwards.
func (f *FS) MarkOpen() { f.isOpen.Store(true) }

// GetFailure returns the error that has detached the disk, or nil.
func (f *FS) GetFailure() error {
	if failure := f.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// Detach ends all changes of the disk, with cause unless it is detached already.
func (f *FS) Detach(cause error) { f.failure.CompareAndSwap(nil, &cause) }

func (f *FS) reportFailure(err error) {
	if f.options.OnFailure != nil {
		f.options.OnFailure(err)
	}
	f.Detach(err)
}

// applyChange runs change unless the disk is detached. It returns only fs.ErrNotExist.
func (f *FS) applyChange(change func() error) error {
	if f.GetFailure() != nil {
		return nil
	}
	err := change()
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f.reportFailure(err)
	return nil
}

// applyTableChange is applyChange for a table that Pebble may write again.
func (f *FS) applyTableChange(change func() error) error {
	err := f.GetFailure()
	if err == nil {
		err = change()
	}
	if err != nil {
		f.hasTableFailed.Store(true)
	}
	return err
}

func (f *FS) openForChange(applyChange func(func() error) error, open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	err := applyChange(func() error {
		opened, err := open()
		if err == nil {
			file = opened
		}
		return err
	})
	if err == nil && file == nil {
		file, err = vfs.NewMem().Create("detached", vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return nil, err
	}
	return writableFile{file, applyChange}, nil
}

// Create implements vfs.FS.
func (f *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if IsTableName(name) && f.options.RetriesTables && f.isOpen.Load() {
		if f.hasTableFailed.Swap(false) {
			time.Sleep(tableRetryDelay)
		}
		return f.openForChange(f.applyTableChange, func() (vfs.File, error) { return f.FS.Create(name, category) })
	}
	return f.openForChange(f.applyChange, func() (vfs.File, error) {
		if err := f.syncBeforeMarkerChange(name); err != nil {
			return nil, err
		}
		file, err := f.FS.Create(name, category)
		if err == nil && IsTableName(name) {
			file = tableFile{file, func() error { return f.FS.Remove(name) }}
		}
		return file, err
	})
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openForChange(f.applyChange, func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(name string) (vfs.File, error) {
	return f.openForChange(f.applyChange, func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

// Remove implements vfs.FS.
func (f *FS) Remove(name string) error {
	return f.applyChange(func() error {
		if err := f.syncBeforeMarkerChange(name); err != nil {
			return err
		}
		return f.FS.Remove(name)
	})
}

// RemoveAll implements vfs.FS.
func (f *FS) RemoveAll(name string) error {
	return f.applyChange(func() error { return f.FS.RemoveAll(name) })
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldName, newName string) error {
	return f.applyChange(func() error { return f.FS.Rename(oldName, newName) })
}

// Link returns its errors, because Pebble then copies the file.
func (f *FS) Link(oldName, newName string) error {
	if f.GetFailure() != nil {
		return nil
	}
	return f.FS.Link(oldName, newName)
}

// List hides an error during pebble.Open, whose last call it is. Pebble would leave goroutines running that panic on its closed caches.
func (f *FS) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	if err != nil && !f.isOpen.Load() && !errors.Is(err, fs.ErrNotExist) {
		f.reportFailure(err)
		return nil, nil
	}
	return names, err
}

// Stat implements vfs.FS.
func (f *FS) Stat(name string) (vfs.FileInfo, error) {
	info, err := f.FS.Stat(name)
	return info, f.checkRead(name, err)
}

// Open implements vfs.FS.
func (f *FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, f.checkRead(name, err)
	}
	return readOnlyFile{file, f, name}, nil
}

func (f *FS) checkRead(name string, err error) error {
	if err == nil || f.options.CheckRead == nil {
		return err
	}
	return f.options.CheckRead(name, err)
}

func (f *FS) syncBeforeMarkerChange(name string) error {
	if !strings.HasPrefix(f.PathBase(name), "marker.") {
		return nil
	}
	return vfsfile.SyncDirectory(f.FS, f.PathDir(name))
}
