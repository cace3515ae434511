package store

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// indexRetryDelay is the least time between two restarts for an index that Open cannot write.
const indexRetryDelay = 10 * time.Minute

// CheckDirectory returns an error if the store must be opened again. That is so if the directory was emptied, replaced or
// unmounted, because no restart would find further appends. It is also so for a failed index once its disk works and has room.
func (s *Store) CheckDirectory() error {
	if err := s.checkNotReplaced(); err != nil {
		return err
	}
	failure, space := s.getIndexFailure(), s.monitor.GetSpace()
	if failure == nil || s.indexOpenFailure != nil && time.Since(s.indexOpenTime) < indexRetryDelay ||
		space.TotalBytes > 0 && space.FreeBytes < reservedFileSize || s.monitor.Probe() != nil || s.CheckHealth() != nil {
		return nil
	}
	return fmt.Errorf("the share index has failed, and a restart recovers it: %w", failure)
}

// DropMissing drops each share of ids whose file has been removed, truncated or damaged since Open, so that it is repaired.
// It reads no share: a wrong byte is left to ReadAt and Verify. It fails as CheckHealth does.
func (s *Store) DropMissing(ids []segment.ID) error {
	if err := s.CheckHealth(); err != nil {
		return err
	}
	isChecked, reader := map[*logFile]bool{}, s.NewBatchReader()
	defer reader.DropDamaged()
	for _, id := range ids {
		entry, found, err := s.findEntry(id)
		if found && !isChecked[entry.log] {
			isChecked[entry.log], err = true, s.checkLogLength(entry.log)
		}
		if found && err == nil && entry.fileNumber != 0 {
			if err = s.checkShareFile(&entry); err != nil && s.isDamage(err) {
				reader.addDamage(id, entry, err)
				continue
			}
		}
		if err != nil {
			return classifyDiskError(err)
		}
	}
	return nil
}

// checkShareFile returns io.ErrUnexpectedEOF if the file of a large share is shorter than the share.
func (s *Store) checkShareFile(share *entry) error {
	info, err := s.statFile(share.getFileKey())
	if err == nil && info.Size() < share.getShareOffset()+share.shareLength {
		return io.ErrUnexpectedEOF
	}
	return err
}

// getFileLength returns 0 for a file that does not exist or whose inode is damaged.
func (s *Store) getFileLength(key fileKey) (int64, error) {
	info, err := s.statFile(key)
	switch {
	case err == nil:
		return info.Size(), nil
	case s.isDamage(err):
		return 0, nil
	default:
		return 0, err
	}
}

// checkLogLength drops every small share that ends past the end of the log's file. Compact writes the other records again.
func (s *Store) checkLogLength(log *logFile) error {
	if log == s.unrecordedLog {
		return nil
	}
	s.entryMutex.RLock()
	expectedLength := log.length
	s.entryMutex.RUnlock()
	length, err := s.getFileLength(fileKey{log: log})
	if err != nil {
		return err
	} else if length >= expectedLength {
		return s.checkEntries(log)
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	// The log may have returned, and been adopted, since.
	if length, err = s.getFileLength(fileKey{log: log}); err != nil || length >= expectedLength {
		return err
	}
	// A removed log is still open, and must not receive the rebuilt shares.
	s.closeLog(log)
	records, err := s.listRecords(log)
	if err != nil {
		return err
	}
	s.entryMutex.Lock()
	log.length, log.needsRewrite, log.areGapsZeroed = length, true, false
	s.entryMutex.Unlock()
	s.dropRecords(slices.DeleteFunc(records, func(record record) bool {
		return record.entry.fileNumber != 0 || record.entry.getRecordEnd() <= length
	}), fmt.Errorf("%s has %d of %d bytes", log.path, length, expectedLength))
	return nil
}

// checkEntries drops the small shares that the index lists in log, if their records are gone and their bytes are not intact.
func (s *Store) checkEntries(log *logFile) error {
	if !log.hasUncheckedEntries.Load() {
		return nil
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if !log.hasUncheckedEntries.Load() || s.findLog(log.number) != log {
		return nil
	}
	hasRecord := map[uint32]bool{}
	_, scanErr := s.scanLog(log, func(scanned record) error {
		hasRecord[scanned.entry.recordOffset] = true
		return nil
	})
	records, err := s.listRecords(log)
	if err = errors.Join(scanErr, err); err != nil {
		return err
	}
	s.dropRecords(slices.DeleteFunc(records, func(listed record) bool {
		if hasRecord[listed.entry.recordOffset] || listed.entry.fileNumber != 0 {
			return true
		}
		isIntact, readErr := s.readIfIntact(&listed, make([]byte, listed.entry.getInlineLength()))
		err = errors.Join(err, readErr)
		return isIntact || readErr != nil
	}), fmt.Errorf("%s lacks records that the index lists", log.path))
	log.hasUncheckedEntries.Store(err != nil)
	return err
}

// readIfIntact reads and verifies a small share into destination, or checks the length of a large share's file. It fails
// only if it cannot tell whether the share is damaged.
func (s *Store) readIfIntact(share *record, destination []byte) (isIntact bool, err error) {
	if share.entry.fileNumber != 0 {
		err = s.checkShareFile(&share.entry)
	} else {
		err = s.readEntry(share.id, &share.entry, destination, 0)
	}
	return s.checkRead(err)
}

// checkRead returns the error of a read only if it does not show damage.
func (s *Store) checkRead(err error) (isIntact bool, _ error) {
	if err != nil && s.isDamage(err) {
		return false, nil
	}
	return err == nil, err
}

// dropRecords erases the remains of shares whose own bytes are missing, unreadable or fail their fingerprints, and counts
// them. The caller holds maintenanceMutex.
func (s *Store) dropRecords(records []record, cause error) {
	if len(records) == 0 {
		return
	}
	s.absent.saveRecords(records)
	err := s.eraseData(listShareData(records))
	s.damageCount.Add(uint64(len(records)))
	s.options.Logger.Warn("dropped damaged shares", "count", len(records), "first_segment", records[0].id.String(),
		"cause", cause, "erase_error", err)
}

// BatchReader reads many shares in turn. It defers the drop of the damaged ones to DropDamaged, which its user must call, because
// a drop waits for other maintenance and for several syncs, however many shares it covers. It is not safe for concurrent use.
type BatchReader struct {
	// IsLate makes the reads of Verify late work of the disk's queue.
	IsLate bool

	store   *Store
	damaged map[segment.ID]damagedEntry
	// isForClient selects readahead and the caches of package readcache.
	isForClient bool
}

type damagedEntry struct {
	entry entry
	cause error
}

// NewBatchReader returns a BatchReader of the store.
func (s *Store) NewBatchReader() *BatchReader { return &BatchReader{store: s} }

func (r *BatchReader) addDamage(id segment.ID, damaged entry, cause error) {
	if r.damaged == nil {
		r.damaged = map[segment.ID]damagedEntry{}
	}
	r.damaged[id] = damagedEntry{damaged, cause}
}

// DropDamaged erases the shares that the reader has found damaged, unless they have changed since.
func (r *BatchReader) DropDamaged() {
	if len(r.damaged) == 0 {
		return
	}
	s := r.store
	for id, damaged := range r.damaged {
		if !damaged.entry.hasRecord() {
			s.Abort(id, fromAppend)
		}
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	var records []record
	var lastCause error
	for id, damaged := range r.damaged {
		if s.isCurrent(id, &damaged.entry) {
			s.absent.observeError(damaged.entry.getFileKey(), damaged.cause) // The file may have returned, and been adopted, since.
			records, lastCause = append(records, record{id, damaged.entry}), damaged.cause
		}
	}
	clear(r.damaged)
	s.dropRecords(records, lastCause)
}

// classifyFailure returns the error for a failed read of an entry that was still current afterwards.
func (r *BatchReader) classifyFailure(id segment.ID, failed entry, cause error) error {
	if !r.store.isDamage(cause) {
		return classifyDiskError(cause)
	}
	if errcode.GetCode(cause) != errcode.Corrupt {
		_ = r.store.checkLogLength(failed.log) // This drops all that a truncation has taken.
	}
	r.addDamage(id, failed, cause)
	return errcode.New(errcode.Corrupt, "share of segment %s is corrupt: %v", id, cause)
}

func (r *BatchReader) yieldToClients(byteCount int) {
	if r.IsLate {
		defer r.store.queue.SetDeadline(0)()
	}
	r.store.queue.YieldForBytes(int64(byteCount))
}

// Verify is BatchReader.Verify with an immediate drop.
func (s *Store) Verify(id segment.ID, waitForRate func(length int) error) error {
	reader := s.NewBatchReader()
	defer reader.DropDamaged()
	return reader.Verify(id, waitForRate)
}

// Verify reads a whole share as ReadAt does, and then its record header. If that is corrupt, a small share is damaged, and
// the record of a large one is written again. So is a missing or corrupt label. It calls waitForRate with the length of each read first.
func (r *BatchReader) Verify(id segment.ID, waitForRate func(length int) error) error {
	s := r.store
	entry, err := s.requireEntry(id)
	if err != nil {
		return err
	}
	if err := visitChunks(entry.shareLength, func(chunk []byte, offset int64) error {
		if err := waitForRate(len(chunk)); err != nil {
			return err
		}
		r.yieldToClients(len(chunk))
		return r.ReadAt(id, chunk, offset)
	}); err != nil {
		return err
	}
	if !entry.hasRecord() {
		return nil
	}
	if entry.fileNumber != 0 {
		s.restoreLabel(id, entry)
	}
	header := make([]byte, entry.getHeaderLength())
	if err = s.readFile(fileKey{log: entry.log}, header, int64(entry.recordOffset)); err == nil {
		if _, isValid := decodeRecord(header, entry.log.salt); !isValid {
			err = errcode.New(errcode.Corrupt, "the record header is invalid")
		}
	}
	if err == nil || !s.isCurrent(id, &entry) {
		return nil
	}
	if entry.fileNumber != 0 && s.isDamage(err) {
		s.requestRewrite(entry.log)
		return nil
	}
	return r.classifyFailure(id, entry, err)
}
