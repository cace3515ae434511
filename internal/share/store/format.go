package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/vfsfile"
)

const (
	// FormatVersion is the newest version of the data directory's layout, records and shares.
	FormatVersion = 4
	// previousFormatVersion is that of a directory until its first extent, so that the previous release can still open it.
	previousFormatVersion = 3
	// oldestFormatVersion is the first that was released.
	oldestFormatVersion = 2
)

// checkFormat gives a new directory its marker.
func (s *Store) checkFormat(listing *directoryListing) error {
	switch s.formatVersion = listing.formatVersion; {
	case listing.markerName == "":
		s.diskID, s.formatVersion = topology.DiskID(drawNumber()), previousFormatVersion
		return s.createMarker(s.getMarkerPath(s.formatVersion))
	case s.formatVersion == oldestFormatVersion:
		return errcode.New(errcode.Config, "%s has format version %d of release 0.1.0, and is unchanged; "+
			"convert it with 'coset migrate' (docs/upgrading.md), or run that release", s.options.Directory, s.formatVersion)
	case s.formatVersion < oldestFormatVersion || s.formatVersion > FormatVersion:
		return errcode.New(errcode.Config, "%s has format version %d, and this release reads %d to %d; install the release that wrote it",
			s.options.Directory, s.formatVersion, oldestFormatVersion, FormatVersion)
	default:
		return nil
	}
}

func (s *Store) getMarkerPath(version uint64) string {
	return s.getPath(markerNameFormat, version, uint64(s.diskID))
}

// raiseFormat must precede the first write of anything that the previous release would take for damage, and erase.
func (s *Store) raiseFormat() error {
	if s.isFormatRaised.Load() {
		return nil
	}
	s.formatMutex.Lock()
	defer s.formatMutex.Unlock()
	if s.formatVersion != FormatVersion {
		if err := s.fs.Rename(s.getMarkerPath(s.formatVersion), s.getMarkerPath(FormatVersion)); err != nil {
			return err
		}
		s.formatVersion = FormatVersion
	}
	err := s.directory.Sync()
	s.isFormatRaised.Store(err == nil)
	return err
}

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
				err = files.Rename(path, files.PathJoin(directory, fmt.Sprintf(markerNameFormat, previousFormatVersion, diskID)))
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
