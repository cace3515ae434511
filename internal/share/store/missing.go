package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/tinmoor/coset/internal/coding/segment"
)

// CheckDirectory returns an error if the store must be opened again. That is so if the directory was emptied, replaced or
// unmounted, because no restart would find further appends. It is also so for a failed index once its disk works and has room.
func (s *Store) CheckDirectory() error {
	if _, err := s.fs.Stat(s.getMarkerPath()); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the share directory was emptied or replaced while the server ran: %w", err)
	}
	index, space := s.index.Load(), s.monitor.GetSpace()
	if index == nil || index.fs.getFailure() == nil || space.TotalBytes > 0 && space.FreeBytes < ballastSize ||
		s.monitor.Probe() != nil || s.CheckHealth() != nil {
		return nil
	}
	return fmt.Errorf("the share index has failed, and a restart recovers it: %w", index.fs.getFailure())
}

// DropMissing drops each share of ids whose file has been removed, truncated or damaged since Open, so that it is repaired.
// It reads no share: a wrong byte is left to ReadAt and Verify. It fails as CheckHealth does.
func (s *Store) DropMissing(ids []segment.ID) error {
	if err := s.CheckHealth(); err != nil {
		return err
	}
	isChecked := map[*logFile]bool{}
	for _, id := range ids {
		entry, found, err := s.findEntry(id)
		if found && !isChecked[entry.log] {
			isChecked[entry.log], err = true, s.checkLogLength(entry.log)
		}
		if found && err == nil && entry.fileNumber != 0 {
			var length int64
			if length, err = s.getFileLength(s.getFilePath(entry.getFileKey())); err == nil && length < entry.shareLength {
				s.dropEntry(id, entry, io.ErrUnexpectedEOF)
			}
		}
		if err != nil {
			return classifyDiskError(err)
		}
	}
	return nil
}

// getFileLength returns 0 for a file that does not exist or whose inode is damaged.
func (s *Store) getFileLength(path string) (int64, error) {
	info, err := s.fs.Stat(path)
	switch {
	case err == nil:
		return info.Size(), nil
	case s.isDamage(err):
		return 0, nil
	default:
		return 0, err
	}
}

// checkLogLength drops every share whose record ends past the end of the log's file.
func (s *Store) checkLogLength(log *logFile) error {
	s.entryMutex.RLock()
	expectedLength := log.length
	s.entryMutex.RUnlock()
	length, err := s.getFileLength(log.path)
	if err != nil || length >= expectedLength {
		return err
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	// A removed log is still open, and must not receive the rebuilt shares.
	s.closeLog(log)
	records, err := s.listRecords(log)
	if err != nil {
		return err
	}
	s.entryMutex.Lock()
	log.length, log.needsRewrite = length, true
	s.entryMutex.Unlock()
	s.dropRecords(slices.DeleteFunc(records, func(record record) bool { return record.entry.getRecordEnd() <= length }),
		fmt.Errorf("%s has %d of %d bytes", log.path, length, expectedLength))
	return nil
}
