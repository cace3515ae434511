package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/disk"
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

// checkOwner refuses a directory whose markers name a server or cluster other than expected. The shares of another server would
// fail their fingerprints, and those of another cluster would count as abandoned.
func (s *Store) checkOwner(kind string, owners []string, expected string) error {
	if index := slices.IndexFunc(owners, func(owner string) bool { return owner != expected }); index >= 0 {
		return errcode.New(errcode.Config, "%s holds the shares of %s %s, not of %s; return the disk to that %[2]s, or erase it",
			s.options.Directory, kind, owners[index], expected)
	}
	return nil
}

// markOwners creates the markers that the directory lacks. A disk without a free inode gets that of the cluster at a later start.
func (s *Store) markOwners(listing *directoryListing) error {
	if len(listing.servers) == 0 {
		if err := s.createMarker(s.getPath(serverNameFormat, s.options.Server)); err != nil {
			return err
		}
	}
	if len(listing.clusterIDs) == 0 && s.options.ClusterID != "" {
		if err := s.createMarker(s.getPath(clusterNameFormat, s.options.ClusterID)); !disk.IsSpaceError(err) {
			return err
		}
	}
	return nil
}

// ListCatalogOrigins returns the catalogs to which the shares belong. There are several only if directories were merged.
func (s *Store) ListCatalogOrigins() []topology.CatalogOrigin { return slices.Clone(s.catalogOrigins) }

// BindCatalog durably makes origin the only result of ListCatalogOrigins; 0 leaves none. Calls of the two must not overlap.
func (s *Store) BindCatalog(origin topology.CatalogOrigin) error {
	var bound []topology.CatalogOrigin
	if origin != 0 {
		bound = append(bound, origin)
	}
	if slices.Equal(s.catalogOrigins, bound) {
		return nil
	}
	for _, previous := range s.catalogOrigins {
		if err := s.fs.RemoveAll(s.getPath(catalogNameFormat, uint64(previous))); err != nil {
			return err
		}
	}
	if s.catalogOrigins = nil; origin != 0 {
		if err := s.createMarker(s.getPath(catalogNameFormat, uint64(origin))); err != nil {
			return err
		}
	}
	s.catalogOrigins = bound
	return s.directory.Sync()
}

// pinnedFile is a file that the store keeps open, so that no other file can get its inode. The zero value, which a file
// system in memory gives, is never replaced.
type pinnedFile struct {
	path string
	info fs.FileInfo
}

// pinFile identifies the file at path, which the store has just opened.
func (s *Store) pinFile(path string) (pinnedFile, error) {
	if s.directory.Fd() == vfs.InvalidFd {
		return pinnedFile{}, nil
	}
	info, err := os.Stat(path)
	return pinnedFile{path, info}, err
}

var errReplaced = errors.New("another file has taken its name")

// checkFile fails unless the path still names the pinned file, and that has at least minLength bytes.
func (p pinnedFile) checkFile(minLength int64) error {
	if p.info == nil {
		return nil
	}
	info, err := os.Stat(p.path)
	switch {
	case err != nil:
		return err
	case !os.SameFile(info, p.info):
		return &fs.PathError{Op: "check", Path: p.path, Err: errReplaced}
	case info.Size() < minLength:
		return fmt.Errorf("%s has %d of %d bytes", p.path, info.Size(), minLength)
	}
	return nil
}

func (s *Store) pinDirectory() (err error) {
	if s.pinnedDirectory, err = s.pinFile(s.options.Directory); err == nil {
		s.pinnedLock, err = s.pinFile(s.getPath(lockName))
	}
	return err
}

// checkNotReplaced fails if the directory was emptied, replaced, filled again or covered by a mount since Open.
func (s *Store) checkNotReplaced() error {
	s.formatMutex.Lock()
	_, err := s.fs.Stat(s.getMarkerPath(s.formatVersion))
	s.formatMutex.Unlock()
	if !errors.Is(err, fs.ErrNotExist) {
		if err = errors.Join(s.pinnedDirectory.checkFile(0), s.pinnedLock.checkFile(0)); !errors.Is(err, errReplaced) {
			return nil
		}
	}
	return fmt.Errorf("the share directory was emptied or replaced while the server ran: %w", err)
}
