package filesync

import (
	"os"
	"syscall"
)

// recordComparison writes the record for contents that were found equal, if the file still has the stamp from before that.
func (s *Syncer) recordComparison(pair filePair, stamp string) {
	if !pair.isTimeConclusive && !s.IsDryRun && pair.file.RequireNoWriter(s.MinAge.getQuietPeriod()) == nil {
		pair.file.RecordVersion(pair.object.GetInfo().Version, stamp)
	}
}

// deferRecord postpones recordComparison, which changes the file's change time, until writeDeferredRecords.
func (s *Syncer) deferRecord(pair filePair) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deferredRecords = append(s.deferredRecords, func() {
		// O_NONBLOCK covers a path that has become a named pipe.
		file, err := os.OpenFile(pair.file.File.Name(), os.O_RDONLY|syscall.O_NONBLOCK, 0)
		if err == nil {
			defer file.Close()
			pair.file.File = file
			s.recordComparison(pair, pair.file.ChangeStamp)
		}
	})
}

func (s *Syncer) writeDeferredRecords() {
	for _, writeRecord := range s.deferredRecords {
		writeRecord()
	}
}
