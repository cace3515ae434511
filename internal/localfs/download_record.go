package localfs

import (
	"fmt"
	"os"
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

// RecordVersion writes the download record if the file still has stamp, and its change time is reliable.
func (f *InputFile) RecordVersion(version coset.VersionID, stamp string) {
	if current, _ := getChangeState(f.File); current == stamp && hasReliableChangeTime(f.File) {
		writeDownloadRecord(f.File, version)
	}
}

// WaitForRecordSlack returns when a change of a file below directory can no longer fall within the slack of its record.
func WaitForRecordSlack(directory string) {
	if file, err := os.OpenInRoot(directory, "."); err == nil {
		defer file.Close()
		if _, changedAt := getChangeState(file); hasReliableChangeTime(file) {
			time.Sleep(downloadRecordSlack + getChangeTimeInterval(changedAt))
		}
	}
}

// HoldsVersion reports whether the file has not changed since it was uploaded with sealedStamp, downloaded from version or compared with it.
func (f *InputFile) HoldsVersion(version coset.VersionID, sealedStamp string) bool {
	if f.ChangeStamp == "" || !hasReliableChangeTime(f.File) || getWriterState(f.File) == writerPresent {
		return false
	}
	if f.ChangeStamp == sealedStamp {
		return true
	}
	record, _ := getExtendedAttribute(f.File, downloadRecordName)
	var validUntil int64
	_, err := fmt.Sscanf(record, version.String()+" %d", &validUntil)
	return err == nil && f.ChangedAt.UnixNano() <= validUntil
}
