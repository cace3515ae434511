// Package statefile keeps a short value in a file of one sector, which is overwritten in place and so needs no free space.
package statefile

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/vfsfile"
)

// A file has fileSize bytes: the CRC-32C of the rest, the length of the value in 4 bytes, the value (CBOR) and zeros.
const (
	fileSize   = 512
	headerSize = 8
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Save writes value without a sync. After a crash Load may find an older value or none.
func Save(files vfs.FS, path string, value any) error {
	encoded, sector := codec.Marshal(value), make([]byte, fileSize)
	if copy(sector[headerSize:], encoded) < len(encoded) {
		panic("statefile: the value of " + path + " does not fit in a sector")
	}
	binary.LittleEndian.PutUint32(sector[crc32.Size:], uint32(len(encoded)))
	binary.LittleEndian.PutUint32(sector, crc32.Checksum(sector[crc32.Size:], checksumTable))
	file, err := files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(sector, 0); err != nil {
		_ = files.Remove(path) // Its block may be unreadable, which would fail every later write of a part of it.
	}
	return errors.Join(err, file.Close())
}

// Load returns the value that Save wrote, or the zero value if there is no valid one.
func Load[Value any](files vfs.FS, path string) Value {
	var value Value
	sector, err := vfsfile.Read(files, path)
	if err != nil || len(sector) != fileSize || binary.LittleEndian.Uint32(sector) != crc32.Checksum(sector[crc32.Size:], checksumTable) {
		return value
	}
	length := min(binary.LittleEndian.Uint32(sector[crc32.Size:]), fileSize-headerSize)
	if codec.Unmarshal(sector[headerSize:][:length], &value) != nil {
		return *new(Value)
	}
	return value
}
