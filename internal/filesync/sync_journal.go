package filesync

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/atomicfile"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/objectpath"
)

// A client without the read grant cannot open the metadata that sync compares. It keeps a journal instead: one local file per attempt,
// which is written before the upload. The catalog stores the attempt's random Session with the version, so the two can be matched
// even if the process dies at the commit, and the catalog learns nothing of the file.

// journalEntry describes the unfinished upload of one key from this machine. It is safe for concurrent use.
type journalEntry struct {
	path  string
	mutex sync.Mutex

	// journalAttempt is zero unless release 0.5.0 has written the entry, which held the last attempt.
	journalAttempt
	// Upload is zero unless a multipart upload may be unfinished. Parts holds the sealed metadata of its parts, by ID.
	Upload coset.UploadID            `json:"upload,omitzero"`
	Parts  map[string]coset.Metadata `json:"parts,omitempty"`
}

// loadJournalEntry returns an empty entry if there is no valid one.
func (s *Syncer) loadJournalEntry(target objectpath.Path) (*journalEntry, error) {
	directory := s.JournalDirectory
	if directory == "" {
		parent, err := os.UserConfigDir()
		if err != nil {
			return nil, errcode.New(errcode.Config, "sync needs a journal without the bucket's read grant, but %w; pass --journal", err)
		}
		directory = filepath.Join(parent, "coset", "sync")
	}
	name := fmt.Sprintf("%x", sha256.Sum256([]byte(s.Client.GetClusterID()+"/"+target.Bucket+"/"+target.Key)))
	path := filepath.Join(directory, name[:2], name[2:])
	text, err := os.ReadFile(path) //nolint:gosec // The user names the directory.
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	entry := &journalEntry{path: path}
	if json.Unmarshal(text, entry) != nil {
		entry = &journalEntry{path: path}
	}
	return entry, nil
}

// update applies change and stores the entry.
func (e *journalEntry) update(change func()) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	change()
	return writeJournalFile(e.path, e)
}

func writeJournalFile(path string, value any) error {
	text, err := json.Marshal(value)
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o700)
	}
	if err == nil {
		err = atomicfile.Write(path, text, 0o600)
	}
	if err != nil {
		return fmt.Errorf("write the journal of sync: %w", err)
	}
	return nil
}

var errNotInJournal = errors.New("the journal does not describe the key's version")

// compareWithJournal is compareStoredObject for a key that this client may not read. upload.journal is set.
// Until the read of this very key was denied, it returns errNotInJournal for a version that the journal lacks.
func (s *Syncer) compareWithJournal(ctx context.Context, upload *fileUpload, bucket coset.BucketInfo) (syncAction, error) {
	file, entry := upload.file, upload.journal
	info, err := s.Client.Stat(ctx, bucket.Name, upload.target.Key)
	switch {
	case errors.Is(err, coset.ErrNotFound) || !info.Lock.IsUsable():
		return s.selectNewKey(ctx, upload)
	case errors.Is(err, coset.ErrPermission):
		return actionCopy, fmt.Errorf("without the read or list grant, sync needs the write grant and compares only this lab's own uploads: %w", err)
	case err != nil:
		return actionCopy, err
	}
	upload.conditions = coset.Conditions{IfMatch: info.Version, IfNotPurged: true, IgnoresPurgesUntil: s.IgnoresPurgesUntil}
	upload.comparedSession = info.WriterSession
	attempt, err := entry.findAttempt(info.WriterSession)
	if err != nil {
		return actionCopy, err
	}
	isOwn := attempt != nil
	if !isOwn && !upload.isReadDenied {
		return actionCopy, errNotInJournal
	}
	if upload.isObjectNewer = !isOwn && info.ModifiedAt.After(file.Info.ModTime()); s.SkipsNewer && upload.isObjectNewer {
		return actionSkip, nil
	}
	if isOwn && info.Size == file.Info.Size() {
		if !s.ComparesChecksums && file.HoldsVersion(info.Version, attempt.ChangeStamp) {
			return actionUnchanged, nil
		}
		checksum, err := computeChecksum(ctx, file, 0, info.Size)
		if err != nil || slices.Equal(checksum, attempt.Checksum) {
			return actionUnchanged, err
		}
	}
	if bucket.WriteOnce {
		return actionCopy, errcode.New(errcode.WriteOnce, "bucket %q is write-once, and this machine's journal does not show that the key has the file's contents; "+
			"compare them with the read grant, or use another key", bucket.Name)
	}
	return actionCopy, file.RequireNoWriter(s.MinAge.getQuietPeriod())
}

// startJournalEntry precedes an upload. It keeps an unfinished upload, whose parts are compared one by one.
func (s *Syncer) startJournalEntry(ctx context.Context, upload *fileUpload) error {
	entry, file := upload.journal, upload.file
	checksum, err := computeChecksum(ctx, file, 0, file.Info.Size())
	if err := cmp.Or(err, file.CheckUnchanged()); err != nil {
		return err
	}
	upload.session = rand.Uint64() | 1
	return writeJournalFile(entry.getAttemptPath(upload.session), journalAttempt{Session: upload.session, Checksum: checksum, ChangeStamp: file.ChangeStamp})
}

// resumeJournaledUpload is resumeUpload for a client that may not read unfinished uploads.
func (s *Syncer) resumeJournaledUpload(ctx context.Context, state *fileUpload) (coset.Upload, map[int]coset.PartInfo, error) {
	entry, upload := state.journal, coset.Upload{Bucket: state.target.Bucket, Key: state.target.Key, ID: state.journal.Upload}
	if upload.ID != (coset.UploadID{}) {
		if parts, err := s.listParts(ctx, upload); !errors.Is(err, coset.ErrUploadNotFound) {
			s.Client.ResumeUpload(upload, nil)
			return upload, parts, err
		}
	}
	upload, err := s.Client.CreateUpload(ctx, upload.Bucket, upload.Key, nil)
	if err == nil {
		err = entry.update(func() { entry.Upload, entry.Parts = upload.ID, nil })
	}
	return upload, nil, err
}

// hasPart reports whether this machine has sent part with the metadata expected.
func (e *journalEntry) hasPart(part coset.PartInfo, expected coset.Metadata) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return maps.Equal(e.Parts[part.ID.String()], expected)
}

func (e *journalEntry) addPart(part coset.PartInfo, sealed coset.Metadata) error {
	return e.update(func() {
		if e.Parts == nil {
			e.Parts = map[string]coset.Metadata{}
		}
		e.Parts[part.ID.String()] = sealed
	})
}
