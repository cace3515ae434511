package store

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/quarantine"
	"github.com/tinmoor/coset/internal/share/store/rowfile"
	"github.com/tinmoor/coset/internal/wait"
)

// maxLockedFileCount bounds the files that a search examines while it holds maintenanceMutex.
const maxLockedFileCount = 256

// ErrSearching is wrapped by the result of CheckErasedSince while another call searches the share directory.
var ErrSearching = errors.New("the server is still searching its share directory for added files")

// foreignSearch is the state of checkNoForeignData. Its mutex is held during a search, and guards addedNames.
type foreignSearch struct {
	mutex wait.Mutex
	// lastStartTime is the start of the last search that succeeded.
	lastStartTime atomic.Pointer[time.Time]
	// addedNames includes the added file that the last search found, if any.
	addedNames []string
}

// checkNoForeignData fails if another program has added files of shares between Open and since, and requests the rewrite of each log
// that it has changed. No entry locates those shares.
//
// On a large store a search outlasts the client's call, so the repeated calls get its result without another search.
func (s *Store) checkNoForeignData(since time.Time) error {
	search := &s.foreignSearch
	if startTime := search.lastStartTime.Load(); startTime != nil && startTime.After(since) {
		return nil
	}
	if !search.mutex.TryLock() {
		return errcode.New(errcode.Unavailable, "%w", ErrSearching)
	}
	defer search.mutex.Unlock()
	if err := s.checkNoAddedFiles(search.addedNames); err != nil {
		return err
	}
	startTime := time.Now()
	names, err := s.fs.List(s.options.Directory)
	if err != nil {
		return err
	}
	if names, err = s.selectUnknownFiles(names); err != nil {
		return err
	}
	_, tableErr := s.keyTable.RepairFile()
	if err := errors.Join(s.checkNoAddedFiles(names), s.markChangedLogs(), tableErr); err != nil {
		return err
	}
	search.addedNames = nil
	search.lastStartTime.Store(&startTime)
	return nil
}

// checkNoAddedFiles fails if one of candidates exists and is unknown. It leaves that file to Open, because the store may have reused
// its number. The caller holds the mutex of foreignSearch.
func (s *Store) checkNoAddedFiles(candidates []string) error {
	checkNames := func(names []string) error {
		s.restoreMutex.Lock()
		defer s.restoreMutex.Unlock()
		s.maintenanceMutex.Lock()
		defer s.maintenanceMutex.Unlock()
		unknown, err := s.selectUnknownFiles(names)
		for _, name := range unknown {
			// The store may have removed the file since the listing.
			if _, err := s.fs.Stat(s.getPath("%s", name)); !errors.Is(err, fs.ErrNotExist) {
				s.foreignSearch.addedNames = unknown
				return errcode.New(errcode.Unavailable, "the file %s was added to the share directory while the server ran; restart the server", name)
			}
		}
		return err
	}
	for names := range slices.Chunk(candidates, maxLockedFileCount) {
		if err := checkNames(names); err != nil {
			return err
		}
	}
	return nil
}

// selectUnknownFiles returns those of names that are files of shares and that the store does not track. Unless the caller holds
// maintenanceMutex, the result may include files that the store is moving.
func (s *Store) selectUnknownFiles(names []string) (unknown []string, err error) {
	s.appendMutex.Lock() // A batch creates a log before it registers it.
	logs := s.selectLogs(func(*logFile) bool { return true })
	s.appendMutex.Unlock()
	isKnownLog := map[string]bool{}
	for _, log := range logs {
		isKnownLog[s.fs.PathBase(log.path)] = true
	}
	shareFiles := make(map[uint64]string, len(names))
	var number uint64
	for _, name := range names {
		isShareFile := scanShareName(name, &number)
		isIncomplete := !isShareFile && scanName(name, incompleteNameFormat, &number)
		switch isStaged := s.stagings.HasFile(number); {
		case isStaged:
		case isShareFile:
			shareFiles[number] = name
		case isIncomplete, !isKnownLog[name] && scanName(name, logNameFormat, &number, new(uint32)):
			unknown = append(unknown, name)
		default:
			if share, isQuarantined := quarantine.ParseName(name); isQuarantined && !s.quarantined.HasShare(share.ID, share.FileNumber) {
				unknown = append(unknown, name)
			} else if file, isRowFile := rowfile.ParseName(name); isRowFile && !slices.Contains(s.rowFiles.ListFiles(file.ID), file) {
				unknown = append(unknown, name)
			}
		}
	}
	// A file gets its entry before its staging ends, so the entries are read last.
	if err := s.excludeIndexedFiles(shareFiles); err != nil {
		return nil, err
	}
	return slices.AppendSeq(unknown, maps.Values(shareFiles)), nil
}

// scanShareName is scanName for shareNameFormat, which is too slow for millions of names. It sets number to 0 for another name.
func scanShareName(name string, number *uint64) bool {
	prefix, _, _ := strings.Cut(shareNameFormat, "%")
	digits, hasPrefix := strings.CutPrefix(name, prefix)
	var err error
	if *number, err = strconv.ParseUint(digits, 16, 64); hasPrefix && err == nil {
		return true
	}
	*number = 0
	return scanName(name, shareNameFormat, number)
}

// excludeIndexedFiles deletes the file numbers that have an entry from shareFiles.
func (s *Store) excludeIndexedFiles(shareFiles map[uint64]string) error {
	s.entryMutex.RLock()
	cachedNumbers := make([]uint64, 0, len(s.entries))
	for _, entry := range s.entries {
		cachedNumbers = append(cachedNumbers, entry.fileNumber)
	}
	s.entryMutex.RUnlock()
	for _, number := range cachedNumbers {
		delete(shareFiles, number)
	}
	isFullScan := len(shareFiles) > maxLockedFileCount
	excludeFile := func(fileNumber uint64, _ segment.ID) bool {
		delete(shareFiles, fileNumber)
		return isFullScan
	}
	if isFullScan {
		return s.index.Load().VisitFiles(0, excludeFile)
	}
	for number := range shareFiles {
		if err := s.index.Load().VisitFiles(number, excludeFile); err != nil {
			return err
		}
	}
	return nil
}

// markChangedLogs has Compact index and rewrite each log that an older copy may have overwritten.
func (s *Store) markChangedLogs() error {
	stamps := map[*logFile]int64{}
	s.maintenanceMutex.Lock()
	logs := s.selectLogs(func(*logFile) bool { return true })
	for _, log := range logs {
		if log.isSealed {
			stamps[log] = log.stamp
		}
	}
	s.maintenanceMutex.Unlock()
	for _, log := range logs {
		if stamp, isSealed := stamps[log]; isSealed {
			if info, err := s.fs.Stat(log.path); err == nil && getStamp(info) == stamp {
				continue
			}
		}
		if err := s.markLogIfChanged(log); err != nil && !s.isDamage(err) {
			return err
		}
	}
	return nil
}

func (s *Store) markLogIfChanged(log *logFile) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.entryMutex.RLock()
	needsCheck := s.logs[log.number] == log && !log.mayHoldUnlocatedBytes()
	s.entryMutex.RUnlock()
	if !needsCheck {
		return nil
	}
	if !log.isSealed {
		s.files.evictFile(fileKey{log: log}) // The copy may have another inode.
	}
	isChanged, err := s.isLogChanged(log)
	if isChanged {
		s.files.evictFile(fileKey{log: log})
		s.requestRewrite(log)
	}
	return err
}

func (s *Store) isLogChanged(log *logFile) (bool, error) {
	if log.isSealed {
		info, err := s.statFile(fileKey{log: log})
		return err == nil && log.stamp != 0 && getStamp(info) != log.stamp, err
	}
	_, unlisted, err := s.scanIndexedLogs(log)
	if len(unlisted) == 0 {
		return false, err
	}
	s.appendMutex.Lock() // A batch is written before it gets its entries.
	defer s.appendMutex.Unlock()
	return slices.ContainsFunc(unlisted, func(scanned record) bool {
		current, isStored := s.findCachedEntry(scanned.id)
		return !isStored || current.getPosition() != scanned.entry.getPosition()
	}), nil
}
