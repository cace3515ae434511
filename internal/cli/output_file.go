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

// preallocatingFile is a new, empty regular file whose space may be reserved before it is written.
type preallocatingFile struct{ *os.File }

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

// replaceFile writes a temporary file and renames it to name, so that name never has partial contents.
// It keeps the permissions of a file that it replaces. Like cp, it does not wait for the disk.
func replaceFile(root *os.Root, name string, write func(io.Writer) error) error {
	mode := os.FileMode(0o666)
	if info, err := root.Stat(name); err == nil {
		mode = info.Mode().Perm()
	}
	temporaryName := filepath.Join(filepath.Dir(name), ".coset-"+rand.Text())
	file, err := root.OpenFile(temporaryName, os.O_RDWR|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return fmt.Errorf("create %q: %w", filepath.Join(root.Name(), name), err)
	}
	if err = cmp.Or(write(preallocatingFile{file}), file.Close()); err == nil {
		err = root.Rename(temporaryName, name)
	}
	if err != nil {
		_ = root.Remove(temporaryName)
	}
	return err
}
