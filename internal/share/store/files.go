package store

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/fdlimit"
)

// maxOpenFileCount bounds the descriptors that are kept for reading.
const maxOpenFileCount = 512

// fileKey names a log, the file of a large share, or else any file of the directory.
type fileKey struct {
	log        *logFile
	fileNumber uint64
	name       string
}

func makeIncompleteKey(fileNumber uint64) fileKey {
	return fileKey{name: fmt.Sprintf(incompleteNameFormat, fileNumber)}
}

func (e *entry) getFileKey() fileKey {
	if e.fileNumber != 0 {
		return fileKey{fileNumber: e.fileNumber}
	}
	return fileKey{log: e.log}
}

func (s *Store) getFilePath(key fileKey) string {
	switch {
	case key.log != nil:
		return key.log.path
	case key.name != "":
		return s.getPath("%s", key.name)
	default:
		return s.getPath(shareNameFormat, key.fileNumber)
	}
}

// openFile is a read-only descriptor. The cache's mutex guards its counters.
type openFile struct {
	vfs.File
	// referenceCount includes the cache's own reference.
	referenceCount int
	isIdle         bool
	// disableReadahead leaves the readahead of an extent to the store.
	disableReadahead sync.Once
}

// fileCache keeps files open, so that a read from the page cache needs no lookup of a name, which could wait for the disk.
type fileCache struct {
	mutex sync.Mutex
	files map[fileKey]*openFile
	// removalCount keeps a file that was opened just before its removal out of the cache.
	removalCount uint64
}

// findFile returns a cached file, which the caller must release, or nil.
func (c *fileCache) findFile(key fileKey) (file *openFile, removalCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if file = c.files[key]; file != nil {
		file.referenceCount++
		file.isIdle = false
	}
	return file, c.removalCount
}

// admitFile passes the result of an open on, unless the descriptor is reserved. Requests can open any number of files at once.
func admitFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	if err := fdlimit.CheckDescriptor(file.Fd(), fdlimit.OwnWork); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// acquireFile returns an open file, which the caller must release.
func (s *Store) acquireFile(key fileKey) (*openFile, error) {
	file, removalCount := s.files.findFile(key)
	if file != nil {
		return file, nil
	}
	opened, err := admitFile(s.fs.Open(s.getFilePath(key)))
	if err != nil {
		s.absent.observeError(key, err)
		return nil, err
	}
	file = &openFile{File: opened, referenceCount: 1}
	if evicted := s.files.insertFile(key, file, removalCount); evicted != nil {
		s.files.releaseFile(evicted)
	}
	return file, nil
}

func (c *fileCache) insertFile(key fileKey, file *openFile, removalCount uint64) (evicted *openFile) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.files[key] != nil || c.removalCount != removalCount {
		return nil
	}
	if len(c.files) >= fdlimit.GetCacheCapacity(maxOpenFileCount) {
		for other := range c.files {
			evicted = c.files[other]
			delete(c.files, other)
			break
		}
	}
	file.referenceCount++
	c.files[key] = file
	return evicted
}

func (c *fileCache) releaseFile(file *openFile) {
	c.mutex.Lock()
	file.referenceCount--
	isLast := file.referenceCount == 0
	c.mutex.Unlock()
	if isLast {
		_ = file.Close() // The file was only read.
	}
}

// closeFiles drops the files that isSelected accepts. It calls that under the mutex.
func (c *fileCache) closeFiles(isSelected func(*openFile) bool) {
	var dropped []*openFile
	c.mutex.Lock()
	for key, file := range c.files {
		if isSelected(file) {
			dropped = append(dropped, file)
			delete(c.files, key)
		}
	}
	c.mutex.Unlock()
	for _, file := range dropped {
		c.releaseFile(file)
	}
}

func (c *fileCache) closeIdleFiles() {
	c.closeFiles(func(file *openFile) bool {
		wasIdle := file.isIdle
		file.isIdle = true
		return wasIdle
	})
}

// evictFile drops a file that was removed.
func (c *fileCache) evictFile(key fileKey) {
	c.mutex.Lock()
	file := c.files[key]
	delete(c.files, key)
	c.removalCount++
	c.mutex.Unlock()
	if file != nil {
		c.releaseFile(file)
	}
}

// readFile fills destination. A short file gives io.ErrUnexpectedEOF.
func (s *Store) readFile(key fileKey, destination []byte, offset int64) error {
	file, err := s.acquireFile(key)
	if err != nil {
		return err
	}
	defer s.files.releaseFile(file)
	return readFull(file, destination, offset)
}

func readFull(file io.ReaderAt, destination []byte, offset int64) error {
	count, err := file.ReadAt(destination, offset)
	if count == len(destination) {
		return nil
	}
	if err == nil || errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (s *Store) createFile(path string) (vfs.File, error) {
	return s.fs.Create(path, vfs.WriteCategoryUnspecified)
}

func (s *Store) openForWriting(path string) (vfs.File, error) {
	return s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
}

// reopenForWriting fails for a removed file, which openForWriting would create again.
func (s *Store) reopenForWriting(key fileKey) (vfs.File, error) {
	if _, err := s.fs.Stat(s.getFilePath(key)); err != nil {
		return nil, err
	}
	return admitFile(s.openForWriting(s.getFilePath(key)))
}
