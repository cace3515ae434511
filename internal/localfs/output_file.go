package localfs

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

// FileAttributes is what an output file gets besides its contents.
type FileAttributes struct {
	// Mode, less the umask, applies unless the file replaces another.
	Mode os.FileMode
	// ModifiedAt is zero for the time of the last write.
	ModifiedAt time.Time
	// Version, unless zero, goes into the download record.
	Version coset.VersionID
}

// temporaryFile is a locked temporary file that is written sequentially, and then replaces its destination.
type temporaryFile struct {
	FileAttributes
	Destination
	temporaryName string
	file          *os.File
	dirtyBytes    int
}

func (f *temporaryFile) Write(data []byte) (int, error) {
	count, err := f.file.Write(data)
	if f.dirtyBytes += count; f.dirtyBytes >= writebackInterval {
		f.dirtyBytes = 0
		startWriteback(f.file)
	}
	return count, err
}

// ReplaceFile writes and syncs a temporary file and renames it to name, so that name has its previous or its new
// contents, also after a power loss. It keeps the mode, group and access control list of a file that it replaces.
func ReplaceFile(target Destination, attributes FileAttributes, write func(io.Writer) error) error {
	file := &temporaryFile{FileAttributes: attributes, Destination: target}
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
func (f *temporaryFile) open() (err error) {
	path, previous, creationMode := f.getPath(), f.previous, f.Mode|ownerAccess
	if previous != nil {
		f.Mode, creationMode = previous.Mode().Perm(), ownerAccess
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
		if err := cmp.Or(copyOwner(f.file, previous), copyAccessList(f.file, path), f.file.Chmod(f.Mode|ownerAccess)); err != nil {
			return errors.Join(fmt.Errorf("keep the group and mode of %q; remove it, or name another file: %w", path, err), f.file.Close())
		}
	}
	return nil
}

// finish closes the file. Unless writeErr is set, it first syncs it, sets its attributes and renames it. The lock outlasts the rename.
func (f *temporaryFile) finish(writeErr error) error {
	defer f.file.Close()
	if writeErr != nil {
		return writeErr
	}
	// A network file system sets the modification time when it writes the pages back.
	err := f.file.Sync()
	if err == nil && !f.ModifiedAt.IsZero() {
		// Some drivers of exFAT set neither time unless both are given.
		err = f.root.Chtimes(f.temporaryName, time.Now(), f.ModifiedAt)
	}
	if err != nil {
		return err
	}
	if f.Version != (coset.VersionID{}) {
		writeDownloadRecord(f.file, f.Version)
	}
	if info, err := f.file.Stat(); err == nil && f.Mode&ownerAccess != ownerAccess {
		// A file system without modes, such as FAT, may refuse.
		_ = f.file.Chmod(info.Mode().Perm() &^ (ownerAccess &^ f.Mode))
	}
	return f.replaceWith(f.temporaryName)
}

// PreallocateOutput reserves size bytes if output is the writer of ReplaceFile.
func PreallocateOutput(output io.Writer, size int64) {
	if file, isFile := output.(*temporaryFile); isFile {
		preallocateFile(file.file, size)
	}
}
