package store

import (
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/share/store/byterange"
	"github.com/tinmoor/coset/internal/vfsfile"
)

// fileSnapshot is the immutable state of a file.
type fileSnapshot struct {
	contents         []byte
	modificationTime time.Time
	// unreadable is a block that cannot be read, or empty.
	unreadable byterange.Range
}

// snapshot holds the files of a data directory by their relative paths.
type snapshot map[string]fileSnapshot

func takeSnapshot(test testing.TB, files vfs.FS, directory string) snapshot {
	taken := snapshot{}
	names, _ := files.List(directory) // A crash may have lost the directory.
	for _, name := range names {
		info, err := files.Stat(path.Join(directory, name))
		require.NoError(test, err)
		if info.IsDir() {
			for innerName, file := range takeSnapshot(test, files, path.Join(directory, name)) {
				taken[path.Join(name, innerName)] = file
			}
			continue
		}
		contents, err := vfsfile.Read(files, path.Join(directory, name))
		require.NoError(test, err)
		taken[name] = fileSnapshot{contents: contents, modificationTime: info.ModTime()}
	}
	return taken
}

func (s snapshot) listNames() []string { return slices.Sorted(maps.Keys(s)) }

var fileKindPattern = regexp.MustCompile(`^(index/)?(\d+\.)?([A-Za-z]+(\.[a-z]+)?)`)

// getFileKind returns a name without its numbers, such as "log", "index/log" or "index/MANIFEST".
func getFileKind(name string) string {
	if parts := fileKindPattern.FindStringSubmatch(strings.TrimPrefix(name, testDirectory+"/")); parts != nil {
		return parts[1] + parts[3]
	}
	return "directory"
}

// createDisk returns a disk with the files of the snapshot, and the file system through which a store must use it.
func (s snapshot) createDisk(test testing.TB) (*memdisk.Disk, vfs.FS) {
	device := memdisk.New()
	files := &snapshotFS{FS: device.GetFS(), originalTimes: map[string][2]time.Time{}, unreadable: map[string]byterange.Range{}}
	require.NoError(test, device.CreateDirectory(testDirectory))
	for name, saved := range s {
		name = path.Join(testDirectory, name)
		require.NoError(test, device.CreateDirectory(path.Dir(name), path.Base(name)))
		file, err := device.GetFiles().OpenReadWrite(name, vfs.WriteCategoryUnspecified)
		require.NoError(test, err)
		_, err = file.WriteAt(saved.contents, 0)
		require.NoError(test, err)
		info, _ := file.Stat()
		files.originalTimes[name], files.unreadable[name] = [2]time.Time{info.ModTime(), saved.modificationTime}, saved.unreadable
		require.NoError(test, file.Sync())
		require.NoError(test, file.Close())
	}
	return device, files
}

// snapshotFS adds what a MemFS cannot hold: the original modification times, and unreadable blocks. As on ext4 and XFS, a
// write of a part of such a block fails, and a write of all of it repairs it.
type snapshotFS struct {
	vfs.FS
	// originalTimes maps the time at which each file was restored to its time in the snapshot.
	originalTimes map[string][2]time.Time
	mutex         sync.Mutex
	unreadable    map[string]byterange.Range
}

type snapshotFile struct {
	vfs.File
	files *snapshotFS
	name  string
}

type snapshotFileInfo struct {
	vfs.FileInfo
	modificationTime time.Time
}

func (i snapshotFileInfo) ModTime() time.Time { return i.modificationTime }

func (s *snapshotFS) restoreTime(name string, info vfs.FileInfo, err error) (vfs.FileInfo, error) {
	if times := s.originalTimes[name]; err == nil && info.ModTime().Equal(times[0]) {
		return snapshotFileInfo{info, times[1]}, nil
	}
	return info, err
}

func (s *snapshotFS) checkAccess(name string, offset int64, length int, isWrite bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch block, end := s.unreadable[name], offset+int64(length); {
	case offset >= block.End || end <= block.Start:
	case isWrite && offset <= block.Start && end >= block.End:
		delete(s.unreadable, name)
	default:
		return &fs.PathError{Op: "access", Path: name, Err: syscall.EIO}
	}
	return nil
}

func (s *snapshotFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := s.FS.Stat(name)
	return s.restoreTime(name, info, err)
}

func (s *snapshotFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(name, options...)
	return snapshotFile{file, s, name}, err
}

func (s *snapshotFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.OpenReadWrite(name, category, options...)
	return snapshotFile{file, s, name}, err
}

func (s *snapshotFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	_ = s.checkAccess(name, 0, 1<<30, true)
	return s.FS.Create(name, category)
}

func (s *snapshotFS) Remove(name string) error {
	_ = s.checkAccess(name, 0, 1<<30, true)
	return s.FS.Remove(name)
}

func (f snapshotFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return f.files.restoreTime(f.name, info, err)
}

// Read treats the whole file as unreadable if a block is.
func (f snapshotFile) Read(destination []byte) (int, error) {
	if err := f.files.checkAccess(f.name, 0, 1<<30, false); err != nil {
		return 0, err
	}
	return f.File.Read(destination)
}

func (f snapshotFile) ReadAt(destination []byte, offset int64) (int, error) {
	if err := f.files.checkAccess(f.name, offset, len(destination), false); err != nil {
		return 0, err
	}
	return f.File.ReadAt(destination, offset)
}

func (f snapshotFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.files.checkAccess(f.name, offset, len(data), true); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}
