package main

import (
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/test/benchmark/harddisk"
)

// modelledFS delays the operations of an FS as package instrument does the corresponding system calls.
type modelledFS struct {
	vfs.FS
	disk *harddisk.Disk
	// isSharesOnly leaves the files outside the share store without a delay.
	isSharesOnly bool
	// inodes maps each path to a number.
	inodes sync.Map
}

var lastInode atomic.Uint64

func (m *modelledFS) wrapFile(path string, isNew bool, file vfs.File, err error) (vfs.File, error) {
	if err != nil || m.isSharesOnly && !strings.Contains(path, config.ShareDirectoryName) {
		return file, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if m.disk.LookUpPath(path, isNew); isNew {
		m.inodes.Delete(path)
		m.disk.ChangeMetadata()
	}
	inode, _ := m.inodes.LoadOrStore(path, lastInode.Add(1))
	return &modelledFile{File: file, model: m.disk.OpenFile(inode.(uint64), info.Size(), false)}, nil
}

func (m *modelledFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := m.FS.Create(path, category)
	return m.wrapFile(path, true, file, err)
}

func (m *modelledFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.Open(path, options...)
	return m.wrapFile(path, false, file, err)
}

func (m *modelledFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.OpenReadWrite(path, category, options...)
	return m.wrapFile(path, false, file, err)
}

func (m *modelledFS) OpenDir(path string) (vfs.File, error) {
	file, err := m.FS.OpenDir(path)
	return m.wrapFile(path, false, file, err)
}

func (m *modelledFS) Remove(path string) error {
	m.disk.LookUpPath(path, false)
	m.disk.ChangeMetadata()
	return m.FS.Remove(path)
}

func (m *modelledFS) Rename(oldPath, newPath string) error {
	if inode, exists := m.inodes.LoadAndDelete(oldPath); exists {
		m.inodes.Store(newPath, inode)
	}
	m.disk.LookUpPath(newPath, true)
	m.disk.ChangeMetadata()
	return m.FS.Rename(oldPath, newPath)
}

type modelledFile struct {
	vfs.File
	model *harddisk.File
	// writeOffset is that of the next Write.
	writeOffset int64
}

func (f *modelledFile) ReadAt(destination []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(destination, offset)
	if count > 0 {
		f.model.Read(offset, int64(count))
	}
	return count, err
}

func (f *modelledFile) WriteAt(data []byte, offset int64) (int, error) {
	if len(data) > 0 {
		f.model.Write(offset, int64(len(data)))
	}
	return f.File.WriteAt(data, offset)
}

func (f *modelledFile) Write(data []byte) (int, error) {
	if len(data) > 0 {
		f.model.Write(f.writeOffset, int64(len(data)))
	}
	f.writeOffset += int64(len(data))
	return f.File.Write(data)
}

func (f *modelledFile) Prefetch(offset, length int64) error {
	f.model.Prefetch(offset, length)
	return nil
}

func (f *modelledFile) SyncTo(length int64) (bool, error) {
	f.model.WaitForWriteback()
	f.model.StartWriteback(0, length)
	return false, nil
}

// SyncData omits the call of the file in memory, which would copy all of it. No server loses power here.
func (f *modelledFile) SyncData() error {
	f.model.Sync()
	return nil
}

func (f *modelledFile) Sync() error { return f.SyncData() }
