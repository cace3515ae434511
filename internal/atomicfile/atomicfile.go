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
