package store

import (
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// CheckErased returns nil only if the store has no share of ids, complete or not, and no erasure is unfinished.
func (s *Store) CheckErased(ids []segment.ID) error {
	if err := s.CheckHealth(); err != nil {
		return err
	}
	storedCount := 0
	for _, id := range ids {
		isIncomplete := false
		for origin := range originCount {
			isIncomplete = isIncomplete || s.findStaging(stagingKey{id, origin}) != nil
		}
		_, isComplete, err := s.findEntry(id)
		if err != nil {
			return err
		}
		if isIncomplete || isComplete {
			storedCount++
		}
	}
	if storedCount > 0 {
		return errcode.New(errcode.Unavailable, "the server still stores %d of the shares", storedCount)
	}
	// Delete removes an entry before its bytes, and holds the mutex until it has erased them.
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if count := len(s.selectLogs(func(log *logFile) bool { return log.needsRewrite })); count > 0 {
		return errcode.New(errcode.Unavailable, "the server has yet to rewrite %d files in which a write or an erasure failed", count)
	}
	return s.CheckHealth()
}
