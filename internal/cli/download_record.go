package cli

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/tinmoor/coset"
)

const (
	// downloadRecordName is the extended attribute that says which version a local file held, and when. A downloaded file always
	// has a change time later than its upload, so without the record sync would read it on every run.
	downloadRecordName = "user.coset.download"
	// downloadRecordSlack covers the changes that complete a download after its record.
	downloadRecordSlack = 10 * time.Millisecond
)

// writeDownloadRecord states that file holds version now. A failure costs a comparison in a later run.
func writeDownloadRecord(file *os.File, version coset.VersionID) {
	// This sets the change time to the clock of a file server, which may be behind.
	if setExtendedAttribute(file, downloadRecordName, version.String()) != nil {
		return
	}
	_, changedAt := getChangeState(file)
	validUntil := min(changedAt.UnixNano(), time.Now().UnixNano()) + int64(downloadRecordSlack)
	_ = setExtendedAttribute(file, downloadRecordName, fmt.Sprint(version, validUntil))
}

// recordComparison writes the record for contents that were found equal, if the file still has the stamp from before that.
func (s *syncCommand) recordComparison(pair filePair, stamp string) {
	if pair.isTimeConclusive || s.isDryRun || pair.file.requireNoWriter(s.minAge.getQuietPeriod()) != nil || !hasReliableChangeTime(pair.file.file) {
		return
	}
	if current, _ := getChangeState(pair.file.file); current == stamp {
		writeDownloadRecord(pair.file.file, pair.object.GetInfo().Version)
	}
}

// deferRecord postpones recordComparison, which changes the file's change time, until writeDeferredRecords.
func (s *syncCommand) deferRecord(pair filePair) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deferredRecords = append(s.deferredRecords, func() {
		// O_NONBLOCK covers a path that has become a named pipe.
		file, err := os.OpenFile(pair.file.file.Name(), os.O_RDONLY|syscall.O_NONBLOCK, 0)
		if err == nil {
			defer file.Close()
			pair.file.file = file
			s.recordComparison(pair, pair.file.changeStamp)
		}
	})
}

func (s *syncCommand) writeDeferredRecords() {
	for _, writeRecord := range s.deferredRecords {
		writeRecord()
	}
}

// waitForRecordSlack returns when a change of a file below directory can no longer fall within the slack of its record.
func waitForRecordSlack(directory string) {
	if file, err := os.OpenInRoot(directory, "."); err == nil {
		defer file.Close()
		if _, changedAt := getChangeState(file); hasReliableChangeTime(file) {
			time.Sleep(downloadRecordSlack + getChangeTimeInterval(changedAt))
		}
	}
}

// isKnownEqual reports whether the file has not changed since it was uploaded as the object, downloaded from it or compared with it.
func (p filePair) isKnownEqual() bool {
	if p.file.changeStamp == "" || !hasReliableChangeTime(p.file.file) || getWriterState(p.file.file) == writerPresent {
		return false
	}
	if p.file.changeStamp == p.metadata[changeStampName] {
		return true
	}
	record, _ := getExtendedAttribute(p.file.file, downloadRecordName)
	var validUntil int64
	_, err := fmt.Sscanf(record, p.object.GetInfo().Version.String()+" %d", &validUntil)
	return err == nil && p.file.changedAt.UnixNano() <= validUntil
}
