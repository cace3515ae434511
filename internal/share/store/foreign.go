package store

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
)

// A search that took longer than slowSearchDuration and found nothing stands for searchPauseFactor times its duration.
// That bounds the work of repeated purges on a large store.
const (
	slowSearchDuration = time.Second
	searchPauseFactor  = 10
)

// checkNoForeignData fails if another program has added files of shares, or changed a log, since Open. No entry locates those shares.
func (s *Store) checkNoForeignData() error {
	s.restoreMutex.Lock()
	defer s.restoreMutex.Unlock()
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	startTime := time.Now()
	if startTime.Before(s.nextForeignSearchAt) {
		return nil
	}
	if err := errors.Join(s.checkNoAddedFiles(), s.markChangedLogs()); err != nil {
		return classifyDiskError(err)
	}
	if duration := time.Since(startTime); duration > slowSearchDuration {
		s.nextForeignSearchAt = time.Now().Add(searchPauseFactor * duration)
	}
	return nil
}

// checkNoAddedFiles leaves an added file to Open, because the store may have reused its number.
func (s *Store) checkNoAddedFiles() error {
	names, err := s.listUnknownFiles()
	for _, name := range names {
		// A staging may have removed its file since the listing.
		if _, err := s.fs.Stat(s.getPath("%s", name)); !errors.Is(err, fs.ErrNotExist) {
			return errcode.New(errcode.Unavailable, "the file %s was added to the share directory while the server ran; restart the server", name)
		}
	}
	return err
}

// listUnknownFiles returns the names of the files of shares that the store does not track. The caller holds maintenanceMutex.
func (s *Store) listUnknownFiles() (unknown []string, err error) {
	names, err := s.fs.List(s.options.Directory)
	if err != nil {
		return nil, err
	}
	isKnownLog := map[string]bool{}
	s.appendMutex.Lock() // A batch creates a log before it registers it.
	for _, log := range s.selectLogs(func(*logFile) bool { return true }) {
		isKnownLog[s.fs.PathBase(log.path)] = true
	}
	s.appendMutex.Unlock()
	shareFiles := map[uint64]string{}
	for _, name := range names {
		var number uint64
		isShareFile := scanName(name, shareNameFormat, &number)
		isIncomplete := !isShareFile && scanName(name, incompleteNameFormat, &number)
		switch _, isStaged := s.stagedFileNumbers.Load(number); {
		case isStaged:
		case isShareFile:
			shareFiles[number] = name
		case isIncomplete, !isKnownLog[name] && scanName(name, logNameFormat, &number, new(uint32)):
			unknown = append(unknown, name)
		default:
			if share, isQuarantined := parseQuarantineName(name); isQuarantined && !s.quarantine.hasShare(share.ID, share.fileNumber) {
				unknown = append(unknown, name)
			}
		}
	}
	// A file gets its entry before its staging ends, so the entries are read last.
	s.entryMutex.RLock()
	for _, entry := range s.entries {
		delete(shareFiles, entry.fileNumber)
	}
	s.entryMutex.RUnlock()
	if err := s.visitIndex(fileTable, nil, func(key, _ []byte) (bool, error) {
		delete(shareFiles, binary.BigEndian.Uint64(key))
		return len(shareFiles) > 0, nil
	}); err != nil {
		return nil, err
	}
	return slices.AppendSeq(unknown, maps.Values(shareFiles)), nil
}

// markChangedLogs has Compact index and rewrite each log that an older copy may have overwritten. The caller holds maintenanceMutex.
func (s *Store) markChangedLogs() error {
	for _, log := range s.selectLogs(func(log *logFile) bool { return !log.mayHoldUnlocatedBytes() }) {
		if !log.isSealed {
			s.files.evictFile(fileKey{log: log}) // The copy may have another inode.
		}
		if isChanged, err := s.isLogChanged(log); err != nil && !s.isDamage(err) {
			return err
		} else if isChanged {
			s.files.evictFile(fileKey{log: log})
			s.requestRewrite(log)
		}
	}
	return nil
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
