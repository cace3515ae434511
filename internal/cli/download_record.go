package cli

import (
	"errors"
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
	_ = setExtendedAttribute(file, downloadRecordName, fmt.Sprint(version, time.Now().Add(downloadRecordSlack).UnixNano()))
}

// isUnchangedDownload reports whether file, which has the size and modification time of object, needs no comparison with it.
func isUnchangedDownload(file *inputFile, changedAt time.Time, object coset.ObjectInfo) bool {
	record, err := getExtendedAttribute(file.file, downloadRecordName)
	if errors.Is(err, errors.ErrUnsupported) {
		// An earlier version was downloaded before the commit of this one. FAT and exFAT have no change time of their own.
		return changedAt.IsZero() || changedAt.Equal(file.info.ModTime()) || changedAt.After(object.ModifiedAt)
	}
	var recordedAt int64
	_, err = fmt.Sscanf(record, object.Version.String()+" %d", &recordedAt)
	return err == nil && changedAt.UnixNano() <= recordedAt
}
