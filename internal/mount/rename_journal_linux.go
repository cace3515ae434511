package mount

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/atomicfile"
)

const journalExtension = ".rename"

// renameRecord is the contents of a renameJournal.
type renameRecord struct {
	Source, Destination string
	Entries             []renameEntry
}

type renameEntry struct {
	Name string
	// Identity is zero for a file that was not stored yet, and that a replay leaves.
	Identity fileIdentity
}

// fileIdentity tells a file from a later one with the same key.
type fileIdentity struct {
	// Contents survives a move, and Version does not.
	Contents contentsIdentity
	Version  coset.VersionID
}

// contentsIdentity is zero for a directory's marker, whose time a move changes.
type contentsIdentity struct{ Size, FileTime int64 }

func identifyFile(info coset.ObjectInfo) fileIdentity {
	identity := fileIdentity{Version: info.Version}
	if !strings.HasSuffix(info.Key, "/") {
		identity.Contents = contentsIdentity{Size: info.Size, FileTime: info.GetFileTime().UnixNano()}
	}
	return identity
}

// renameJournal is a local file that exists while the keys of a directory may be under two names. The mount that moves them holds
// its lock, which ends with the process. Its methods accept nil.
type renameJournal struct {
	path string
	lock *os.File
}

// getJournalDirectory returns the directory for this cluster and bucket.
func (s *fileSystem) getJournalDirectory() string {
	return filepath.Join(s.JournalDirectory, fmt.Sprintf("%x", sha256.Sum256([]byte(s.Client.GetClusterID()+"/"+s.Bucket))))
}

// writeJournal precedes the first move. It returns nil for one key, whose move is atomic, and if the machine has no writable directory.
func (m *directoryMove) writeJournal() *renameJournal {
	if len(m.names) == 1 {
		return nil
	}
	record := renameRecord{Source: m.source, Destination: m.destination}
	for _, name := range m.names {
		record.Entries = append(record.Entries, renameEntry{Name: name, Identity: m.storedFiles[name]})
	}
	journal, err := m.system.createJournal(record)
	if err != nil {
		m.system.Logger.Warn("the rename has no journal, so a crash would leave its keys under two names", "key", m.source, "error", err)
	}
	return journal
}

func (s *fileSystem) createJournal(record renameRecord) (*renameJournal, error) {
	if s.JournalDirectory == "" {
		return nil, errors.New("the user has no configuration directory")
	}
	if err := os.MkdirAll(s.getJournalDirectory(), 0o700); err != nil {
		return nil, err
	}
	// A mount that starts meanwhile removes a journal without a lock, so the file gets its extension last.
	temporaryPath := filepath.Join(s.getJournalDirectory(), rand.Text())
	encodeRecord := func(output io.Writer) error { return gob.NewEncoder(output).Encode(record) }
	if err := atomicfile.WriteFrom(temporaryPath, 0o600, encodeRecord); err != nil {
		return nil, err
	}
	journal, err := lockJournal(temporaryPath)
	if err != nil {
		return nil, errors.Join(err, os.Remove(temporaryPath))
	}
	if err := atomicfile.Rename(temporaryPath, temporaryPath+journalExtension); err != nil {
		journal.remove()
		return nil, err
	}
	journal.path += journalExtension
	return journal, nil
}

// lockJournal returns unix.EWOULDBLOCK while a mount is running the rename.
func lockJournal(path string) (*renameJournal, error) {
	lock, err := os.OpenFile(path, os.O_RDWR, 0) //nolint:gosec // The path is in the user's configuration directory.
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &renameJournal{path: path, lock: lock}, nil
}

func (j *renameJournal) unlock() {
	if j != nil {
		_ = j.lock.Close()
	}
}

// remove ignores a failure, because the completion of a rename that has ended moves nothing.
func (j *renameJournal) remove() {
	if j != nil {
		_ = os.Remove(j.path)
		j.unlock()
	}
}

// completeInterruptedRenames precedes the mount. It fails during an outage, so that no program sees a half of a directory.
func (s *fileSystem) completeInterruptedRenames() error {
	if s.JournalDirectory == "" {
		return nil
	}
	// A directory that cannot be read has not taken a journal.
	entries, _ := os.ReadDir(s.getJournalDirectory())
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != journalExtension {
			continue
		}
		path := filepath.Join(s.getJournalDirectory(), entry.Name())
		err := s.replayJournal(path)
		if isTemporary(err) || s.ctx.Err() != nil {
			return fmt.Errorf("complete the interrupted rename in %s: %w", path, errors.Join(err, s.ctx.Err()))
		} else if err != nil {
			s.Logger.Warn("an interrupted rename cannot be completed", "journal", path, "error", err)
		}
	}
	return nil
}

// replayJournal leaves a rename that is running, or that this mount does not cover.
func (s *fileSystem) replayJournal(path string) error {
	journal, err := lockJournal(path)
	if errors.Is(err, unix.EWOULDBLOCK) || errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer journal.unlock()
	var record renameRecord
	if err := gob.NewDecoder(journal.lock).Decode(&record); err != nil {
		return err
	}
	source := record.Source
	destination := record.Destination
	if !strings.HasPrefix(source, s.Prefix) || !strings.HasPrefix(destination, s.Prefix) {
		return nil
	}
	names, err := s.listRemainingNames(record)
	if err != nil {
		return err
	}
	if len(names) > 0 {
		if _, err := s.moveKeys(names, source, destination); err != nil {
			return err
		}
		s.Logger.Warn("completed an interrupted rename", "source", source, "destination", destination, "key_count", len(names))
	}
	journal.remove()
	return nil
}

// listRemainingNames returns the unchanged files of record whose new key is free. It returns none if no file has its new key, because
// the rename has then not begun, or was undone. It also returns none if a file was moved back, by an undo or by its owner.
func (s *fileSystem) listRemainingNames(record renameRecord) (names []string, err error) {
	sources, err := s.listIdentities(record.Source)
	if err != nil {
		return nil, err
	}
	destinations, err := s.listIdentities(record.Destination)
	if err != nil {
		return nil, err
	}
	hasBegun := false
	for _, entry := range record.Entries {
		name := entry.Name
		source, hasSource := sources[name]
		destination, hasDestination := destinations[name]
		isUnmoved := hasSource && source == entry.Identity
		hasContents := entry.Identity.Contents != contentsIdentity{}
		if hasSource && !isUnmoved && hasContents && source.Contents == entry.Identity.Contents {
			return nil, nil
		}
		hasBegun = hasBegun || hasDestination && !isUnmoved && destination.Contents == entry.Identity.Contents
		if isUnmoved && !hasDestination {
			names = append(names, name)
		}
	}
	if !hasBegun {
		return nil, nil
	}
	return names, nil
}

// listIdentities returns the keys under prefix, without it.
func (s *fileSystem) listIdentities(prefix string) (map[string]fileIdentity, error) {
	identities := map[string]fileIdentity{}
	for object, err := range s.Client.ListAll(s.ctx, s.Bucket, prefix) {
		if err != nil {
			return nil, err
		} else if len(identities) == maxEntryCount {
			return nil, errTooManyEntries
		}
		identities[object.Key[len(prefix):]] = identifyFile(object)
	}
	return identities, nil
}
