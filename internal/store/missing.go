package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/tinmoor/coset/internal/segment"
)

// CheckDirectory returns an error if the directory was emptied, replaced or unmounted since Open. The store would
// then append to a log that no restart finds, and must not be used further.
func (s *Store) CheckDirectory() error {
	if _, err := s.options.FS.Stat(s.getMarkerPath()); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the share directory was emptied or replaced while the server ran: %w", err)
	}
	return nil
}

// DropMissing drops each share of ids whose file has been removed or truncated since Open, so that it is repaired.
// It reads no share: a wrong byte is left to ReadAt and Verify.
func (s *Store) DropMissing(ids []segment.ID) error {
	logLengths := map[*logFile]int64{}
	for _, id := range ids {
		if entry, found := s.findEntry(id); found {
			if err := s.dropIfMissing(record{id, entry}, logLengths); err != nil {
				return classifyDiskError(err)
			}
		}
	}
	return nil
}

// dropIfMissing checks the lengths of the files of one share. logLengths caches those of the logs.
func (s *Store) dropIfMissing(share record, logLengths map[*logFile]int64) error {
	// The active log may have grown since its length was cached.
	if log := share.entry.log; logLengths[log] < share.entry.getRecordEnd() {
		length, err := s.getFileLength(log.path)
		if err != nil {
			return err
		}
		if logLengths[log] = length; length < share.entry.getRecordEnd() {
			s.dropLogTail(log, length)
			return nil
		}
	}
	if share.entry.fileNumber == 0 {
		return nil
	}
	length, err := s.getFileLength(s.getPath(shareNameFormat, share.entry.fileNumber))
	if err == nil && length < share.entry.shareLength {
		s.dropEntry(share.id, share.entry, io.ErrUnexpectedEOF)
	}
	return err
}

// getFileLength returns 0 for a file that does not exist.
func (s *Store) getFileLength(path string) (int64, error) {
	info, err := s.options.FS.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// dropLogTail drops every share whose record ends past length. It takes them all at once, because an erasure extends
// the file again. It finds none if a compaction has removed the log.
func (s *Store) dropLogTail(log *logFile, length int64) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	// A removed log is still open, and must not receive the rebuilt shares.
	s.appendMutex.Lock()
	if s.activeLog == log {
		s.activeLog = nil
	}
	s.appendMutex.Unlock()
	var ids []segment.ID
	for _, record := range s.listRecords(log) {
		if record.entry.getRecordEnd() > length {
			ids = append(ids, record.id)
		}
	}
	if len(ids) > 0 {
		err := s.eraseShares(ids)
		s.damageCount.Add(uint64(len(ids)))
		s.options.Logger.Warn("dropped the shares of a missing or short log", "path", log.path, "share_count", len(ids), "erase_error", err)
	}
}
