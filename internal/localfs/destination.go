package localfs

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

var (
	ErrDestinationChanged = errors.New("the file changed during the download, and was not replaced; repeat the command to compare it again")
	errDanglingLink       = errors.New("the target of the symbolic link does not exist; remove the link, or create its target")
	ErrNotRegularFile     = errors.New("the destination is not a regular file")
)

// Destination is the directory entry that a download writes, in its state before the download.
type Destination struct {
	root *os.Root
	// name is relative to root, and its last element is no symbolic link.
	name string
	// RequestedName is name before its links were followed.
	RequestedName string
	// previous is nil if the file does not exist.
	previous fs.FileInfo
	// tree is nil unless the file is one of a tree.
	tree *OutputDirectory
}

// inspectDestination follows name to a regular file below root, or to a missing one. Only ENOENT means that a file is missing.
func inspectDestination(root *os.Root, name string) (_ Destination, err error) {
	d := Destination{root: root, name: name, RequestedName: name}
	if d.previous, err = d.statEntry(); err != nil || d.previous == nil {
		return d, err
	}
	if d.previous.Mode()&fs.ModeSymlink != 0 {
		if d.previous, err = root.Stat(name); errors.Is(err, fs.ErrNotExist) {
			return d, d.WrapError(errDanglingLink)
		} else if err != nil {
			return d, err
		}
		if d.name, err = resolveName(root, name); err != nil {
			return d, err
		}
	}
	if !d.previous.Mode().IsRegular() {
		return d, d.WrapError(ErrNotRegularFile)
	}
	return d, nil
}

// resolveName returns the name, relative to root and free of symbolic links, of the existing file name.
func resolveName(root *os.Root, name string) (string, error) {
	directory, err := filepath.EvalSymlinks(root.Name())
	if err != nil {
		return "", err
	}
	path, err := filepath.EvalSymlinks(filepath.Join(directory, name))
	if err != nil {
		return "", err
	}
	return filepath.Rel(directory, path)
}

func (d *Destination) getPath() string { return filepath.Join(d.root.Name(), d.name) }

func (d *Destination) WrapError(err error) error {
	return &fs.PathError{Op: "write", Path: d.getPath(), Err: err}
}

// statEntry returns nil if the directory entry does not exist.
func (d *Destination) statEntry() (fs.FileInfo, error) {
	info, err := d.root.Lstat(d.name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return info, err
}

// CheckUnchanged returns ErrDestinationChanged unless the entry is as inspectDestination found it.
func (d *Destination) checkUnchanged() error {
	return d.checkEntry(func(current fs.FileInfo) bool {
		return d.isPreviousFile(current) && !hasNewChangeTime(d.previous, current)
	})
}

// checkSameFile is CheckUnchanged that permits a new change time, which the download record of a concurrent run causes.
func (d *Destination) checkSameFile() error { return d.checkEntry(d.isPreviousFile) }

func (d *Destination) checkEntry(isExpected func(fs.FileInfo) bool) error {
	current, err := d.statEntry()
	if err != nil || current == nil && d.previous == nil || isExpected(current) {
		return err
	}
	return d.WrapError(ErrDestinationChanged)
}

// isPreviousFile compares the attributes that a rename keeps.
func (d *Destination) isPreviousFile(info fs.FileInfo) bool {
	return os.SameFile(info, d.previous) && info.Size() == d.previous.Size() && info.ModTime().Equal(d.previous.ModTime())
}

// RequireNoWriter refuses to replace a file of a tree whose writer would continue in an unlinked inode. name is its present name.
func (d *Destination) requireNoWriter(name string) error {
	if d.tree == nil || d.previous == nil {
		return nil
	}
	file, err := d.root.Open(name)
	if errors.Is(err, fs.ErrPermission) {
		// The writers of another user's file cannot be detected, even if it is readable.
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	if getWriterState(file) == writerPresent {
		return d.WrapError(ErrOpenForWriting)
	}
	return nil
}

// replaceWith renames temporaryName to the destination if that is unchanged. It also succeeds, and removes temporaryName, if a
// concurrent download or another key has given the destination the same contents.
func (d *Destination) replaceWith(temporaryName string) error {
	rename := func() error { return d.renameIfUnchanged(temporaryName) }
	var err error
	if d.tree == nil {
		err = rename()
	} else {
		err = d.tree.claims.claimFile(d, rename)
	}
	isConflict := errors.Is(err, ErrDestinationChanged) || errors.Is(err, errFileClaimed) || errors.Is(err, ErrOpenForWriting)
	if isConflict && d.hasContentsOf(temporaryName) {
		return d.root.Remove(temporaryName)
	}
	return err
}

func (d *Destination) renameIfUnchanged(temporaryName string) error {
	if err := errors.Join(d.requireNoWriter(d.name), d.checkUnchanged()); err != nil {
		return err
	}
	if err := d.renameAtomically(temporaryName); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return d.root.Rename(temporaryName, d.name)
}

// renameAtomically also detects a change after the last CheckUnchanged. It exchanges the two files, examines the previous one,
// which no process can open by its name any more, and exchanges them back if that has changed.
func (d *Destination) renameAtomically(temporaryName string) error {
	if d.previous == nil {
		err := renameExclusively(d.root, temporaryName, d.name)
		if errors.Is(err, fs.ErrExist) {
			return d.WrapError(ErrDestinationChanged)
		}
		return err
	}
	if err := exchangeFiles(d.root, temporaryName, d.name); err != nil {
		return err
	}
	writerErr := d.requireNoWriter(temporaryName)
	replaced, err := d.root.Lstat(temporaryName)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		// A concurrent run has removed it as a stale temporary file.
		return nil
	case err != nil:
	case !d.isPreviousFile(replaced):
		err = d.WrapError(ErrDestinationChanged)
	case writerErr != nil:
		err = writerErr
	default:
		return d.root.RemoveAll(temporaryName)
	}
	return errors.Join(err, exchangeFiles(d.root, temporaryName, d.name))
}

func (d *Destination) hasContentsOf(otherName string) bool {
	var digests [2][]byte
	for index, name := range []string{d.name, otherName} {
		if info, err := d.root.Lstat(name); err != nil || !info.Mode().IsRegular() {
			return false
		}
		file, err := d.root.Open(name)
		if err != nil {
			return false
		}
		digest := sha256.New()
		if _, err = io.Copy(digest, file); errors.Join(err, file.Close()) != nil {
			return false
		}
		digests[index] = digest.Sum(nil)
	}
	return bytes.Equal(digests[0], digests[1])
}

func (d *Destination) HasFile() bool { return d.previous != nil }

func (d *Destination) OpenFile() (*os.File, error) { return d.root.Open(d.name) }

// ResolveLinks returns the name of the existing file without symbolic links, relative to the tree.
func (d *Destination) ResolveLinks() (string, error) { return resolveName(d.root, d.name) }

// ClaimUnchangedFile keeps other keys of the tree from replacing the file, which must still be that of info.
func (d *Destination) ClaimUnchangedFile(info fs.FileInfo) error {
	d.previous = info
	return d.tree.claims.claimFile(d, nil)
}
