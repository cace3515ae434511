package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/fdlimit"
	"github.com/tinmoor/coset/internal/share/store/quarantine"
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

// minReturnedFileAge is the time for which a file that has returned must be unmodified. A younger one may be a copy in progress.
const minReturnedFileAge = 5 * time.Second

// absentFiles holds the files that a lookup did not find. Their shares are dropped, but absence is no evidence of damage: the store
// neither changes nor removes such a file until adoptReturnedFiles has indexed it again.
type absentFiles struct {
	// records maps a fileKey to a *record, which is the dropped record of a share file, or nil.
	records sync.Map
}

func (a *absentFiles) addFile(key fileKey) { a.records.LoadOrStore(key, (*record)(nil)) }

func (a *absentFiles) observeError(key fileKey, err error) {
	if errors.Is(err, fs.ErrNotExist) {
		a.addFile(key)
	}
}

func (a *absentFiles) hasFile(key fileKey) bool {
	_, isAbsent := a.records.Load(key)
	return isAbsent
}

// saveRecords keeps those of dropped whose share files are absent. A file may lack a trailer, and no trailer has the mark.
func (a *absentFiles) saveRecords(dropped []record) {
	for _, saved := range dropped {
		if saved.entry.fileNumber != 0 {
			a.records.CompareAndSwap(saved.entry.getFileKey(), (*record)(nil), &saved)
		}
	}
}

func (s *Store) statFile(key fileKey) (vfs.FileInfo, error) {
	info, err := s.fs.Stat(s.getFilePath(key))
	s.absent.observeError(key, err)
	return info, err
}

// listReturnedFiles returns the modification time of each absent file that exists again.
func (s *Store) listReturnedFiles() map[fileKey]time.Time {
	returned := map[fileKey]time.Time{}
	for stored := range s.absent.records.Range {
		key, _ := stored.(fileKey)
		if info, err := s.fs.Stat(s.getFilePath(key)); err == nil {
			returned[key] = info.ModTime()
		}
	}
	return returned
}

// adoptReturnedFiles indexes the shares of the absent files that exist again, and has those erased that are dead or redundant by now.
func (s *Store) adoptReturnedFiles() (err error) {
	for key, modificationTime := range s.listReturnedFiles() {
		if time.Since(modificationTime).Abs() >= minReturnedFileAge {
			err = errors.Join(err, s.adoptFile(key))
		}
	}
	return err
}

func (s *Store) adoptFile(key fileKey) error {
	s.restoreMutex.Lock() // Restore erases a quarantined file that it has found absent.
	defer s.restoreMutex.Unlock()
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	stored, wasAbsent := s.absent.records.LoadAndDelete(key)
	if !wasAbsent {
		return nil
	}
	s.files.evictFile(key)
	isKept := true
	switch share, isQuarantined := quarantine.ParseName(key.name); {
	case key.log != nil:
		s.adoptLog(key.log)
	case key.fileNumber != 0:
		former, _ := stored.(*record)
		var err error
		if isKept, err = s.reindexFile(key.fileNumber, former); err != nil {
			s.unidentified.fileNumbers[key.fileNumber] = struct{}{}
			return err
		}
	case !isQuarantined || s.IsDead(share.ID):
		isKept = false
	case !s.quarantined.HasShare(share.ID, share.FileNumber):
		s.quarantined.AddShare(share)
	}
	if isKept {
		return nil
	}
	return s.eraseData(erasedData{files: []fileKey{key}})
}

// adoptLog has Compact scan and rewrite a log, which it may have forgotten. The caller holds maintenanceMutex.
func (s *Store) adoptLog(returned *logFile) {
	s.entryMutex.Lock()
	defer s.entryMutex.Unlock()
	if s.logs[returned.number] == nil {
		s.logs[returned.number] = s.newLog(returned.number, returned.salt)
	}
	s.logs[returned.number].needsRewrite, s.logs[returned.number].areGapsZeroed = true, false
}
