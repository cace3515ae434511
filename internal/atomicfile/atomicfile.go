// Package atomicfile replaces files atomically and durably.
package atomicfile

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

// Write replaces the file at path with data. After a crash, the file has
// either its previous contents or data.
func Write(path string, data []byte, mode fs.FileMode) error {
	return WriteFrom(path, mode, func(file io.Writer) error {
		_, err := file.Write(data)
		return err
	})
}

// WriteFrom is Write for contents that write produces. If write fails, the file is unchanged.
func WriteFrom(path string, mode fs.FileMode, write func(io.Writer) error) error {
	directory := filepath.Dir(path)
	file, err := os.CreateTemp(directory, "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	if err = errors.Join(write(file), file.Chmod(mode), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return syncDirectory(directory)
}

// Rename durably gives the file at path another name in the same directory.
func Rename(path, newPath string) error {
	if err := os.Rename(path, newPath); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(newPath))
}

func syncDirectory(path string) error {
	if runtime.GOOS == "windows" {
		return nil // Windows cannot flush a directory handle.
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
