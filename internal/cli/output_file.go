package cli

import (
	"cmp"
	"crypto/rand"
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
	path, mode := filepath.Join(root.Name(), name), os.FileMode(0o666)
	previous, statErr := root.Stat(name)
	if statErr == nil {
		mode = 0o600
	}
	temporaryName := filepath.Join(filepath.Dir(name), ".coset-"+rand.Text())
	file, err := root.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return fmt.Errorf("create %q: %w", path, err)
	}
	if statErr == nil {
		if err = cmp.Or(copyOwner(file, previous), copyAccessList(file, path), file.Chmod(previous.Mode().Perm())); err != nil {
			err = fmt.Errorf("keep the group and mode of %q; remove it, or name another file: %w", path, err)
		}
	}
	if err == nil {
		err = write(&newFile{file: file})
	}
	if err == nil {
		err = file.Sync()
	}
	if err = cmp.Or(err, file.Close()); err == nil {
		err = root.Rename(temporaryName, name)
	}
	if err != nil {
		_ = root.Remove(temporaryName)
	}
	return err
}
