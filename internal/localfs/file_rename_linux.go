package localfs

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// renameExclusively renames a file within its directory, and fails with fs.ErrExist if newName exists.
func renameExclusively(root *os.Root, oldName, newName string) error {
	return renameWithFlags(root, oldName, newName, unix.RENAME_NOREPLACE)
}

// exchangeFiles atomically swaps two files of one directory.
func exchangeFiles(root *os.Root, oldName, newName string) error {
	return renameWithFlags(root, oldName, newName, unix.RENAME_EXCHANGE)
}

// renameWithFlags returns errors.ErrUnsupported if the kernel or the file system lacks flags.
func renameWithFlags(root *os.Root, oldName, newName string, flags uint) error {
	directory, err := root.Open(filepath.Dir(newName))
	if err != nil {
		return err
	}
	defer directory.Close()
	descriptor := int(directory.Fd())
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Renameat2(descriptor, filepath.Base(oldName), descriptor, filepath.Base(newName), flags)
	}
	if errors.Is(err, unix.EINVAL) {
		return errors.ErrUnsupported
	} else if err != nil {
		return &os.LinkError{Op: "rename", Old: oldName, New: newName, Err: err}
	}
	return nil
}
