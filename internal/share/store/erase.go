package store

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/byterange"
	"github.com/tinmoor/coset/internal/share/store/disk"
	"github.com/tinmoor/coset/internal/share/store/quarantine"
)

// minHoleLength is the length from which an erased range's blocks are freed, not overwritten.
const minHoleLength = 32 << 10

// The logs of one group are zeroed at once, and Open scans them after a crash. These limits bound that scan.
const (
	maxGroupLogCount    = 16
	maxGroupRecordCount = maxLogRecordCount
)

// Erasure is the argument of Erase. An absent share is no error.
type Erasure struct {
	// Dead segments lose their stored, incomplete and quarantined shares. A tombstone then refuses their writes with ErrDead.
	Dead []segment.ID
	// Moved segments lose the same, but can be written again.
	Moved []segment.ID
	// Released holds results of ListQuarantined. Other copies of their segments stay.
	Released []quarantine.Share
}

// Erase durably erases shares. It is the only function that destroys the last copy of an intact share.
// After an error, CheckErased fails until Compact has finished the work.
func (s *Store) Erase(erasure Erasure) error {
	s.tombstones.AddIDs(erasure.Dead)
	isTombstoneSaved := s.tombstones.SaveIDs() == nil
	ids := slices.Concat(erasure.Dead, erasure.Moved)
	for _, id := range ids {
		s.lockCommit(id)() // This waits for a commit that began before the tombstone.
		for origin := range originCount {
			s.Abort(id, origin)
		}
	}
	s.DiscardPartialRows(0, func(key PartialKey) bool { return slices.Contains(ids, key.ID) })
	keyErr := s.eraseKeyStates(ids)
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	records, err := s.findRecords(ids)
	if err != nil {
		return err
	}
	erased := listShareData(records)
	for _, id := range ids {
		erased = s.unlistRowFiles(erased, s.rowFiles.ListFiles(id))
	}
	for _, share := range s.quarantined.RemoveShares(ids, erasure.Released) {
		erased.files = append(erased.files, fileKey{name: share.GetFileName()})
	}
	if err := errors.Join(keyErr, s.repeatFailedZeroing(), s.eraseData(erased)); err != nil || isTombstoneSaved {
		return err
	}
	// The erasure may have made room. On a disk that is still full, the tombstones stay in memory until Checkpoint saves them.
	if err := s.tombstones.SaveIDs(); !disk.IsSpaceError(err) {
		return err
	}
	return nil
}

// repeatFailedZeroing keeps a repeated Erase, which finds no entry, from succeeding while a restart would index the share again.
// A lack of space is no error, because only later erasures end it. The caller holds maintenanceMutex.
func (s *Store) repeatFailedZeroing() error {
	ranges := map[*logFile][]byterange.Range{}
	s.entryMutex.RLock()
	for _, log := range s.logs {
		if len(log.unerased) > 0 {
			ranges[log] = slices.Clone(log.unerased)
		}
	}
	s.entryMutex.RUnlock()
	if err := s.eraseData(erasedData{ranges: ranges}); !disk.IsSpaceError(err) {
		return err
	}
	return nil
}

// Delete is Erase for Erasure.Moved. Tests simulate the loss of shares with it.
func (s *Store) Delete(ids ...segment.ID) error { return s.Erase(Erasure{Moved: ids}) }

// CheckErased is CheckErasedSince for the current time.
func (s *Store) CheckErased(ids []segment.ID) error { return s.CheckErasedSince(ids, time.Now()) }

// CheckErasedSince returns nil only if the store has no stored, incomplete or quarantined share of ids, no erasure is unfinished,
// and a search of the directory that began after since has found no data of another program.
func (s *Store) CheckErasedSince(ids []segment.ID, since time.Time) error {
	if err := s.CheckHealth(); err != nil {
		return err
	}
	if err := s.checkKnownSharesErased(ids); err != nil {
		return err
	}
	if err := s.checkNoForeignData(since); err != nil {
		return classifyDiskError(err)
	}
	// The search may have found a changed log, which Compact may already have indexed.
	return s.checkKnownSharesErased(ids)
}

func (s *Store) checkKnownSharesErased(ids []segment.ID) error {
	if err := s.keyTable.Flush(); err != nil {
		return classifyDiskError(err)
	}
	returnedCount := len(s.listReturnedFiles())
	// An entry is removed before its bytes, and the mutex is held until those are erased.
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	storedCount := 0
	for _, id := range ids {
		isIncomplete := false
		for origin := range originCount {
			isIncomplete = isIncomplete || s.stagings.FindShare(makeStagingKey(id, origin)) != nil
		}
		_, isComplete, err := s.findEntry(id)
		if err != nil {
			return err
		}
		if isIncomplete || isComplete || s.IsQuarantined(id) || s.HasRenewedData(id) {
			storedCount++
		}
	}
	if storedCount > 0 {
		return errcode.New(errcode.Unavailable, "the server still stores %d of the shares", storedCount)
	}
	fileCount := len(s.selectLogs(func(log *logFile) bool { return log.mayHoldUnlocatedBytes() })) + len(s.listUnremovedFiles()) + len(s.unidentified.fileNumbers)
	if fileCount += returnedCount; fileCount > 0 {
		return errcode.New(errcode.Unavailable, "the server has yet to rewrite or remove %d files after damage or a failed write", fileCount)
	}
	return s.CheckHealth()
}

// erasedData is the argument of eraseData.
type erasedData struct {
	// records are live, and lie within ranges.
	records []record
	// ranges holds sorted, disjoint ranges by log.
	ranges map[*logFile][]byterange.Range
	files  []fileKey
}

// listRecordData returns records and their ranges, without their files.
func listRecordData(records []record) erasedData {
	erased := erasedData{records: records, ranges: map[*logFile][]byterange.Range{}}
	for _, record := range records {
		if record.entry.hasRecord() {
			erased.ranges[record.entry.log] = byterange.Add(erased.ranges[record.entry.log], record.entry.getRecordRange())
		}
	}
	return erased
}

func listShareData(records []record) erasedData {
	erased := listRecordData(records)
	for _, record := range records {
		if record.entry.fileNumber != 0 {
			erased.files = append(erased.files, record.entry.getFileKey())
		}
	}
	return erased
}

// eraseData unindexes records, and durably removes files and zeroes ranges. All removal of complete shares, of their
// redundant copies and of their damaged remains ends here. The caller holds maintenanceMutex.
//
// The files go first, because Open indexes a file without a record again.
func (s *Store) eraseData(erased erasedData) error {
	sealed := s.removeEntries(erased.records)
	var errs []error
	for _, key := range erased.files {
		_, _ = s.statFile(key) // If the file is absent, this has it erased on its return.
		errs = append(errs, s.removeFile(key))
	}
	if len(erased.files) > 0 {
		if err := s.directory.Sync(); err != nil {
			errs = append(errs, err)
			s.setRemovalResult(err, erased.files...)
		}
	}
	for remaining := slices.Collect(maps.Keys(erased.ranges)); len(remaining) > 0; {
		logs := s.takeLogGroup(remaining)
		remaining = remaining[len(logs):]
		// A crash from here to the second update leaves the logs without a stamp, so that Open scans them.
		errs = append(errs, s.updateSealedLogs(pebble.Sync, logs, func(batch indexBatch, log *logFile) {
			for _, deleted := range sealed[log] {
				batch.deleteRecord(&deleted)
			}
			batch.setLog(log)
			batch.DeleteStamp(log.number)
		}))
		// The bytes go even if the index has failed: erasure is what frees a full disk.
		var zeroings errgroup.Group
		for _, log := range logs {
			zeroings.Go(func() error { return s.zeroRanges(log, erased.ranges[log]) })
		}
		errs = append(errs, zeroings.Wait(), s.updateSealedLogs(&pebble.WriteOptions{Sync: len(remaining) == 0}, logs, indexBatch.setStamp))
	}
	if len(sealed) > 0 && s.getIndexFailure() == nil {
		s.entryMutex.Lock()
		clear(s.retired)
		s.indexVersion++
		s.entryMutex.Unlock()
	}
	return errors.Join(errs...)
}

// takeLogGroup returns the longest prefix of logs within the limits of a group, and at least one log if there is any.
func (s *Store) takeLogGroup(logs []*logFile) []*logFile {
	s.entryMutex.RLock()
	defer s.entryMutex.RUnlock()
	var recordCount int64
	for count, log := range logs {
		if recordCount += log.counts.ShareCount; count == maxGroupLogCount || count > 0 && recordCount > maxGroupRecordCount {
			return logs[:count]
		}
	}
	return logs
}

// removeFile removes and closes a file, which frees its space. An absent file is no error. Compact repeats a failed removal.
func (s *Store) removeFile(key fileKey) error {
	var err error
	if !s.absent.hasFile(key) {
		err = s.fs.Remove(s.getFilePath(key))
	}
	s.files.evictFile(key)
	s.keyBlocks.Evict(key.fileNumber)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	s.setRemovalResult(err, key)
	return err
}

func (s *Store) setRemovalResult(err error, keys ...fileKey) {
	s.entryMutex.Lock()
	defer s.entryMutex.Unlock()
	for _, key := range keys {
		if delete(s.unremovedFiles, key); err != nil {
			s.unremovedFiles[key] = struct{}{}
		}
	}
}

func (s *Store) listUnremovedFiles() []fileKey {
	s.entryMutex.RLock()
	defer s.entryMutex.RUnlock()
	return slices.Collect(maps.Keys(s.unremovedFiles))
}

// zeroRanges durably makes ranges of log read as zeros. What it cannot zero, it leaves to a rewrite of the log.
func (s *Store) zeroRanges(log *logFile, ranges []byterange.Range) error {
	var freedBytes int64
	isFull := s.monitor.GetSpace().IsFull
	err := s.modifyLog(log, func(file vfs.File, fileLength int64) error {
		for _, requested := range ranges {
			requested.End = min(requested.End, fileLength)
			erased := s.excludeUnreadableEdges(file, requested, fileLength)
			if erased != requested {
				s.requestRewrite(log, requested)
			}
			// A disk without a free block cannot compact, so there every block counts.
			if (erased.End-erased.Start >= minHoleLength || isFull && erased.GetWholeBlockBytes() > 0) && log.punchHole(file, erased) {
				freedBytes += erased.GetWholeBlockBytes()
			} else if err := writeZeros(file, erased); err != nil {
				return err
			}
		}
		if log.isSealed {
			return file.Sync() // SyncData omits the modification time.
		}
		return file.SyncData()
	})
	if err != nil {
		s.requestRewrite(log, ranges...)
	}
	s.entryMutex.Lock()
	log.allocatedBytes -= freedBytes
	s.entryMutex.Unlock()
	return err
}

// excludeUnreadableEdges shortens a range by its partial blocks that cannot be read. The kernel reads a block to change a
// part of it, and the resulting write error would count as a failure of the whole disk.
func (s *Store) excludeUnreadableEdges(file vfs.File, erased byterange.Range, fileLength int64) byterange.Range {
	isUnreadable := func(offset int64) bool {
		err := readFull(file, make([]byte, 1), min(offset, fileLength-1))
		return err != nil && s.isDamage(err)
	}
	if erased.Start < erased.End && erased.Start%byterange.BlockSize != 0 && isUnreadable(erased.Start) {
		erased.Start = byterange.AlignToBlock(erased.Start) + byterange.BlockSize
	}
	if erased.Start < erased.End && erased.End%byterange.BlockSize != 0 && isUnreadable(erased.End) {
		erased.End = byterange.AlignToBlock(erased.End)
	}
	return erased
}

// ErrDead is the cause of the errcode.ErrStale that refuses a write of a segment with a tombstone.
var ErrDead = errors.New("the segment is deleted")

// IsDead reports whether id has a tombstone. The store keeps the newest 262,144.
func (s *Store) IsDead(id segment.ID) bool { return s.tombstones.HasID(id) }

// ClearTombstones durably removes all tombstones. A restored or recovered catalog may list a dead segment as live again.
func (s *Store) ClearTombstones() error { return s.tombstones.ClearIDs() }

func (s *Store) checkNotDead(id segment.ID) error {
	if s.IsDead(id) {
		return errcode.New(errcode.Stale, "write a share of segment %s: %w", id, ErrDead)
	}
	return nil
}
