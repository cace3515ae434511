package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/vfsfile"
)

// summaryPrefix begins the names of format 2's copies of the records of closed logs.
const summaryPrefix = "summary-"

// ConvertFormat lets Open accept a directory of format 2, which the caller has locked. The logs of that format are valid unsealed
// logs, so only the marker changes. Release 0.1.0 then refuses the directory, whose new records it would erase.
func ConvertFormat(files vfs.FS, directory string) error {
	names, err := files.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var version, diskID uint64
	for _, name := range slices.Backward(slices.Sorted(slices.Values(names))) {
		switch path := files.PathJoin(directory, name); {
		case err != nil:
		case strings.HasPrefix(name, summaryPrefix):
			err = files.Remove(path)
		case scanName(name, markerNameFormat, &version, &diskID) && version == oldestFormatVersion:
			// A summary must not outlast the marker, because it would describe a log that has changed.
			if err = vfsfile.SyncDirectory(files, directory); err == nil {
				err = files.Rename(path, files.PathJoin(directory, fmt.Sprintf(markerNameFormat, FormatVersion, diskID)))
			}
		}
	}
	if err != nil {
		return err
	}
	return vfsfile.SyncDirectory(files, directory)
}

// HasCatalogOrigin reports whether directory, which need not exist, has been used under a catalog of format 4 or later.
func HasCatalogOrigin(files vfs.FS, directory string) (bool, error) {
	names, err := files.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return slices.ContainsFunc(names, func(name string) bool { return scanName(name, catalogNameFormat, new(uint64)) }), err
}
