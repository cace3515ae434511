// Package vfsfile reads and replaces whole files on a server's vfs.FS. It is apart from atomicfile, which clients import.
package vfsfile

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Replace writes the file at path atomically and durably. The caller serializes the writes of one path.
func Replace(files vfs.FS, path string, data []byte) error {
	return ReplaceFrom(files, path, func(destination io.Writer) error {
		_, err := destination.Write(data)
		return err
	})
}

// ReplaceFrom is Replace with the bytes that write produces. If write fails, the file at path is unchanged.
func ReplaceFrom(files vfs.FS, path string, write func(io.Writer) error) error {
	file, err := files.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(write(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := files.Rename(path+".new", path); err != nil {
		return err
	}
	return SyncDirectory(files, files.PathDir(path))
}

// Read returns the contents of path, or its readable prefix with an error.
func Read(files vfs.FS, path string) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(files vfs.FS, path string) error {
	directory, err := files.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
