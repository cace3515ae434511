package filesync

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// journalAttempt describes the contents of one attempt to upload a key. Each has a file of its own beside the key's journalEntry,
// because any attempt of overlapping runs may be the one that commits.
type journalAttempt struct {
	// Session is the attempt's coset.Conditions.WriterSession.
	Session     uint64 `json:"session,omitempty"`
	Checksum    []byte `json:"sha256,omitempty"`
	ChangeStamp string `json:"change_stamp,omitempty"`
}

func (e *journalEntry) getAttemptPath(session uint64) string {
	return fmt.Sprintf("%s.%016x", e.path, session)
}

// findAttempt returns nil unless this machine has recorded an attempt with session.
func (e *journalEntry) findAttempt(session uint64) (*journalAttempt, error) {
	if session == 0 {
		return nil, nil
	}
	if session == e.Session {
		return &e.journalAttempt, nil
	}
	text, err := os.ReadFile(e.getAttemptPath(session))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	attempt := new(journalAttempt)
	if json.Unmarshal(text, attempt) != nil {
		return nil, nil
	}
	return attempt, nil
}

// removeObsoleteAttempt follows an attempt of upload that ended with uploadErr. After a success the replaced version's attempt
// is obsolete, and after a refusal the attempt itself. Any other error leaves open whether it has committed.
func (u *fileUpload) removeObsoleteAttempt(uploadErr error) {
	session := u.session
	if uploadErr == nil {
		session = u.comparedSession
	} else if !isWriteConflict(uploadErr) {
		return
	}
	if u.journal != nil && session != 0 {
		_ = os.Remove(u.journal.getAttemptPath(session)) // A file that remains only takes space.
	}
}
