package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/vfsfile"
)

// A state file has stateSize bytes: the CRC-32C of the rest, the length of the value in 4 bytes, the value (CBOR) and zeros.
// It is overwritten in place, which needs no free space.
const (
	stateSize       = 512
	stateHeaderSize = 8
)

// SaveState keeps a short value, such as the cursor of a background task, beside the shares. After a crash LoadState
// may find an older value or none.
func (s *Store) SaveState(name string, value any) error {
	encoded, sector := codec.Marshal(value), make([]byte, stateSize)
	if copy(sector[stateHeaderSize:], encoded) < len(encoded) {
		panic("store: the state " + name + " does not fit in a sector")
	}
	binary.LittleEndian.PutUint32(sector[crc32.Size:], uint32(len(encoded)))
	binary.LittleEndian.PutUint32(sector, crc32.Checksum(sector[crc32.Size:], checksumTable))
	path := s.getPath(stateNameFormat, name)
	file, err := s.openForWriting(path)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(sector, 0); err != nil {
		_ = s.fs.Remove(path) // Its block may be unreadable, which would fail every later write of a part of it.
	}
	return errors.Join(err, file.Close())
}

// LoadState returns the value that SaveState kept, or the zero value if there is no valid one.
func LoadState[Value any](s *Store, name string) Value {
	var value Value
	sector, err := vfsfile.Read(s.fs, s.getPath(stateNameFormat, name))
	if err != nil || len(sector) != stateSize || binary.LittleEndian.Uint32(sector) != crc32.Checksum(sector[crc32.Size:], checksumTable) {
		return value
	}
	length := min(binary.LittleEndian.Uint32(sector[crc32.Size:]), stateSize-stateHeaderSize)
	if codec.Unmarshal(sector[stateHeaderSize:][:length], &value) != nil {
		return *new(Value)
	}
	return value
}

// MarkDelete is that of deletemark.File.
func (s *Store) MarkDelete(bucket string, backupSequence uint64) error {
	return classifyDiskError(s.deleteMarks.MarkDelete(bucket, backupSequence))
}

// ListMarkedBuckets is that of deletemark.File.
func (s *Store) ListMarkedBuckets(backupSequence uint64) ([]string, error) {
	buckets, err := s.deleteMarks.ListMarkedBuckets(backupSequence)
	return buckets, classifyDiskError(err)
}
