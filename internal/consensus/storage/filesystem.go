package storage

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/vfsfile"
)

// databaseFS is the file system that Pebble sees. It works around these behaviors of Pebble 2.1.
//
// To switch manifests, Pebble creates the manifest, creates its marker file and removes the old marker, and syncs the
// directory only afterwards. A power loss that kept a later change without an earlier one would leave a marker without
// a manifest, or no marker. So the directory is synced before each change of a marker.
//
// Pebble cannot be closed after a failed write: it ends the process, or retries a flush for as long as the disk is full,
// even in Open. So the first disk error stops the member and detaches the disk: that change and all later ones report
// success and have no effect. The disk is left as after a crash, and a stopped member acknowledges nothing.
//
// Pebble takes an unreadable sector for a failure of the disk. It is damage to one file, so it is reported as corruption.
type databaseFS struct {
	vfs.FS
	// onFailure must stop the member before it returns.
	onFailure  func(error)
	isDetached atomic.Bool
}

// WrapFS returns the file system for a database on fs. onFailure receives the first disk error.
func WrapFS(fs vfs.FS, onFailure func(error)) vfs.FS {
	return &databaseFS{FS: fs, onFailure: onFailure}
}

// change runs operation unless the disk is detached. A disk error detaches it; any other error is returned.
func (fs *databaseFS) change(operation func() error) error {
	if fs.isDetached.Load() {
		return nil
	}
	err := operation()
	if !IsDiskError(err) {
		return err
	}
	fs.onFailure(err)
	fs.isDetached.Store(true)
	return nil
}

func (fs *databaseFS) openForChange(open func() (vfs.File, error)) (file vfs.File, err error) {
	err = fs.change(func() (err error) {
		if file, err = open(); err != nil {
			file = nil
		}
		return err
	})
	if err == nil && file == nil {
		file, err = vfs.NewMem().Create("detached", vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return nil, err
	}
	return databaseFile{file, fs}, nil
}

// checkRead stops the member if err is a disk error. Pebble and the state machine do not always pass the errno on, so
// a refused permission or descriptor could otherwise be taken for damage.
func (fs *databaseFS) checkRead(name string, err error) error {
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) {
		err = errcode.New(errcode.Corrupt, "file %s is unreadable: %w", name, err)
	}
	if IsDiskError(err) {
		fs.onFailure(err)
	}
	return err
}

func (fs *databaseFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := fs.FS.Stat(name)
	return info, fs.checkRead(name, err)
}

func (fs *databaseFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, fs.checkRead(name, err)
	}
	return readOnlyFile{file, fs, name}, nil
}

type readOnlyFile struct {
	vfs.File
	fs   *databaseFS
	name string
}

func (f readOnlyFile) Read(data []byte) (int, error) {
	count, err := f.File.Read(data)
	return count, f.fs.checkRead(f.name, err)
}

func (f readOnlyFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.fs.checkRead(f.name, err)
}

func (f readOnlyFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	return count, f.fs.checkRead(f.name, err)
}

func (fs *databaseFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openForChange(func() (vfs.File, error) {
		if err := fs.syncBeforeMarkerChange(name); err != nil {
			return nil, err
		}
		file, err := fs.FS.Create(name, category)
		if err == nil && strings.HasSuffix(name, ".sst") {
			file = tableFile{file, func() error { return fs.FS.Remove(name) }}
		}
		return file, err
	})
}

func (fs *databaseFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.openForChange(func() (vfs.File, error) { return fs.FS.ReuseForWrite(oldName, newName, category) })
}

func (fs *databaseFS) OpenDir(name string) (vfs.File, error) {
	return fs.openForChange(func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

func (fs *databaseFS) Remove(name string) error {
	return fs.change(func() error {
		if err := fs.syncBeforeMarkerChange(name); err != nil {
			return err
		}
		return fs.FS.Remove(name)
	})
}

func (fs *databaseFS) RemoveAll(name string) error {
	return fs.change(func() error { return fs.FS.RemoveAll(name) })
}

func (fs *databaseFS) Rename(oldName, newName string) error {
	return fs.change(func() error { return fs.FS.Rename(oldName, newName) })
}

// Link returns its errors, because Pebble then copies the file.
func (fs *databaseFS) Link(oldName, newName string) error {
	if fs.isDetached.Load() {
		return nil
	}
	return fs.FS.Link(oldName, newName)
}

func (fs *databaseFS) syncBeforeMarkerChange(name string) error {
	if !strings.HasPrefix(fs.PathBase(name), "marker.") {
		return nil
	}
	return vfsfile.SyncDirectory(fs.FS, fs.PathDir(name))
}

// tableFile deletes itself if a write fails. No manifest names it yet, and it would keep the last free space.
type tableFile struct {
	vfs.File
	remove func() error
}

func (f tableFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	if err != nil {
		_ = f.remove() // Otherwise the next successful Open deletes it.
	}
	return count, err
}

type databaseFile struct {
	vfs.File
	fs *databaseFS
}

func (f databaseFile) Write(data []byte) (int, error) {
	return len(data), f.fs.change(func() error { _, err := f.File.Write(data); return err })
}

func (f databaseFile) Sync() error     { return f.fs.change(f.File.Sync) }
func (f databaseFile) SyncData() error { return f.fs.change(f.File.SyncData) }

// SyncTo only starts the writeback. Pebble's own version is a blocking fdatasync on every file system but ext4.
func (f databaseFile) SyncTo(length int64) (isFullSync bool, err error) {
	if descriptor := f.Fd(); descriptor != vfs.InvalidFd && !f.fs.isDetached.Load() {
		startWriteback(descriptor, length)
	}
	return false, nil
}

// Preallocate does nothing. Pebble would take a memtable's size for each of its logs, and so the last free space.
func (databaseFile) Preallocate(_, _ int64) error { return nil }

func (f databaseFile) Close() error {
	err := f.File.Close()
	return f.fs.change(func() error { return err })
}
