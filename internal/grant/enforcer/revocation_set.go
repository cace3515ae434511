package enforcer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/vfsfile"
	"github.com/tinmoor/coset/internal/wait"
)

// The file is a series of records, each of which is valid or skipped by itself:
//
//	| bucket, padded with zeros: 64 | grant ID: 16 | expiry in Unix seconds: 8 | CRC-32 of these: 4 |
const (
	fileName       = "revoked-grants"
	bucketSize     = 64
	expiryOffset   = bucketSize + len(grant.ID{})
	checksumOffset = expiryOffset + 8
	recordSize     = checksumOffset + 4

	// maxRevocationCount bounds a server's memory for revocations at about 150 MB.
	maxRevocationCount = 1_000_000
	revocationPageSize = 8192
)

// RevocationSet holds the revoked grants that one server knows, until they have expired. It is safe for concurrent use.
type RevocationSet struct {
	files vfs.FS
	path  string

	// writeMutex serializes the changes. It guards the two fields below it.
	writeMutex wait.Mutex
	// storedCount is the number of revocations that the file has.
	storedCount int
	// needsRewrite is set unless the file has exactly those.
	needsRewrite bool

	mutex       sync.RWMutex
	revocations []grant.Revocation
	// byBucket holds the latest expiry of each. A lying catalog may have stated an earlier one than the administrator.
	byBucket map[string]map[grant.ID]int64
	// generation changes when revocations loses an element.
	generation uint64
}

// OpenRevocationSet reads the set in directory. With an error, the result has the readable revocations.
func OpenRevocationSet(files vfs.FS, directory string) (*RevocationSet, error) {
	set := &RevocationSet{files: files, path: files.PathJoin(directory, fileName)}
	contents, err := vfsfile.Read(files, set.path)
	var loaded []grant.Revocation
	for record := range slices.Chunk(contents, recordSize) {
		if len(record) == recordSize && binary.BigEndian.Uint32(record[checksumOffset:]) == crc32.ChecksumIEEE(record[:checksumOffset]) {
			loaded = append(loaded, grant.Revocation{
				Bucket: string(bytes.TrimRight(record[:bucketSize], "\x00")), ID: grant.ID(record[bucketSize:]),
				ExpiresAt: int64(binary.BigEndian.Uint64(record[expiryOffset:])),
			})
		}
	}
	// The last process may not have synced what it wrote, so the first Add writes the file again.
	set.replaceRevocations(loaded)
	if errors.Is(err, fs.ErrNotExist) {
		return set, nil
	}
	return set, err
}

func encodeRecords(revocations []grant.Revocation) []byte {
	encoded := make([]byte, len(revocations)*recordSize)
	for index, revocation := range revocations {
		record := encoded[index*recordSize:]
		copy(record[:bucketSize], revocation.Bucket)
		copy(record[bucketSize:], revocation.ID[:])
		binary.BigEndian.PutUint64(record[expiryOffset:], uint64(revocation.ExpiresAt))
		binary.BigEndian.PutUint32(record[checksumOffset:], crc32.ChecksumIEEE(record[:checksumOffset]))
	}
	return encoded
}

// replaceRevocations needs writeMutex.
func (s *RevocationSet) replaceRevocations(revocations []grant.Revocation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.revocations, s.byBucket, s.generation, s.needsRewrite = nil, map[string]map[grant.ID]int64{}, rand.Uint64(), true
	for _, revocation := range revocations {
		_ = s.insertLocked(revocation) // These were within the limits.
	}
}

func (s *RevocationSet) insertLocked(revocation grant.Revocation) error {
	ids := s.byBucket[revocation.Bucket]
	switch expiresAt, exists := ids[revocation.ID]; {
	case exists && expiresAt >= revocation.ExpiresAt:
		return nil
	case len(ids) >= 2*grant.MaxBucketGrantCount || len(s.revocations) >= maxRevocationCount:
		return errcode.New(errcode.Quota, "the server has %d revocations, %d of them for bucket %q, and takes no more until some expire",
			len(s.revocations), len(ids), revocation.Bucket)
	case ids == nil:
		ids = map[grant.ID]int64{}
		s.byBucket[revocation.Bucket] = ids
	}
	ids[revocation.ID], s.revocations = revocation.ExpiresAt, append(s.revocations, revocation)
	return nil
}

// Contains reports whether the grant id of bucket is revoked.
func (s *RevocationSet) Contains(bucket string, id grant.ID) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	_, exists := s.byBucket[bucket][id]
	return exists
}

// Add returns nil once revocations are synced. They take effect in this process even if the disk fails.
func (s *RevocationSet) Add(revocations ...grant.Revocation) (err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.mutex.Lock()
	for _, revocation := range revocations {
		if insertErr := s.insertLocked(revocation); insertErr != nil {
			err = insertErr
		}
	}
	s.mutex.Unlock()
	return errors.Join(err, s.syncFile())
}

// syncFile needs writeMutex.
func (s *RevocationSet) syncFile() (err error) {
	if s.needsRewrite {
		err = vfsfile.Replace(s.files, s.path, encodeRecords(s.revocations))
	} else if s.storedCount < len(s.revocations) {
		var file vfs.File
		if file, err = s.files.OpenReadWrite(s.path, vfs.WriteCategoryUnspecified); err == nil {
			_, err = file.WriteAt(encodeRecords(s.revocations[s.storedCount:]), int64(s.storedCount*recordSize))
			err = errors.Join(err, file.Sync(), file.Close())
		}
	}
	s.storedCount, s.needsRewrite = len(s.revocations), err != nil
	return err
}

// RemoveExpired drops the revocations of grants that expired before cutoff.
func (s *RevocationSet) RemoveExpired(cutoff time.Time) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	kept := slices.DeleteFunc(slices.Clone(s.revocations), func(revocation grant.Revocation) bool { return revocation.ExpiresAt < cutoff.Unix() })
	if len(kept) == len(s.revocations) {
		return nil
	}
	s.replaceRevocations(kept)
	return s.syncFile()
}

func (s *RevocationSet) getPage(start int) *shareapi.RevocationPage {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	remaining := s.revocations[min(max(0, start), len(s.revocations)):]
	return &shareapi.RevocationPage{Revocations: remaining[:min(len(remaining), revocationPageSize)], Generation: s.generation}
}
