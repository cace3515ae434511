package pebblefs

import "github.com/cockroachdb/pebble/v2/vfs"

// readOnlyFile passes its errors through Options.CheckRead.
type readOnlyFile struct {
	vfs.File
	fs   *FS
	name string
}

func (f readOnlyFile) Read(data []byte) (int, error) {
	count, err := f.File.Read(data)
	return count, f.fs.checkRead(f.name, err)
}

func (f readOnlyFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	return count, f.fs.checkRead(f.name, err)
}

func (f readOnlyFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.fs.checkRead(f.name, err)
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

// writableFile makes each change through applyChange.
type writableFile struct {
	vfs.File
	applyChange func(func() error) error
}

func (f writableFile) Write(data []byte) (int, error) {
	return len(data), f.applyChange(func() error { _, err := f.File.Write(data); return err })
}

func (f writableFile) Sync() error     { return f.applyChange(f.File.Sync) }
func (f writableFile) SyncData() error { return f.applyChange(f.File.SyncData) }

// SyncTo only starts the writeback. Pebble's own version is a blocking fdatasync on every file system but ext4.
func (f writableFile) SyncTo(length int64) (isFullSync bool, err error) {
	return false, f.applyChange(func() error {
		if descriptor := f.Fd(); descriptor != vfs.InvalidFd {
			startWriteback(descriptor, length)
		}
		return nil
	})
}

// Preallocate does nothing. Pebble would take a memtable's size for each of its logs, and so the last free space.
func (writableFile) Preallocate(_, _ int64) error { return nil }

func (f writableFile) Close() error {
	err := f.File.Close()
	return f.applyChange(func() error { return err })
}
