package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/byterange"
	"github.com/tinmoor/coset/internal/share/store/disk"
	"github.com/tinmoor/coset/internal/share/store/index"
)

// backlogPollInterval is the time between two checks of an index that is being rebuilt faster than it compacts.
const backlogPollInterval = 50 * time.Millisecond

// loadShares builds the store's state from the index and the logs that it does not describe. If the index is damaged, it
// scans all logs. If the index cannot be written, their entries stay in memory.
func (s *Store) loadShares(listing *directoryListing) error {
	if listing.hasIndex && !listing.isIndexInvalid {
		outdated, err := s.loadIndex()
		if err == nil && !s.index.Load().IsInvalid() {
			if err = s.loadLogs(listing, outdated); !s.index.Load().IsInvalid() {
				return err
			}
		}
		if probeErr := s.monitor.Probe(); probeErr != nil || disk.IsAccessError(err) {
			return fmt.Errorf("open the share index: %w", errors.Join(err, probeErr))
		}
		s.options.Logger.Warn("the share index is unusable; scanning all logs", "error", err)
		_ = s.closeIndex() // Its errors are those of the damage.
		s.resetEntries()
		if listing, err = s.listDirectory(); err != nil {
			return err
		}
	}
	if (listing.hasIndex || listing.isIndexInvalid) && s.indexOpenFailure == nil {
		s.indexOpenFailure, s.indexOpenTime = s.discardIndex(), time.Now()
	}
	return s.loadLogs(listing, nil)
}

func (s *Store) resetEntries() {
	s.entries, s.retired, s.logs, s.totals = map[segment.ID]entry{}, map[segment.ID]struct{}{}, map[uint64]*logFile{}, index.Counts{}
	s.unidentified = unidentifiedFiles{fileNumbers: map[uint64]struct{}{}}
}

// loadLogs loads the logs that are not sealed, and then the share files. outdated is the result of loadIndex.
func (s *Store) loadLogs(listing *directoryListing, outdated []record) error {
	isStale, wasListed := map[uint64]bool{}, map[segment.ID]bool{}
	for _, listed := range outdated {
		isStale[listed.entry.log.number], wasListed[listed.id] = true, true
	}
	for position, log := range listing.logs {
		if s.lastLogNumber = max(s.lastLogNumber, log.number); s.logs[log.number] != nil {
			continue
		}
		isRecent := len(listing.logs)-position <= maxUnsealedLogCount
		loader := logLoader{Store: s, log: log, fileNumbers: listing.fileNumbers, verifiesShares: isStale[log.number] || isRecent}
		if err := loader.loadLog(); err != nil {
			return fmt.Errorf("load %s: %w", log.path, err)
		}
		for _, id := range log.ids {
			if isStale[log.number] && !wasListed[id] {
				s.addNewID(id)
			}
		}
		if len(s.entries) > maxCachedEntryCount || s.index.Load() != nil && !isRecent {
			s.sealLoadedLogs()
		}
	}
	if err := s.loadShareFiles(listing, outdated); err != nil {
		return err
	}
	s.countLostShares(listing, outdated)
	return nil
}

// countLostShares counts as damage the shares that the index listed, and that are neither stored, quarantined nor dead.
func (s *Store) countLostShares(listing *directoryListing, outdated []record) {
	isLost := map[segment.ID]bool{}
	for _, listed := range outdated {
		if _, isStored := s.Stat(listed.id); !isStored && !s.IsDead(listed.id) {
			isLost[listed.id] = true
		}
	}
	for _, share := range listing.quarantined {
		delete(isLost, share.ID)
	}
	if len(isLost) > 0 {
		s.damageCount.Add(uint64(len(isLost)))
		s.options.Logger.Warn("the logs lack shares that the index listed", "count", len(isLost))
	}
}

// sealLoadedLogs bounds the memory of an upgrade or a rebuild. If it fails, the entries stay in memory.
func (s *Store) sealLoadedLogs() {
	const maxPollCount = 1200
	closed, _ := s.listUnsealedLogs()
	for _, log := range closed {
		for count := 0; count < maxPollCount && s.index.Load() != nil && s.index.Load().IsBacklogged(); count++ {
			time.Sleep(backlogPollInterval)
		}
		if err := s.sealLog(log); err != nil {
			s.options.Logger.Warn("seal a log", "path", log.path, "error", err)
			return
		}
	}
}

// logLoader loads one log.
type logLoader struct {
	*Store
	log *logFile
	// fileNumbers holds the existing share files, in ascending order.
	fileNumbers []uint64
	// verifiesShares is set for a log that may hold a torn write or a torn erasure. Scrubbing verifies the shares of the others.
	verifiesShares bool

	rejected      []byterange.Range
	rejectedFiles []fileKey
	superseded    []record
	share         []byte
}

// loadLog indexes the records of the log, and erases everything else in it. If a part is unreadable, it leaves that to Compact.
func (l *logLoader) loadLog() error {
	log := l.log
	l.logs[log.number] = log
	if info, err := l.fs.Stat(log.path); err == nil {
		log.length, log.allocatedBytes = info.Size(), min(info.Size(), disk.GetAllocatedSize(info))
	}
	result, err := l.scanLog(log, l.loadRecord)
	if err != nil {
		return err
	}
	erased := listRecordData(l.superseded)
	erased.files = l.rejectedFiles
	if result.damage != nil {
		l.options.Logger.Warn("a log is damaged; repair rebuilds its unreadable shares", "path", log.path, "error", result.damage)
		l.damageCount.Add(uint64(max(1, len(l.rejected))))
		log.needsRewrite, l.rejected, result.garbage = true, nil, nil
	}
	// Even without a range, this syncs the log, which covers the last writes of a process that was killed.
	ranges := erased.ranges[log]
	for _, unused := range append(result.garbage, l.rejected...) {
		ranges = byterange.Add(ranges, unused)
	}
	erased.ranges[log] = ranges
	if err := l.eraseData(erased); err != nil {
		l.options.Logger.Warn("erase the unused ranges of a log", "path", log.path, "error", err)
	}
	return nil
}

// loadRecord keeps the later of two intact records of a share: a compaction's copy, or a replacement. A replaced share was
// quarantined before the later record was written.
func (l *logLoader) loadRecord(loaded record) error {
	previous, isRepeated, err := l.findEntry(loaded.id)
	if err != nil {
		return err
	}
	isKept := !l.IsDead(loaded.id)
	if isKept {
		if isKept, err = l.isIntact(&loaded, l.verifiesShares || isRepeated); err != nil {
			return err
		}
	}
	if !isKept && loaded.entry.fileNumber != 0 && loaded.entry.fileNumber != previous.fileNumber {
		l.rejectedFiles = append(l.rejectedFiles, loaded.entry.getFileKey())
	}
	if isKept && isRepeated && previous.getPosition() > loaded.entry.getPosition() {
		isLaterIntact, err := l.isIntact(&record{loaded.id, previous}, true)
		if isKept = !isLaterIntact; err != nil {
			return err
		}
	}
	if !isKept {
		l.rejected = append(l.rejected, loaded.entry.getRecordRange())
		return nil
	}
	if isRepeated {
		l.superseded = append(l.superseded, record{loaded.id, previous})
	}
	l.addRecord(&loaded)
	return nil
}

func (l *logLoader) isIntact(loaded *record, verifiesShare bool) (bool, error) {
	if fileNumber := loaded.entry.fileNumber; fileNumber != 0 {
		if _, hasFile := slices.BinarySearch(l.fileNumbers, fileNumber); !hasFile {
			l.absent.addFile(loaded.entry.getFileKey())
			return false, nil
		}
	}
	if !verifiesShare {
		return true, nil
	}
	l.share = slices.Grow(l.share, loaded.entry.getInlineLength())
	return l.readIfIntact(loaded, l.share[:loaded.entry.getInlineLength()])
}
