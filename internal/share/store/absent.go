package store

import (
	"errors"
	"io/fs"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/share/store/quarantine"
)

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
