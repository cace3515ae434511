package index

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableRetryDelay paces Pebble's retries of a flush or a compaction, which have no delay of their own.
const tableRetryDelay = time.Second

var errIndexWrite = errors.New("write the share index")

func isTableName(name string) bool { return strings.HasSuffix(name, ".sst") }

// failStopFS keeps from Pebble the errors at which it would end the process, or retry without end in Open. After the
// first, it reports success for every change and makes none, so the files stay as a crash would have left them. Reads go on.
//
// Once the database is open, Pebble gets the errors of table files, which it handles.
type failStopFS struct {
	vfs.FS
	isOpen         atomic.Bool
	hasTableFailed atomic.Bool
	failure        atomic.Pointer[error]
}

func (f *failStopFS) getFailure() error {
	if failure := f.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (f *failStopFS) recordFailure(err error) { f.failure.CompareAndSwap(nil, &err) }

// applyChange runs change unless one has failed. It returns only fs.ErrNotExist.
func (f *failStopFS) applyChange(change func() error) error {
	if f.getFailure() != nil {
		return nil
	}
	err := change()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.recordFailure(fmt.Errorf("%w: %w", errIndexWrite, err))
		return nil
	}
	return err
}

func (f *failStopFS) openForChange(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	err := f.applyChange(func() (err error) {
		opened, err := open()
		if err == nil {
			file = opened
		}
		return err
	})
	if err == nil && file == nil {
		file, err = vfs.NewMem().Create("discarded", vfs.WriteCategoryUnspecified)
	}
	return &failStopFile{file, f.applyChange}, err
}

func (f *failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !f.isOpen.Load() || !isTableName(name) {
		return f.openForChange(func() (vfs.File, error) { return f.FS.Create(name, category) })
	}
	if f.hasTableFailed.Swap(false) {
		time.Sleep(tableRetryDelay)
	}
	var file vfs.File
	err := f.applyTableChange(func() (err error) {
		file, err = f.FS.Create(name, category)
		return err
	})
	return &failStopFile{file, f.applyTableChange}, err
}

func (f *failStopFS) applyTableChange(change func() error) error {
	err := f.getFailure()
	if err == nil {
		err = change()
	}
	if err != nil {
		f.hasTableFailed.Store(true)
	}
	return err
}

func (f *failStopFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openForChange(func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

func (f *failStopFS) OpenDir(name string) (vfs.File, error) {
	return f.openForChange(func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

// List hides an error during Open, whose last call it is. Pebble would leave goroutines running that panic on its closed caches.
func (f *failStopFS) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	if err != nil && !f.isOpen.Load() && !errors.Is(err, fs.ErrNotExist) {
		f.recordFailure(err)
		return nil, nil
	}
	return names, err
}

func (f *failStopFS) Remove(name string) error {
	return f.applyChange(func() error { return f.FS.Remove(name) })
}

func (f *failStopFS) Rename(oldName, newName string) error {
	return f.applyChange(func() error { return f.FS.Rename(oldName, newName) })
}

type failStopFile struct {
	vfs.File
	applyChange func(func() error) error
}

func (f *failStopFile) Write(data []byte) (int, error) {
	return len(data), f.applyChange(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f *failStopFile) Sync() error { return f.applyChange(f.File.Sync) }

func (f *failStopFile) SyncData() error { return f.applyChange(f.File.SyncData) }

// SyncTo and Preallocate are optional. The first is a full fdatasync on XFS, and the second takes unreserved space.
func (f *failStopFile) SyncTo(int64) (bool, error) { return false, nil }

func (f *failStopFile) Preallocate(int64, int64) error { return nil }

func (f *failStopFile) Close() error {
	err := f.File.Close()
	return f.applyChange(func() error { return err })
}
