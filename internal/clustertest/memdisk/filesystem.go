package memdisk

import (
	"errors"
	"io"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// runCall runs call unless the disk's fault fails it.
func runCall[Result any](m *mount, operation Operation, name, path string, call func() (Result, error)) (result Result, err error) {
	if err := m.applyFault(operation, name, path); err != nil {
		return result, err
	}
	return call()
}

// changeDirectory is runCall for a call that has no result.
func (m *mount) changeDirectory(name, path string, call func() error) error {
	if err := m.applyFault(Writes, name, path); err != nil {
		return err
	}
	m.cloneMutex.Lock()
	defer m.cloneMutex.Unlock()
	return call()
}

func (m *mount) openFile(operation Operation, path string, open func() (vfs.File, error)) (vfs.File, error) {
	inner, err := runCall(m, operation, "open", path, open)
	if err != nil {
		return nil, err
	}
	return &file{File: inner, mount: m, path: path}, nil
}

func (m *mount) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return m.openFile(Writes, path, func() (vfs.File, error) { return m.MemFS.Create(path, category) })
}

func (m *mount) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return m.openFile(Lookups, path, func() (vfs.File, error) { return m.MemFS.Open(path, options...) })
}

func (m *mount) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return m.openFile(Lookups, path, func() (vfs.File, error) { return m.MemFS.OpenReadWrite(path, category, options...) })
}

func (m *mount) OpenDir(path string) (vfs.File, error) {
	return m.openFile(Lookups, path, func() (vfs.File, error) { return m.MemFS.OpenDir(path) })
}

func (m *mount) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return m.openFile(Writes, newPath, func() (vfs.File, error) {
		m.cloneMutex.Lock()
		defer m.cloneMutex.Unlock()
		return m.MemFS.ReuseForWrite(oldPath, newPath, category)
	})
}

func (m *mount) Lock(path string) (lock io.Closer, err error) {
	err = m.changeDirectory("lock", path, func() (err error) {
		lock, err = m.MemFS.Lock(path)
		return err
	})
	return lock, err
}

func (m *mount) Link(oldPath, newPath string) error {
	return m.changeDirectory("link", newPath, func() error { return m.MemFS.Link(oldPath, newPath) })
}

func (m *mount) Rename(oldPath, newPath string) error {
	return m.changeDirectory("rename", newPath, func() error { return m.MemFS.Rename(oldPath, newPath) })
}

func (m *mount) Remove(path string) error {
	return m.changeDirectory("remove", path, func() error { return m.MemFS.Remove(path) })
}

func (m *mount) RemoveAll(path string) error {
	return m.changeDirectory("remove", path, func() error { return m.MemFS.RemoveAll(path) })
}

func (m *mount) MkdirAll(path string, mode os.FileMode) error {
	return m.changeDirectory("mkdir", path, func() error { return m.MemFS.MkdirAll(path, mode) })
}

func (m *mount) List(path string) ([]string, error) {
	return runCall(m, Lookups, "readdir", path, func() ([]string, error) { return m.MemFS.List(path) })
}

func (m *mount) Stat(path string) (vfs.FileInfo, error) {
	return runCall(m, Lookups, "stat", path, func() (vfs.FileInfo, error) { return m.MemFS.Stat(path) })
}

func (m *mount) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	return runCall(m, Lookups, "statfs", path, func() (vfs.DiskUsage, error) {
		capacity, freeBytes := uint64(m.disk.capacity.Load()), uint64(m.disk.countFreeBytes())
		return vfs.DiskUsage{AvailBytes: freeBytes, TotalBytes: capacity, UsedBytes: capacity - freeBytes}, nil
	})
}

type file struct {
	vfs.File
	mount *mount
	path  string
	// position is the offset of the next Write.
	position int64
	// deferred holds the writes to Pebble's write-ahead log whose delay waits for the next Sync. Pebble waits for an
	// unsynced write under its commit mutex when it switches logs.
	deferred []byte
}

func (f *file) Read(destination []byte) (int, error) {
	return runCall(f.mount, Reads, "read", f.path, func() (int, error) { return f.File.Read(destination) })
}

func (f *file) ReadAt(destination []byte, offset int64) (int, error) {
	return runCall(f.mount, Reads, "read", f.path, func() (int, error) { return f.File.ReadAt(destination, offset) })
}

func (f *file) Write(data []byte) (int, error) {
	if strings.HasSuffix(f.path, ".log") && (f.deferred != nil || f.mount.disk.fault.Load().delays(Writes, f.path)) {
		f.deferred = append(f.deferred, data...)
		return len(data), nil
	}
	return f.writeNow(data)
}

func (f *file) writeNow(data []byte) (int, error) {
	size, err := f.writeUpTo(f.position+int64(len(data)), func() (int, error) { return f.File.Write(data) })
	f.position += int64(size)
	return size, err
}

func (f *file) writeDeferred() (err error) {
	if f.deferred != nil {
		_, err = f.writeNow(f.deferred)
		f.deferred = nil
	}
	return err
}

func (f *file) Close() error { return errors.Join(f.writeDeferred(), f.File.Close()) }

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	return f.writeUpTo(offset+int64(len(data)), func() (int, error) { return f.File.WriteAt(data, offset) })
}

// writeUpTo runs a write that ends at endOffset, if the disk has room for it.
func (f *file) writeUpTo(endOffset int64, write func() (int, error)) (int, error) {
	return runCall(f.mount, Writes, "write", f.path, func() (int, error) {
		if err := f.mount.checkSpace(f.path, func() int64 {
			info, _ := f.File.Stat() // The Stat of a MemFS file never fails.
			return endOffset - info.Size()
		}); err != nil {
			return 0, err
		}
		return write()
	})
}

func (f *file) Stat() (vfs.FileInfo, error) {
	return runCall(f.mount, Lookups, "stat", f.path, f.File.Stat)
}

func (f *file) Sync() error {
	if err := f.writeDeferred(); err != nil {
		return err
	}
	if err := f.mount.applyFault(Syncs, "sync", f.path); err != nil {
		return err
	}
	return f.File.Sync()
}

func (f *file) SyncData() error { return f.Sync() }
