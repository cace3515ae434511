package store

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/byterange"
	"github.com/tinmoor/coset/internal/share/store/disk"
	"github.com/tinmoor/coset/internal/share/store/staging"
)

const (
	// A log with live records is rewritten if that gains as much as it copies, and at least minCompactionGain.
	minCompactionGain = 256 << 10
	// With less than twice the reserve free, both limits are divided by lowSpaceDivisor.
	lowSpaceDivisor = 16
	// compactionBatchSize bounds the memory of a compaction, the space that it borrows and the time for which it delays writes.
	compactionBatchSize = 1 << 20
)

// Compact rewrites and removes the logs that are empty, that hold enough erased bytes, or that damage or a failure has
// left unclean. It also removes the files that are left over from those.
func (s *Store) Compact() error {
	divisor := int64(1)
	if space := s.monitor.GetSpace(); space.IsFull || space.FreeBytes < 2*space.ReservedBytes {
		divisor = lowSpaceDivisor
	}
	errs := []error{s.adoptReturnedFiles()}
	for _, log := range s.selectLogs(func(log *logFile) bool {
		liveBytes := log.counts.RecordBytes
		return liveBytes == 0 && log.length > 0 || log.length == 0 && !log.isActive || log.needsRewrite || log.isCompactionUnfinished ||
			log.allocatedBytes-liveBytes > max(liveBytes, minCompactionGain)/divisor
	}) {
		errs = append(errs, s.compactLog(log))
	}
	if slices.ContainsFunc(errs, isLackOfSpace) {
		// This includes the target of a copy that has failed.
		for _, log := range s.selectLogs((*logFile).mayHoldUnlocatedBytes) {
			errs = append(errs, s.runOnClosedLog(log, s.zeroGaps))
		}
	}
	errs = append(errs, s.searchUnidentifiedFiles())
	if files := s.listUnremovedFiles(); len(files) > 0 {
		s.maintenanceMutex.Lock()
		defer s.maintenanceMutex.Unlock()
		errs = append(errs, s.eraseData(erasedData{files: files}))
	}
	return errors.Join(errs...)
}

// runOnClosedLog closes log and calls run under maintenanceMutex, unless log has been removed.
func (s *Store) runOnClosedLog(log *logFile, run func(*logFile) error) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if s.findLog(log.number) != log {
		return nil
	}
	s.closeLog(log)
	return run(log)
}

// compactLog moves the live records of log to the active log and removes it.
func (s *Store) compactLog(log *logFile) error { return s.runOnClosedLog(log, s.compactClosedLog) }

func (s *Store) compactClosedLog(log *logFile) error {
	live, err := s.listRecords(log)
	for erasedEnd := int64(0); err == nil && len(live) > 0; {
		var count int
		if count, err = s.moveRecords(live, erasedEnd); err == nil {
			erasedEnd, live = live[count-1].entry.getRecordEnd(), live[count:]
		}
	}
	switch {
	case err == nil:
		return s.removeLog(log)
	case isLackOfSpace(err), disk.IsAccessError(err):
		// A refused reservation or open leaves no bytes to erase. A write or erasure that failed has requested a rewrite itself.
		s.entryMutex.Lock()
		log.isCompactionUnfinished = true
		s.entryMutex.Unlock()
	default:
		s.requestRewrite(log)
	}
	return err
}

func isLackOfSpace(err error) bool {
	return errors.Is(err, errcode.ErrNoSpace) || disk.IsSpaceError(err)
}

// zeroGaps erases in place what a rewrite of a closed log would drop, which needs no space. The caller holds maintenanceMutex.
func (s *Store) zeroGaps(log *logFile) error {
	live, err := s.listRecords(log)
	if err != nil {
		return err
	}
	var fileLength int64
	if info, err := s.statFile(fileKey{log: log}); err == nil {
		fileLength = info.Size()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var gaps []byterange.Range
	var start int64
	addGap := func(end int64) {
		if end = min(end, fileLength); start < end {
			gaps = append(gaps, byterange.New(start, end))
		}
	}
	for _, record := range live {
		addGap(int64(record.entry.recordOffset))
		start = record.entry.getRecordEnd()
	}
	addGap(fileLength)
	// A zeroing that fails or skips a block requests another rewrite, which resets the flag. So does the return of an absent file.
	s.entryMutex.Lock()
	log.areGapsZeroed = true
	s.entryMutex.Unlock()
	if len(gaps) == 0 {
		return nil
	}
	return s.eraseData(erasedData{ranges: map[*logFile][]byterange.Range{log: gaps}})
}

// moveRecords copies one batch of the first of live, and erases their log from erasedEnd to the last of them.
// That returns the borrowed space at once.
func (s *Store) moveRecords(live []record, erasedEnd int64) (count int, err error) {
	var copies batch
	var moved, damaged []record
	var cause error
	for ; count < len(live) && copies.length < s.getCompactionBatchSize(); count++ {
		source := &live[count]
		inlineShare := make([]byte, source.entry.getInlineLength())
		if len(inlineShare) > 0 {
			if err := s.readEntry(source.id, &source.entry, inlineShare, 0); err != nil {
				if !s.isDamage(err) {
					return 0, err
				}
				damaged, cause = append(damaged, *source), err
				continue
			}
		}
		copies.add(inlineRecord{*source, []staging.Range{{Data: buffer.Wrap(inlineShare)}}})
		moved = append(moved, *source)
	}
	s.dropRecords(damaged, cause)
	if len(moved) == 0 {
		return count, nil
	}
	s.appendMutex.Lock()
	err = s.writeBatch(&copies, disk.ForReclamation)
	s.appendMutex.Unlock()
	if err != nil {
		return 0, err
	}
	last := &live[count-1].entry
	return count, s.eraseData(erasedData{records: moved, ranges: map[*logFile][]byterange.Range{last.log: {byterange.New(erasedEnd, last.getRecordEnd())}}})
}

// getCompactionBatchSize shrinks the batches on a disk that other files have almost filled.
func (s *Store) getCompactionBatchSize() int64 {
	if space := s.monitor.GetSpace(); space.TotalBytes > 0 {
		return min(compactionBatchSize, max(1, space.FreeBytes/4))
	}
	return compactionBatchSize
}

// removeLog removes a closed log without live records. The caller holds maintenanceMutex.
func (s *Store) removeLog(log *logFile) error {
	err := s.eraseData(erasedData{files: []fileKey{{log: log}}})
	s.forgetLog(log)
	return errors.Join(err, s.updateSealedLogs(pebble.NoSync, []*logFile{log}, indexBatch.deleteLog))
}

// supersedeRecords gives shares that have files new records, and erases the previous ones. The caller holds maintenanceMutex.
func (s *Store) supersedeRecords(previous, current []record) error {
	var records batch
	for _, added := range current {
		records.add(inlineRecord{record: added})
	}
	s.appendMutex.Lock()
	err := s.writeBatch(&records, disk.ForReclamation)
	s.appendMutex.Unlock()
	if err != nil {
		return err
	}
	return s.eraseData(listRecordData(previous))
}
