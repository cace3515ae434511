package store

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/deletemark"
	"github.com/tinmoor/coset/internal/share/store/disk"
	"github.com/tinmoor/coset/internal/share/store/diskqueue"
	"github.com/tinmoor/coset/internal/share/store/quarantine"
	"github.com/tinmoor/coset/internal/share/store/rowfile"
	"github.com/tinmoor/coset/internal/share/store/staging"
	"github.com/tinmoor/coset/internal/share/store/tombstone"
	"github.com/tinmoor/coset/internal/topology"
)

// The directory's files. The markers are empty, so that bit rot cannot change the format version, the disk ID or an owner.
const (
	markerNameFormat  = "format-%d-disk-%016x"
	serverNameFormat  = "server-%s"
	clusterNameFormat = "cluster-%s"
	catalogNameFormat = "origin-%016x"
	logNameFormat     = "log-%010d-%08x"
	shareNameFormat   = "share-%016x"
	// incompleteNameFormat is the name of a share file or a quarantined file until all its bytes are durable.
	incompleteNameFormat = "incomplete-%016x"
	keyTableName         = "keys"
	tombstonesName       = "tombstones"
	deleteMarksName      = "delete-marks"
	stateNameFormat      = "state-%s"
	lockName             = "lock"
	indexName            = "index"
	invalidIndexName     = "index-invalid"
	reservedFileName     = "ballast"
)

func (s *Store) getPath(nameFormat string, arguments ...any) string {
	return s.options.FS.PathJoin(s.options.Directory, fmt.Sprintf(nameFormat, arguments...))
}

// drawNumber returns a random number other than zero.
func drawNumber() uint64 {
	var bytes [8]byte
	_, _ = rand.Read(bytes[:]) // Read never returns an error.
	return max(1, binary.LittleEndian.Uint64(bytes[:]))
}

// Open locks the directory and loads the index. It refuses a directory of another format, server or cluster with errcode.ErrConfig.
// Every share that it indexes is durable, even if the previous process was killed before its fsync.
func Open(options Options) (*Store, error) {
	options.InlineLength = min(cmp.Or(options.InlineLength, maxInlineLength), maxInlineLength)
	s := &Store{
		options:        options,
		files:          fileCache{files: map[fileKey]*openFile{}},
		partials:       partialTable{files: map[PartialKey]*partialRows{}},
		unremovedFiles: map[fileKey]struct{}{},
		quarantined:    quarantine.NewList(nil, 0),
	}
	// A write either sees the tombstone of an Erase, or that finds its incomplete share.
	s.stagings = staging.NewTable(s.checkNotDead)
	s.resetEntries()
	s.unrecordedLog = &logFile{number: unrecordedLogNumber}
	s.closedExtents = map[segment.ID]time.Time{}
	if err := createDirectory(options.FS, options.Directory); err != nil {
		return nil, err
	}
	var err error
	if s.lock, err = LockDirectory(options.FS, options.Directory); err != nil {
		return nil, err
	}
	s.monitor = disk.NewMonitor(disk.Options{
		FS: options.FS, Directory: options.Directory, ReservedSpace: options.ReservedSpace, Logger: options.Logger,
	})
	s.fs, s.queue = s.monitor.GetFS(), diskqueue.New(func() time.Duration { return s.monitor.GetHealth().ServiceTime })
	s.deleteMarks = &deletemark.File{
		FS: s.fs, Path: s.getPath(deleteMarksName), IsDamage: s.isDamage, FreeSpace: func() { s.ensureIndexSpace(reservedFileSize) },
	}
	if s.directory, err = s.fs.OpenDir(options.Directory); err != nil {
		return nil, errors.Join(err, s.lock.Close())
	}
	if err := s.loadDirectory(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// createDirectory creates directory and makes its name, and its parent's, durable.
func createDirectory(fs vfs.FS, directory string) error {
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for _, parent := range []string{fs.PathDir(directory), fs.PathDir(fs.PathDir(directory))} {
		file, err := fs.OpenDir(parent)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// directoryListing holds the parsed names of the directory. logs and fileNumbers are in ascending order.
type directoryListing struct {
	servers, clusterIDs      []string
	catalogOrigins           []topology.CatalogOrigin
	markerName               string
	formatVersion            uint64
	logs                     []*logFile
	fileNumbers              []uint64
	incompleteFiles          []fileKey
	quarantined              []quarantine.Share
	rowFiles                 []rowfile.File
	hasIndex, isIndexInvalid bool
}

func (s *Store) listDirectory() (*directoryListing, error) {
	names, err := s.fs.List(s.options.Directory)
	slices.Sort(names)
	listing := new(directoryListing)
	for _, name := range names {
		var number uint64
		var salt uint32
		var owner string
		switch {
		case scanName(name, shareNameFormat, &number):
			listing.fileNumbers = append(listing.fileNumbers, number)
		case scanName(name, logNameFormat, &number, &salt):
			listing.logs = append(listing.logs, s.newLog(number, salt))
		case scanName(name, incompleteNameFormat, &number), scanName(name, rowfile.PartialNameFormat, &number):
			listing.incompleteFiles = append(listing.incompleteFiles, fileKey{name: name})
		case scanName(name, markerNameFormat, &listing.formatVersion, &s.diskID):
			listing.markerName = name
		case scanName(name, serverNameFormat, &owner):
			listing.servers = append(listing.servers, owner)
		case scanName(name, clusterNameFormat, &owner):
			listing.clusterIDs = append(listing.clusterIDs, owner)
		case scanName(name, catalogNameFormat, &number):
			listing.catalogOrigins = append(listing.catalogOrigins, topology.CatalogOrigin(number))
		case name == indexName:
			listing.hasIndex = true
		case name == invalidIndexName:
			listing.isIndexInvalid = true
		default:
			if share, isValid := quarantine.ParseName(name); isValid {
				listing.quarantined = append(listing.quarantined, share)
			} else if file, isValid := rowfile.ParseName(name); isValid {
				listing.rowFiles = append(listing.rowFiles, file)
			}
		}
	}
	return listing, err
}

func (s *Store) newLog(number uint64, salt uint32) *logFile {
	return &logFile{path: s.getPath(logNameFormat, number, salt), number: number, salt: salt}
}

func (s *Store) loadDirectory() error {
	listing, err := s.listDirectory()
	if err != nil {
		return err
	}
	if err := cmp.Or(s.checkOwner("cluster", listing.clusterIDs, s.options.ClusterID),
		s.checkOwner("server", listing.servers, s.options.Server.String()), s.pinDirectory()); err != nil {
		return err
	}
	if err := s.checkFormat(listing); err != nil {
		return err
	}
	if err := errors.Join(s.markOwners(listing), s.renumberLogs(listing)); err != nil {
		return err
	}
	s.catalogOrigins = listing.catalogOrigins
	if err := s.directory.Sync(); err != nil {
		return err
	}
	if s.tombstones, err = tombstone.Load(s.fs, s.getPath(tombstonesName), s.directory); disk.IsAccessError(err) {
		return err
	}
	if err := s.loadKeyTable(); err != nil {
		return err
	}
	if err := s.loadShares(listing); err != nil {
		return err
	}
	s.quarantined = quarantine.NewList(listing.quarantined, LoadState[time.Duration](s, uptimeStateName))
	dead := slices.DeleteFunc(listing.quarantined, func(share quarantine.Share) bool { return !s.IsDead(share.ID) })
	var deadIDs []segment.ID
	for _, file := range listing.rowFiles {
		if s.rowFiles.AddFile(file); s.IsDead(file.ID) {
			deadIDs = append(deadIDs, file.ID)
		}
	}
	_ = s.Erase(Erasure{Dead: deadIDs, Released: dead}) // Compact repeats a failed removal.
	return nil
}

// LockDirectory keeps a server of any release from opening directory, and fails if one has.
func LockDirectory(fs vfs.FS, directory string) (io.Closer, error) {
	lock, err := fs.Lock(fs.PathJoin(directory, lockName))
	if err != nil {
		return nil, fmt.Errorf("lock %s (is another server using it?): %w", directory, err)
	}
	return lock, nil
}

func (s *Store) createMarker(path string) error {
	marker, err := s.createFile(path)
	if err != nil {
		return err
	}
	return marker.Close()
}

func scanName(name, nameFormat string, fields ...any) bool {
	_, err := fmt.Sscanf(name, nameFormat, fields...)
	return err == nil
}

// renumberLogs gives a new number to each log that has its predecessor's, as after the files of two disks were copied into one
// directory. A record does not depend on its log's number, and the index treats a renamed log as removed.
func (s *Store) renumberLogs(listing *directoryListing) error {
	var unique, renamed []*logFile
	for index, log := range listing.logs {
		if index == 0 || listing.logs[index-1].number != log.number {
			unique = append(unique, log)
			continue
		}
		next := s.newLog(listing.logs[len(listing.logs)-1].number+uint64(len(renamed))+1, log.salt)
		if err := s.fs.Rename(log.path, next.path); err != nil {
			return err
		}
		renamed = append(renamed, next)
	}
	listing.logs = slices.Concat(unique, renamed)
	return nil
}
