package cli

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/tinmoor/coset/internal/errcode"
)

// writebackInterval is the number of bytes after which a new file's pages start for the disk, so that its Sync has little left.
const writebackInterval = 16 << 20

// newFile is a temporary regular file that is written sequentially.
type newFile struct {
	file       *os.File
	dirtyBytes int
}

func (f *newFile) Write(data []byte) (int, error) {
	count, err := f.file.Write(data)
	if f.dirtyBytes += count; f.dirtyBytes >= writebackInterval {
		f.dirtyBytes = 0
		startWriteback(f.file)
	}
	return count, err
}

// writeOutputFile calls write for the file that the user named. A device or a pipe is written
// directly; a regular file, or the target of a link to one, is replaced atomically.
func writeOutputFile(path string, write func(io.Writer) error) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		enlargePipe(file)
		return cmp.Or(write(file), file.Close())
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	directory, name := filepath.Split(path)
	if name == "" {
		return errcode.New(errcode.NotFound, "directory %q does not exist", path)
	}
	return replaceFileIn(cmp.Or(directory, "."), name, write)
}

func replaceFileIn(directory, name string, write func(io.Writer) error) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	return replaceFile(root, name, write)
}

// replaceFile writes and syncs a temporary file and renames it to name, so that name has its previous or its new
// contents, also after a power loss. It keeps the mode, group and access control list of a file that it replaces.
func replaceFile(root *os.Root, name string, write func(io.Writer) error) error {
	temporaryName := filepath.Join(filepath.Dir(name), temporaryPrefix+rand.Text())
	file, err := openReplacement(root, name, temporaryName, os.O_CREATE|os.O_EXCL)
	if err == nil {
		err = file.finish(root, temporaryName, name, write(file))
	}
	if err != nil {
		_ = root.Remove(temporaryName)
	}
	return err
}

// openReplacement opens temporaryName for writing, and gives it the permissions of name if that exists.
func openReplacement(root *os.Root, name, temporaryName string, flags int) (*newFile, error) {
	path, mode := filepath.Join(root.Name(), name), os.FileMode(0o666)
	previous, statErr := root.Stat(name)
	if statErr == nil {
		mode = 0o600
	}
	file, err := root.OpenFile(temporaryName, os.O_WRONLY|flags, mode)
	if err != nil {
		return nil, fmt.Errorf("create %q: %w", path, err)
	}
	if statErr == nil {
		if err := cmp.Or(copyOwner(file, previous), copyAccessList(file, path), file.Chmod(previous.Mode().Perm())); err != nil {
			return nil, errors.Join(fmt.Errorf("keep the group and mode of %q; remove it, or name another file: %w", path, err), file.Close())
		}
	}
	return &newFile{file: file}, nil
}

// finish closes the file. Unless writeErr is set, it first syncs it, and then renames it from temporaryName to name.
func (f *newFile) finish(root *os.Root, temporaryName, name string, writeErr error) error {
	if writeErr != nil {
		return cmp.Or(writeErr, f.file.Close())
	}
	if err := cmp.Or(f.file.Sync(), f.file.Close()); err != nil {
		return err
	}
	return root.Rename(temporaryName, name)
}
