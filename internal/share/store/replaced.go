package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pinnedFile is a file that the store keeps open, so that no other file can get its inode. The zero value, which a file
// system in memory gives, is never replaced.
type pinnedFile struct {
	path string
	info fs.FileInfo
}

// pinFile identifies the file at path, which the store has just opened.
func (s *Store) pinFile(path string) (pinnedFile, error) {
	if s.directory.Fd() == vfs.InvalidFd {
		return pinnedFile{}, nil
	}
	info, err := os.Stat(path)
	return pinnedFile{path, info}, err
}

var errReplaced = errors.New("another file has taken its name")

// checkFile fails unless the path still names the pinned file, and that has at least minLength bytes.
func (p pinnedFile) checkFile(minLength int64) error {
	if p.info == nil {
		return nil
	}
	info, err := os.Stat(p.path)
	switch {
	case err != nil:
		return err
	case !os.SameFile(info, p.info):
		return &fs.PathError{Op: "check", Path: p.path, Err: errReplaced}
	case info.Size() < minLength:
		return fmt.Errorf("%s has %d of %d bytes", p.path, info.Size(), minLength)
	}
	return nil
}

func (s *Store) pinDirectory() (err error) {
	if s.pinnedDirectory, err = s.pinFile(s.options.Directory); err == nil {
		s.pinnedLock, err = s.pinFile(s.getPath(lockName))
	}
	return err
}

// checkNotReplaced fails if the directory was emptied, replaced, filled again or covered by a mount since Open.
func (s *Store) checkNotReplaced() error {
	_, err := s.fs.Stat(s.getMarkerPath())
	if !errors.Is(err, fs.ErrNotExist) {
		if err = errors.Join(s.pinnedDirectory.checkFile(0), s.pinnedLock.checkFile(0)); !errors.Is(err, errReplaced) {
			return nil
		}
	}
	return fmt.Errorf("the share directory was emptied or replaced while the server ran: %w", err)
}
