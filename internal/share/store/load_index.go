package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/disk"
	"github.com/tinmoor/coset/internal/share/store/index"
)

// maxStaleRecordCount bounds the memory for the entries of stale logs. Beyond it the whole index is rebuilt.
const maxStaleRecordCount = 1 << 20

// loadIndex opens the index and takes from it the logs whose files it still describes. It returns the entries that it had
// for the other logs, which the caller must scan.
func (s *Store) loadIndex() (outdated []record, err error) {
	if err := index.CheckManifest(s.fs, s.getPath(indexName)); err != nil {
		return nil, err
	}
	database, err := s.openIndex()
	if disk.IsSpaceError(err) {
		s.indexOpenFailure, s.indexOpenTime = err, time.Now()
		if database, err = s.openDatabase(true); err == nil {
			database.RecordFailure(s.indexOpenFailure)
		}
	}
	if err != nil {
		return nil, err
	}
	if err := errors.Join(database.LoadCommitNumber(), s.loadSealedLogs()); err != nil {
		return nil, err
	}
	hasStamps := database.HasCommitNumbers()
	if !hasStamps {
		if err := s.checkEntryCounts(); err != nil {
			return nil, err
		}
	}
	stale, err := s.findStaleLogs(hasStamps)
	if err != nil || hasStamps && len(stale) == 0 {
		return nil, err
	}
	return s.unsealLogs(stale, hasStamps)
}

func (s *Store) loadSealedLogs() error {
	return s.index.Load().VisitLogs(func(number uint64, stored *index.Log) {
		log := s.newLog(number, stored.Salt)
		log.isSealed, log.length, log.counts = true, stored.Length, stored.Counts
		s.logs[log.number], s.lastLogNumber = log, max(s.lastLogNumber, log.number)
		s.totals.Add(log.counts)
	})
}

// checkEntryCounts takes the role of LoadCommitNumber for an index without commit numbers. It reads every entry.
func (s *Store) checkEntryCounts() error {
	counts := map[*logFile]int64{}
	if err := s.visitIndexedEntries(nil, func(_ segment.ID, decoded entry) bool {
		counts[decoded.log]++
		return true
	}); err != nil {
		return err
	}
	wrong := s.selectLogs(func(log *logFile) bool { return log.counts.ShareCount != counts[log] })
	if len(wrong) > 0 || counts[nil] > 0 {
		return fmt.Errorf("%d logs have a wrong number of entries, and %d entries have no log", len(wrong), counts[nil])
	}
	return nil
}

// findStaleLogs returns the sealed logs whose files have changed since the index described them.
func (s *Store) findStaleLogs(hasStamps bool) ([]*logFile, error) {
	stamps, isBeingErased, err := s.index.Load().ReadLogStates()
	var stale []*logFile
	for number, log := range s.logs {
		log.hasUncheckedEntries.Store(!hasStamps)
		info, err := s.fs.Stat(log.path)
		if err == nil {
			log.stamp, log.allocatedBytes = getStamp(info), disk.GetAllocatedSize(info)
		}
		if err != nil || info.Size() < log.length || hasStamps && stamps[number] != log.stamp || isBeingErased[number] {
			stale = append(stale, log)
		} else {
			log.length, log.allocatedBytes = info.Size(), min(info.Size(), log.allocatedBytes)
		}
	}
	if !hasStamps {
		// The commits that an index may have lost unnoticed are its last ones, which concern the logs that changed last.
		logs := s.selectLogs(func(log *logFile) bool { return !slices.Contains(stale, log) })
		slices.SortFunc(logs, func(a, b *logFile) int { return cmp.Compare(b.stamp, a.stamp) })
		stale = append(stale, s.takeLogGroup(logs)...)
	}
	return stale, err
}

// unsealLogs removes stale logs from the index and returns their entries. It changes no log and no share file.
func (s *Store) unsealLogs(stale []*logFile, hasStamps bool) ([]record, error) {
	var recordCount int64
	for _, log := range stale {
		recordCount += log.counts.ShareCount
	}
	if recordCount > maxStaleRecordCount {
		return nil, fmt.Errorf("%d logs with %d entries have changed", len(stale), recordCount)
	}
	outdated, _, err := s.scanIndexedLogs(stale...)
	if err != nil {
		return nil, err
	}
	for _, log := range stale {
		s.forgetLog(log)
	}
	clear(s.entries)
	// If this fails, the entries stay in the index, and lookups ignore them because their logs are not sealed.
	if err := s.updateIndex(pebble.Sync, func(batch indexBatch) {
		for position := range outdated {
			batch.deleteRecord(&outdated[position])
		}
		for _, log := range stale {
			batch.deleteLog(log)
		}
		if batch.DeleteErasures(); !hasStamps {
			for _, log := range s.logs {
				batch.setStamp(log)
			}
		}
	}); err != nil {
		s.options.Logger.Warn("update the share index", "error", err)
	} else if !hasStamps {
		// The first commit number must not outlast the older tables in the write-ahead log.
		s.index.Load().StartFlush()
	}
	return outdated, nil
}

// discardIndex keeps the marker of an invalid index until all of that is gone.
func (s *Store) discardIndex() error {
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
