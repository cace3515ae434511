package store

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/segment"
	"github.com/tinmoor/coset/internal/topology"
)

// FormatVersion is the version of the data directory's layout, records and shares.
const FormatVersion = 3

// The directory's files. The two markers are empty, so that bit rot cannot change the format version, the disk ID or the server.
const (
	markerNameFormat  = "format-%d-disk-%016x"
	serverNameFormat  = "server-%s"
	logNameFormat     = "log-%010d-%08x"
	summaryNameFormat = "summary-%010d-%08x"
	shareNameFormat   = "share-%016x"
	lockName          = "lock"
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

// Open locks the directory and loads the index. It refuses a directory of a newer format or of another server with
// errcode.ErrConfig.
// Every share that it indexes is durable, even if the previous process was killed before its fsync.
func Open(options Options) (*Store, error) {
	options.InlineLength = min(cmp.Or(options.InlineLength, maxInlineLength), maxInlineLength)
	s := &Store{
		options:  options,
		index:    map[segment.ID]entry{},
		logs:     map[*logFile]struct{}{},
		stagings: map[stagingKey]*staging{},
	}
	if err := createDirectory(options.FS, options.Directory); err != nil {
		return nil, err
	}
	var err error
	if s.lock, err = options.FS.Lock(s.getPath(lockName)); err != nil {
		return nil, fmt.Errorf("lock %s (is another server using it?): %w", options.Directory, err)
	}
	if s.directory, err = options.FS.OpenDir(options.Directory); err != nil {
		return nil, errors.Join(err, s.lock.Close())
	}
	if err := s.load(); err != nil {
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

func (s *Store) load() error {
	names, err := s.options.FS.List(s.options.Directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	var logs []*logFile
	var server string
	// isReferenced has a key for each share file.
	isReferenced := map[uint64]bool{}
	unusedSummaryPaths := map[string]bool{}
	for _, name := range names {
		var number uint64
		var salt uint32
		switch {
		case scanName(name, shareNameFormat, &number):
			isReferenced[number] = false
		case scanName(name, logNameFormat, &s.lastLogNumber, &salt):
			logs = append(logs, &logFile{path: s.getPath("%s", name), number: s.lastLogNumber, salt: salt})
		case scanName(name, summaryNameFormat, &number, &salt):
			unusedSummaryPaths[s.getPath("%s", name)] = true
		case scanName(name, serverNameFormat, &server) && server != s.options.Server.String():
			// Its shares would fail their fingerprints at this share index and be erased.
			return errcode.New(errcode.Config, "%s holds the shares of server %s, not of %s; return the disk to that server, or erase it",
				s.options.Directory, server, s.options.Server)
		case scanName(name, markerNameFormat, &number, &s.disk):
			if err := s.upgradeFormat(name, number); err != nil {
				return err
			}
		}
	}
	if s.disk == 0 {
		s.disk = topology.DiskID(drawNumber())
		if err := s.createMarker(s.getMarkerPath()); err != nil {
			return err
		}
	}
	if server == "" {
		if err := s.createMarker(s.getPath(serverNameFormat, s.options.Server)); err != nil {
			return err
		}
	}
	for index, log := range logs {
		log.hasSummary = unusedSummaryPaths[s.getSummaryPath(log)]
		delete(unusedSummaryPaths, s.getSummaryPath(log))
		if err := s.loadLog(log, index == len(logs)-1, isReferenced); err != nil {
			return fmt.Errorf("load %s: %w", log.path, err)
		}
	}
	unusedPaths := slices.Collect(maps.Keys(unusedSummaryPaths))
	for number, isReferenced := range isReferenced {
		if !isReferenced {
			unusedPaths = append(unusedPaths, s.getPath(shareNameFormat, number))
		}
	}
	for _, path := range unusedPaths {
		if err := s.options.FS.Remove(path); err != nil {
			return err
		}
	}
	return s.directory.Sync()
}

// upgradeFormat brings a directory of the given format version to FormatVersion.
func (s *Store) upgradeFormat(markerName string, version uint64) error {
	switch {
	case version > FormatVersion:
		return errcode.New(errcode.Config, "%s has format version %d, and this release reads up to %d; install a newer release",
			s.options.Directory, version, FormatVersion)
	case version < FormatVersion:
		// Each version is a subset of the next. Older releases must refuse the directory now, or they would erase new records.
		return s.options.FS.Rename(s.getPath("%s", markerName), s.getMarkerPath())
	}
	return nil
}

func (s *Store) getMarkerPath() string {
	return s.getPath(markerNameFormat, FormatVersion, uint64(s.disk))
}

func (s *Store) createMarker(path string) error {
	marker, err := s.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return marker.Close()
}

func scanName(name, nameFormat string, fields ...any) bool {
	_, err := fmt.Sscanf(name, nameFormat, fields...)
	return err == nil
}

// loadLog indexes the records of log and erases everything else in it. Only the newest log can end in a torn batch, so
// only its shares are verified here; scrubbing verifies the others.
func (s *Store) loadLog(log *logFile, isNewest bool, isReferenced map[uint64]bool) (err error) {
	if log.file, err = s.options.FS.OpenReadWrite(log.path, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	s.logs[log] = struct{}{}
	status, err := log.file.Stat()
	if err != nil {
		return err
	}
	var rejected []extent
	var share []byte
	garbage, err := s.visitRecords(log, status.Size(), func(record record) error {
		entry := &record.entry
		log.size = int64(entry.recordOffset) + int64(entry.recordLength)
		// A repeated record is the copy that an interrupted compaction made.
		_, isRepeated := s.index[record.id]
		_, isValid := isReferenced[entry.fileNumber]
		if entry.fileNumber == 0 && isNewest {
			share = slices.Grow(share, entry.getInlineLength())
			isValid = s.readEntry(record.id, entry, share[:entry.shareLength], 0) == nil
		} else if entry.fileNumber == 0 {
			isValid = true
		}
		if isRepeated || !isValid {
			rejected = append(rejected, extent{int64(entry.recordOffset), log.size})
			return nil
		}
		if entry.fileNumber != 0 {
			isReferenced[entry.fileNumber] = true
		}
		s.setEntry(record.id, *entry)
		return nil
	})
	if err != nil {
		return err
	}
	log.holeBytes = max(0, log.size-getAllocatedSize(status))
	garbage = append(garbage, rejected...)
	for _, extent := range garbage {
		if err := s.eraseExtent(log, extent); err != nil {
			return err
		}
	}
	if !isNewest && len(garbage) == 0 {
		return nil
	}
	return log.file.SyncData()
}

// visitRecords is log.scan, from the log's summary if that is valid.
func (s *Store) visitRecords(log *logFile, size int64, visit func(record) error) (garbage []extent, err error) {
	records, isValid := s.readSummary(log, size)
	if !isValid {
		if err := s.removeSummary(log); err != nil {
			return nil, err
		}
		return log.scan(size, visit)
	}
	for _, record := range records {
		if err := visit(record); err != nil {
			return nil, err
		}
	}
	return nil, nil
}
