package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/tinmoor/coset"
)

// writebackInterval is the number of bytes after which a new file's pages start for the disk, so that its Sync has little left.
const writebackInterval = 16 << 20

// ownerAccess is what a temporary file always permits, so that a later download can continue or remove it.
const ownerAccess os.FileMode = 0o600

// fileAttributes is what an output file gets besides its contents.
type fileAttributes struct {
	// mode, less the umask, applies unless the file replaces another.
	mode os.FileMode
	// modifiedAt is zero for the time of the last write.
	modifiedAt time.Time
	// version, unless zero, goes into the download record.
	version coset.VersionID
}

// newFile is a locked temporary file that is written sequentially, and then replaces its destination.
type newFile struct {
	fileAttributes
	destination
	temporaryName string
	file          *os.File
	dirtyBytes    int
}

func (f *newFile) Write(data []byte) (int, error) {
	count, err := f.file.Write(data)
	if f.dirtyBytes += count; f.dirtyBytes >= writebackInterval {
		f.dirtyBytes = 0
		startWriteback(f.file)
	}
	return count, err
}

// replaceFile writes and syncs a temporary file and renames it to name, so that name has its previous or its new
// contents, also after a power loss. It keeps the mode, group and access control list of a file that it replaces.
func replaceFile(target destination, attributes fileAttributes, write func(io.Writer) error) error {
	file := &newFile{fileAttributes: attributes, destination: target}
	err := file.open()
	if err == nil {
		err = file.finish(write(file))
	}
	if err != nil {
		_ = target.root.Remove(file.temporaryName)
	}
	return err
}

// open creates the temporary file unless it is open already, and gives it the permissions of the file that it will replace.
func (f *newFile) open() (err error) {
	path, previous, creationMode := f.getPath(), f.previous, f.mode|ownerAccess
	if previous != nil {
		f.mode, creationMode = previous.Mode().Perm(), ownerAccess
	} else if err := f.root.MkdirAll(filepath.Dir(f.name), 0o777); err != nil {
		return err
	}
	if f.file == nil {
		f.temporaryName = newTemporaryName(f.name)
		if f.file, err = f.root.OpenFile(f.temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, creationMode); err != nil {
			return fmt.Errorf("create %q: %w", path, err)
		}
		tryLockFile(f.file, os.O_WRONLY)
	}
	if previous != nil {
		if err := cmp.Or(copyOwner(f.file, previous), copyAccessList(f.file, path), f.file.Chmod(f.mode|ownerAccess)); err != nil {
			return errors.Join(fmt.Errorf("keep the group and mode of %q; remove it, or name another file: %w", path, err), f.file.Close())
		}
	}
	return nil
}

// finish closes the file. Unless writeErr is set, it first syncs it, sets its attributes and renames it. The lock outlasts the rename.
func (f *newFile) finish(writeErr error) error {
	defer f.file.Close()
	if writeErr != nil {
		return writeErr
	}
	// A network file system sets the modification time when it writes the pages back.
	err := f.file.Sync()
	if err == nil && !f.modifiedAt.IsZero() {
		// Some drivers of exFAT set neither time unless both are given.
		err = f.root.Chtimes(f.temporaryName, time.Now(), f.modifiedAt)
	}
	if err != nil {
		return err
	}
	if f.version != (coset.VersionID{}) {
		writeDownloadRecord(f.file, f.version)
	}
	if info, err := f.file.Stat(); err == nil && f.mode&ownerAccess != ownerAccess {
		// A file system without modes, such as FAT, may refuse.
		_ = f.file.Chmod(info.Mode().Perm() &^ (ownerAccess &^ f.mode))
	}
	return f.replaceWith(f.temporaryName)
}
