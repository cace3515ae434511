package object

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/objectpath"
)

// rewriteJournal is a file with the IDs of the versions that an unfinished rewrite of a tree has written. It is not synced, because a
// lost entry only repeats a rewrite. It is safe for concurrent use, and a nil journal records nothing.
type rewriteJournal struct {
	file *os.File
	// previousIDs holds the entries of the earlier runs in ascending order. stoppedAt is the time of the last.
	previousIDs []coset.VersionID
	stoppedAt   time.Time
}

func compareVersionIDs(a, b coset.VersionID) int { return bytes.Compare(a[:], b[:]) }

// openRewriteJournal ignores the earlier runs if restarts is set.
func openRewriteJournal(clusterID string, path objectpath.Path, restarts bool) (*rewriteJournal, error) {
	directory, err := os.UserCacheDir()
	if err != nil {
		return nil, err
	}
	directory = filepath.Join(directory, "coset", "rewrite")
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%x", sha256.Sum256([]byte(clusterID+"/"+path.Bucket+"/"+path.Key)))
	file, err := os.OpenFile(filepath.Join(directory, name), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600) //nolint:gosec // The name is a hash.
	if err != nil {
		return nil, err
	}
	journal := &rewriteJournal{file: file}
	if err := journal.loadEntries(restarts); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return journal, nil
}

// loadEntries removes a partial last entry from the file, or all entries if restarts is set.
func (j *rewriteJournal) loadEntries(restarts bool) error {
	info, err := j.file.Stat()
	if err != nil {
		return err
	}
	contents, err := io.ReadAll(j.file)
	if err != nil {
		return err
	}
	const entrySize = len(coset.VersionID{})
	for j.stoppedAt = info.ModTime(); !restarts && len(contents) >= entrySize; contents = contents[entrySize:] {
		j.previousIDs = append(j.previousIDs, coset.VersionID(contents))
	}
	slices.SortFunc(j.previousIDs, compareVersionIDs)
	return j.file.Truncate(int64(len(j.previousIDs) * entrySize))
}

func (j *rewriteJournal) hasVersion(id coset.VersionID) (isFound bool) {
	if j != nil {
		_, isFound = slices.BinarySearchFunc(j.previousIDs, id, compareVersionIDs)
	}
	return isFound
}

func (j *rewriteJournal) addVersion(id coset.VersionID) {
	if j != nil {
		_, _ = j.file.Write(id[:]) // A failure only repeats this rewrite in the next run.
	}
}

// closeFile removes the journal if isFinished is set, so that the next run rewrites everything, or if it is empty.
func (j *rewriteJournal) closeFile(isFinished bool) error {
	if j == nil {
		return nil
	}
	info, err := j.file.Stat()
	if err = errors.Join(err, j.file.Close()); err == nil && (isFinished || info.Size() == 0) {
		return os.RemoveAll(j.file.Name())
	}
	return err
}
