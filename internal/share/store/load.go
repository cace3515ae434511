package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// backlogPollInterval is the time between two checks of an index that is being rebuilt faster than it compacts.
const backlogPollInterval = 50 * time.Millisecond

// loadShares builds the store's state from the index and the unsealed logs. If the index is damaged, it rebuilds it.
func (s *Store) loadShares(listing *directoryListing) error {
	if listing.hasIndex && !listing.isIndexInvalid {
		err := s.loadIndex()
		if _, markerErr := s.fs.Stat(s.getPath(invalidIndexName)); err == nil && markerErr != nil {
			return s.loadLogs(listing)
		}
		if err != nil && !s.isIndexAtFault(err) {
			return fmt.Errorf("open the share index: %w", err)
		}
		s.options.Logger.Warn("the share index is damaged; rebuilding it from the logs", "error", err)
	}
	if listing.hasIndex || listing.isIndexInvalid {
		if err := s.discardIndex(); err != nil {
			return err
		}
	}
	return s.loadLogs(listing)
}

// isIndexAtFault reports whether err, from loading the index, is no failure of the disk and no lack of space.
func (s *Store) isIndexAtFault(err error) bool {
	return !errors.Is(err, errIndexWrite) && s.monitor.Probe() == nil
}

// discardIndex keeps the marker of an invalid index until all of that is gone.
func (s *Store) discardIndex() error {
	_ = s.closeIndex() // Its errors are those of the damage.
	s.logs, s.totals = map[uint64]*logFile{}, recordCounts{}
	marker := s.getPath(invalidIndexName)
	for _, step := range []func() error{
		func() error { return s.createMarker(marker) }, s.directory.Sync,
		func() error { return s.fs.RemoveAll(s.getPath(indexName)) }, s.directory.Sync,
		func() error { return s.fs.Remove(marker) }, s.directory.Sync,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) loadIndex() error {
	if _, err := s.openIndex(); err != nil {
		return err
	}
	return s.visitIndex(logTable, nil, func(key, value []byte) (bool, error) {
		var stored sealedLog
		err := codec.Unmarshal(value, &stored)
		log := s.newLog(binary.BigEndian.Uint64(key), stored.Salt)
		log.isSealed, log.length, log.counts = true, stored.Length, stored.Counts
		s.logs[log.number] = log
		s.totals.add(log.counts)
		return true, err
	})
}

func (s *Store) loadLogs(listing *directoryListing) error {
	for _, log := range s.selectLogs(func(*logFile) bool { return true }) {
		s.lastLogNumber = max(s.lastLogNumber, log.number)
		if info, err := s.fs.Stat(log.path); err == nil && info.Size() >= log.length {
			log.allocatedBytes = min(log.length, getAllocatedSize(info))
		} else if err := s.checkLogLength(log); err != nil {
			return err
		}
	}
	if err := s.repeatErasures(); err != nil {
		return err
	}
	for position, log := range listing.logs {
		if s.lastLogNumber = max(s.lastLogNumber, log.number); s.logs[log.number] != nil {
			continue
		}
		if err := s.loadLog(log, position == len(listing.logs)-1, listing); err != nil {
			return fmt.Errorf("load %s: %w", log.path, err)
		}
		if len(s.entries) > maxCachedEntryCount || s.index.Load() != nil && len(listing.logs)-position > maxUnsealedLogCount {
			s.sealLoadedLogs()
		}
	}
	for _, path := range listing.summaryPaths {
		_ = s.fs.Remove(path) // Only a summary without a log is left.
	}
	return s.reconcileShareFiles(listing.fileNumbers)
}

// sealLoadedLogs bounds the memory of an upgrade or a rebuild. If it fails, the entries stay in memory.
func (s *Store) sealLoadedLogs() {
	const maxPollCount = 1200
	closed, _ := s.listUnsealedLogs()
	for _, log := range closed {
		for count := 0; count < maxPollCount && s.index.Load() != nil && s.index.Load().isBacklogged(); count++ {
			time.Sleep(backlogPollInterval)
		}
		if err := s.sealLog(log); err != nil {
			s.options.Logger.Warn("seal a log", "path", log.path, "error", err)
			return
		}
	}
}

// repeatErasures finishes the erasures that a crash or a failure interrupted.
func (s *Store) repeatErasures() error {
	pending := erasures{}
	var obsoleteKeys [][]byte
	err := s.visitIndex(erasureTable, nil, func(key, _ []byte) (bool, error) {
		if log := s.logs[binary.BigEndian.Uint64(key)]; log != nil {
			pending[log] = append(pending[log], extent{int64(binary.BigEndian.Uint64(key[8:])), int64(binary.BigEndian.Uint64(key[16:]))})
		} else {
			obsoleteKeys = append(obsoleteKeys, append([]byte{erasureTable}, key...))
		}
		return true, nil
	})
	for log, extents := range pending {
		_ = s.eraseExtents(log, extents) // After a failure, Compact rewrites the log.
	}
	if err != nil || len(obsoleteKeys) == 0 {
		return err
	}
	return s.updateIndex(pebble.NoSync, func(batch indexBatch) {
		for _, key := range obsoleteKeys {
			batch.deleteKey(key)
		}
	})
}

// logLoader collects the records of an unsealed log that must be erased.
type logLoader struct {
	*Store
	listing *directoryListing
	// isNewest is set for the only log that can end in a torn batch. Scrubbing verifies the shares of the others.
	isNewest   bool
	rejected   []extent
	superseded []record
	share      []byte
}

// loadLog indexes the records of log and erases everything else in it. Of a damaged log it keeps what is readable.
func (s *Store) loadLog(log *logFile, isNewest bool, listing *directoryListing) error {
	s.logs[log.number] = log
	loader := logLoader{Store: s, listing: listing, isNewest: isNewest}
	var garbage []extent
	info, err := s.fs.Stat(log.path)
	if err == nil {
		log.length, log.allocatedBytes = info.Size(), min(info.Size(), getAllocatedSize(info))
		garbage, err = s.visitRecords(log, listing.summaryPaths[log.number] != "", loader.loadRecord)
	}
	if err != nil && !s.isDamage(err) {
		return err
	}
	if err != nil {
		s.options.Logger.Warn("a log is damaged; repair rebuilds its unreadable shares", "path", log.path, "error", err)
		s.damageCount.Add(1)
		log.needsRewrite = true
	}
	// The sync also covers the last writes of a process that was killed.
	err = s.eraseExtents(log, append(garbage, loader.rejected...))
	if err != nil && log.counts.ShareCount > 0 && !s.isDamage(err) {
		return err
	}
	return s.retireRecords(loader.superseded, listErasures(loader.superseded))
}

// loadRecord keeps the later of two intact records of a share: a compaction's copy, or a replacement.
func (l *logLoader) loadRecord(loaded record) error {
	entry := &loaded.entry
	previous, isRepeated, err := l.findEntry(loaded.id)
	if err != nil {
		return err
	}
	isValid := !isRepeated || previous.getPosition() < entry.getPosition()
	if entry.fileNumber != 0 {
		_, hasFile := slices.BinarySearch(l.listing.fileNumbers, entry.fileNumber)
		isValid = isValid && hasFile
	} else if isValid && (l.isNewest || isRepeated) {
		l.share = slices.Grow(l.share, entry.getInlineLength())
		err := l.readEntry(loaded.id, entry, l.share[:entry.shareLength], 0)
		if isValid = err == nil; !isValid && !l.isDamage(err) {
			return err
		}
	}
	if !isValid {
		l.rejected = append(l.rejected, extent{int64(entry.recordOffset), entry.getRecordEnd()})
		return nil
	}
	if isRepeated {
		l.superseded = append(l.superseded, record{loaded.id, previous})
	}
	l.addRecord(&loaded)
	return nil
}

// reconcileShareFiles removes the files without a record, and drops the records without a file. fileNumbers is sorted.
func (s *Store) reconcileShareFiles(fileNumbers []uint64) error {
	isReferenced := make([]bool, len(fileNumbers))
	markReferenced := func(fileNumber uint64) bool {
		position, exists := slices.BinarySearch(fileNumbers, fileNumber)
		if exists {
			isReferenced[position] = true
		}
		return exists
	}
	for _, entry := range s.entries {
		markReferenced(entry.fileNumber)
	}
	var lost []segment.ID
	if err := s.visitIndex(fileTable, nil, func(key, value []byte) (bool, error) {
		if !markReferenced(binary.BigEndian.Uint64(key)) {
			lost = append(lost, segment.ID(value))
		}
		return true, nil
	}); err != nil {
		return err
	}
	for _, id := range lost {
		s.DropCorrupt(id, fs.ErrNotExist)
	}
	for position, fileNumber := range fileNumbers {
		if isReferenced[position] {
			continue
		}
		if err := s.removeFile(fileKey{fileNumber: fileNumber}); err != nil {
			s.options.Logger.Warn("remove a share file without a record", "error", err)
		}
	}
	return s.directory.Sync()
}
