package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pebblerecord "github.com/cockroachdb/pebble/v2/record"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/share/store/disk"
)

// maxStaleRecordCount bounds the memory for the entries of stale logs. Beyond it the whole index is rebuilt.
const maxStaleRecordCount = 1 << 20

// loadIndex opens the index and takes from it the logs whose files it still describes. It returns the entries that it had
// for the other logs, which the caller must scan.
func (s *Store) loadIndex() (outdated []record, err error) {
	if err := s.checkManifest(); err != nil {
		return nil, err
	}
	index, err := s.openIndex()
	if disk.IsSpaceError(err) {
		s.indexOpenFailure, s.indexOpenTime = err, time.Now()
		if index, err = s.openDatabase(true); err == nil {
			index.fs.recordFailure(s.indexOpenFailure)
		}
	}
	if err != nil {
		return nil, err
	}
	if err := errors.Join(s.loadCommitNumber(index), s.loadSealedLogs()); err != nil {
		return nil, err
	}
	hasStamps := index.commitNumber > 0
	if !hasStamps {
		if err := s.checkEntryCounts(); err != nil {
			return nil, err
		}
	}
	stale, err := s.findStaleLogs(hasStamps)
	if err != nil || hasStamps && len(stale) == 0 {
		return nil, err
	}
	return s.unsealLogs(index, stale, hasStamps)
}

// checkManifest fails if the index has tables, and its MANIFEST lacks the second record, which holds the last sequence
// number. Pebble would use sequence numbers again, and later panic in a goroutine of its own.
func (s *Store) checkManifest() error {
	names, err := s.fs.List(s.getPath(indexName))
	if err != nil || !slices.ContainsFunc(names, isTableName) {
		return err
	}
	description, err := pebble.Peek(s.getPath(indexName), s.fs)
	if err != nil || !description.Exists {
		return cmp.Or(err, errors.New("the index has tables but no MANIFEST"))
	}
	file, err := s.fs.Open(description.ManifestFilename)
	if err != nil {
		return err
	}
	defer file.Close()
	records := pebblerecord.NewReader(file, 0)
	for range 2 {
		contents, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, contents)
		}
		if err != nil {
			return fmt.Errorf("read %s: %w", description.ManifestFilename, err)
		}
	}
	return nil
}

// loadCommitNumber fails if the index has lost commits other than its last ones. Pebble opens such a database without an
// error after damage to its MANIFEST.
func (s *Store) loadCommitNumber(index *diskIndex) error {
	var numbers []uint64
	if err := s.visitIndex(commitTable, nil, func(key, _ []byte) (bool, error) {
		numbers = append(numbers, binary.BigEndian.Uint64(key))
		return true, nil
	}); err != nil || len(numbers) == 0 {
		return err
	}
	if len(numbers) != 2 || numbers[0] != 0 {
		return fmt.Errorf("the commit numbers %d show a gap", numbers)
	}
	index.commitNumber = numbers[1]
	return nil
}

func (s *Store) loadSealedLogs() error {
	return s.visitIndex(logTable, nil, func(key, value []byte) (bool, error) {
		var stored sealedLog
		err := codec.Unmarshal(value, &stored)
		log := s.newLog(binary.BigEndian.Uint64(key), stored.Salt)
		log.isSealed, log.length, log.counts = true, stored.Length, stored.Counts
		s.logs[log.number], s.lastLogNumber = log, max(s.lastLogNumber, log.number)
		s.totals.add(log.counts)
		return true, err
	})
}

// checkEntryCounts takes the role of loadCommitNumber for an index without commit numbers. It reads every entry.
func (s *Store) checkEntryCounts() error {
	counts := map[*logFile]int64{}
	if err := s.visitIndex(shareTable, nil, func(_, value []byte) (bool, error) {
		decoded, err := s.decodeEntry(value)
		counts[decoded.log]++
		return true, err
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
	stamps, isBeingErased := map[uint64]int64{}, map[uint64]bool{}
	err := errors.Join(s.visitIndex(stampTable, nil, func(key, value []byte) (bool, error) {
		stamps[binary.BigEndian.Uint64(key)] = int64(binary.BigEndian.Uint64(value))
		return true, nil
	}), s.visitIndex(erasureTable, nil, func(key, _ []byte) (bool, error) {
		isBeingErased[binary.BigEndian.Uint64(key)] = true
		return true, nil
	}))
	var stale []*logFile
	for number, log := range s.logs {
		log.hasUncheckedEntries.Store(!hasStamps)
		info, err := s.fs.Stat(log.path)
		if err == nil {
			log.stamp, log.allocatedBytes = getStamp(info), getAllocatedSize(info)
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
func (s *Store) unsealLogs(index *diskIndex, stale []*logFile, hasStamps bool) ([]record, error) {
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
		if batch.deleteTable(erasureTable); !hasStamps {
			for _, log := range s.logs {
				batch.setStamp(log)
			}
		}
	}); err != nil {
		s.options.Logger.Warn("update the share index", "error", err)
	} else if !hasStamps {
		// The first commit number must not outlast the older tables in the write-ahead log.
		_, _ = index.database.AsyncFlush()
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
