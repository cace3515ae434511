package store

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// maxSearchedLogCount is the number of logs that one Compact scans for the records of unidentified files.
const maxSearchedLogCount = 64

// unidentifiedFiles holds the share files with neither a known record nor a label. maintenanceMutex guards it.
type unidentifiedFiles struct {
	fileNumbers map[uint64]struct{}
	// searchedLogNumber is the last log that was scanned for their records.
	searchedLogNumber uint64
	placeholderLog    *logFile
}

// loadShareFiles drops the records without a file, and indexes the files without a record again.
func (s *Store) loadShareFiles(listing *directoryListing, outdated []record) error {
	isReferenced, err := s.findReferencedFiles(listing.fileNumbers)
	if err != nil {
		return err
	}
	outdatedByFile := map[uint64]*record{}
	for position := range outdated {
		outdatedByFile[outdated[position].entry.fileNumber] = &outdated[position]
	}
	erased := erasedData{files: listing.incompleteFiles}
	for position, fileNumber := range listing.fileNumbers {
		if outdatedByFile[fileNumber] == nil && isReferenced[position] {
			continue
		}
		if isKept, err := s.reindexFile(fileNumber, outdatedByFile[fileNumber]); err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.unidentified.fileNumbers[fileNumber] = struct{}{}
		} else if !isKept {
			erased.files = append(erased.files, fileKey{fileNumber: fileNumber})
		}
	}
	if err := s.eraseData(erased); err != nil {
		s.options.Logger.Warn("remove incomplete and redundant share files", "error", err)
	}
	return nil
}

// reindexFile gives a share file an entry, from its former entry or else from its label. It returns false if the file is
// redundant or dead. The caller holds maintenanceMutex.
func (s *Store) reindexFile(fileNumber uint64, former *record) (isKept bool, err error) {
	var found record
	if former != nil {
		found = *former
	} else {
		if found, err = s.recoverRecord(fileNumber); err != nil || found.entry.shareLength == 0 {
			return false, err
		}
	}
	if current, _, err := s.findEntry(found.id); err != nil || current.fileNumber == fileNumber {
		return true, err
	}
	log := s.getPlaceholderLog()
	found.entry.log, found.entry.recordOffset, found.entry.recordLength = log, uint32(len(log.ids)+1)*recordAlignment, 0
	return s.reindexRecord(&found)
}

// getPlaceholderLog returns a log without a file, whose records Compact writes to a real one. Until then they need no space.
func (s *Store) getPlaceholderLog() *logFile {
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	if log := s.unidentified.placeholderLog; log == nil || s.findLog(log.number) != log {
		s.closeActiveLog() // A later record must have a higher position.
		s.lastLogNumber++
		s.unidentified.placeholderLog = s.newLog(s.lastLogNumber, 0)
		s.entryMutex.Lock()
		s.logs[s.lastLogNumber] = s.unidentified.placeholderLog
		s.entryMutex.Unlock()
	}
	return s.unidentified.placeholderLog
}

// findReferencedFiles reports for each of fileNumbers, which is sorted, whether an entry has it. It drops the entries of other files.
func (s *Store) findReferencedFiles(fileNumbers []uint64) ([]bool, error) {
	isReferenced := make([]bool, len(fileNumbers))
	markReferenced := func(fileNumber uint64) bool {
		position, exists := slices.BinarySearch(fileNumbers, fileNumber)
		if exists {
			isReferenced[position] = true
		}
		return exists
	}
	var ids []segment.ID
	if err := s.index.Load().VisitFiles(0, func(fileNumber uint64, id segment.ID) bool {
		if !markReferenced(fileNumber) {
			s.absent.addFile(fileKey{fileNumber: fileNumber})
			ids = append(ids, id)
		}
		return true
	}); err != nil {
		return nil, err
	}
	for _, entry := range s.entries {
		markReferenced(entry.fileNumber)
	}
	lost, err := s.findRecords(ids)
	s.dropRecords(slices.DeleteFunc(lost, func(found record) bool {
		return found.entry.fileNumber == 0 || markReferenced(found.entry.fileNumber)
	}), fs.ErrNotExist)
	return isReferenced, err
}

// reindexRecord handles a valid record that no entry locates, and reports whether it is now the share's entry. Otherwise it
// is redundant, dead or damaged, and the rewrite of its log erases it. The caller holds maintenanceMutex.
func (s *Store) reindexRecord(found *record) (bool, error) {
	log := found.entry.log
	s.requestRewrite(log)
	unlock, _ := s.tryLockCommit(found.id)
	if unlock == nil {
		return false, errcode.New(errcode.Unavailable, "a share of segment %s is being written", found.id)
	}
	defer unlock()
	if _, isStored, err := s.findEntry(found.id); err != nil || isStored || s.IsDead(found.id) {
		return false, err
	}
	if isIntact, err := s.readIfIntact(found, make([]byte, found.entry.getInlineLength())); !isIntact {
		return false, err
	}
	delete(s.unidentified.fileNumbers, found.entry.fileNumber)
	s.entryMutex.Lock()
	s.addRecord(found)
	s.addNewID(found.id)
	s.entryMutex.Unlock()
	return true, s.updateSealedLogs(pebble.Sync, []*logFile{log}, func(batch indexBatch, _ *logFile) {
		batch.setRecord(found)
		batch.setLog(log)
		batch.DeleteStamp(log.number)
	})
}

// searchUnidentifiedFiles continues the scan of all logs for the records of the unidentified files. A file that no log has
// is the rest of an interrupted write or erasure, or has lost both its record and its label. It is then removed.
func (s *Store) searchUnidentifiedFiles() error {
	for range maxSearchedLogCount {
		if isDone, err := s.searchNextLog(); isDone || err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) searchNextLog() (isDone bool, err error) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	search := &s.unidentified
	if len(search.fileNumbers) == 0 {
		return true, nil
	}
	if logs := s.selectLogs(func(log *logFile) bool { return log.number > search.searchedLogNumber }); len(logs) > 0 {
		records, err := s.listRecords(logs[0])
		if err == nil {
			search.searchedLogNumber = logs[0].number
		}
		for _, found := range records {
			delete(search.fileNumbers, found.entry.fileNumber)
		}
		return false, err
	}
	var erased erasedData
	for fileNumber := range search.fileNumbers {
		// A label that Open could not read may be readable now.
		isKept, err := s.reindexFile(fileNumber, nil)
		if err != nil && !s.isDamage(err) {
			continue
		}
		if delete(search.fileNumbers, fileNumber); !isKept {
			erased.files = append(erased.files, fileKey{fileNumber: fileNumber})
		}
	}
	return true, s.eraseData(erased)
}
