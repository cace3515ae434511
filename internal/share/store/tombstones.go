package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/disk"
	"github.com/tinmoor/coset/internal/vfsfile"
	"github.com/tinmoor/coset/internal/wait"
)

// The tombstone file is a ring of up to maxTombstoneCount slots. Tombstone n is in slot n % maxTombstoneCount.
//
//	offset  size  field
//	0       4     CRC-32C of the rest
//	4       8     n, little-endian
//	12      32    segment ID
const (
	maxTombstoneCount = 1 << 18
	tombstoneIDOffset = 12
	tombstoneSize     = tombstoneIDOffset + len(segment.ID{})
)

// ErrDead is the cause of the errcode.ErrStale that refuses a write of a segment with a tombstone.
var ErrDead = errors.New("the segment is deleted")

// tombstoneSet holds the newest dead IDs. It only has to outlast the writes that were in progress at a deletion: the catalog
// has later ones erased. So damage to its file loses tombstones and is no error.
type tombstoneSet struct {
	fs        vfs.FS
	path      string
	directory vfs.File
	// loadError is the error with which the file was read.
	loadError error

	// fileMutex guards the file and savedCount, which is the number of the first tombstone that the file lacks.
	fileMutex  wait.Mutex
	savedCount uint64

	// mutex guards the other fields. count is the number of the next tombstone.
	mutex sync.RWMutex
	ring  []segment.ID
	ids   map[segment.ID]struct{}
	count uint64
}

func loadTombstones(files vfs.FS, path string, directory vfs.File) *tombstoneSet {
	t := &tombstoneSet{fs: files, path: path, directory: directory, ids: map[segment.ID]struct{}{}}
	encoded, err := vfsfile.Read(files, path)
	for ; len(encoded) >= tombstoneSize && len(t.ring) < maxTombstoneCount; encoded = encoded[tombstoneSize:] {
		var id segment.ID
		if binary.LittleEndian.Uint32(encoded) == crc32.Checksum(encoded[crc32.Size:tombstoneSize], checksumTable) {
			id = segment.ID(encoded[tombstoneIDOffset:])
			t.ids[id], t.count = struct{}{}, max(t.count, binary.LittleEndian.Uint64(encoded[crc32.Size:])+1)
		}
		t.ring = append(t.ring, id)
	}
	t.ring = append(t.ring, make([]segment.ID, max(0, int(min(t.count, maxTombstoneCount))-len(t.ring)))...)
	if t.loadError = err; err == nil {
		t.savedCount = t.count
	}
	return t
}

func (t *tombstoneSet) hasID(id segment.ID) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	_, exists := t.ids[id]
	return exists
}

// addIDs takes effect at once, and is durable after saveIDs.
func (t *tombstoneSet) addIDs(ids []segment.ID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range ids {
		if _, exists := t.ids[id]; exists {
			continue
		}
		if slot := int(t.count % maxTombstoneCount); slot < len(t.ring) {
			delete(t.ids, t.ring[slot])
			t.ring[slot] = id
		} else {
			t.ring = append(t.ring, id)
		}
		t.ids[id] = struct{}{}
		t.count++
	}
}

// encodeUnsaved returns the slots of the tombstones from number first on. The caller holds fileMutex.
func (t *tombstoneSet) encodeUnsaved() (first uint64, encoded []byte) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	first = max(t.savedCount, t.count-min(t.count, maxTombstoneCount))
	for number := first; number < t.count; number++ {
		body := append(binary.LittleEndian.AppendUint64(nil, number), t.ring[number%maxTombstoneCount][:]...)
		encoded = append(binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(body, checksumTable)), body...)
	}
	return first, encoded
}

func (t *tombstoneSet) saveIDs() error {
	t.fileMutex.Lock()
	defer t.fileMutex.Unlock()
	first, encoded := t.encodeUnsaved()
	if len(encoded) == 0 {
		return nil
	}
	err := t.writeSlots(int(first%maxTombstoneCount), encoded)
	if err == nil {
		t.savedCount = first + uint64(len(encoded)/tombstoneSize)
	} else if !disk.IsSpaceError(err) {
		t.savedCount = 0 // The file may have an unreadable block, so the next call replaces it.
	}
	return err
}

func (t *tombstoneSet) writeSlots(firstSlot int, encoded []byte) (err error) {
	var file vfs.File
	if t.savedCount == 0 {
		file, err = t.fs.Create(t.path, vfs.WriteCategoryUnspecified)
	} else {
		file, err = t.fs.OpenReadWrite(t.path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return err
	}
	lengthBeforeWrap := min(len(encoded), (maxTombstoneCount-firstSlot)*tombstoneSize)
	_, err = file.WriteAt(encoded[:lengthBeforeWrap], int64(firstSlot*tombstoneSize))
	if err == nil && lengthBeforeWrap < len(encoded) {
		_, err = file.WriteAt(encoded[lengthBeforeWrap:], 0)
	}
	if err = errors.Join(err, file.SyncData(), file.Close()); err != nil || t.savedCount > 0 {
		return err
	}
	return t.directory.Sync()
}

func (t *tombstoneSet) clearIDs() error {
	t.fileMutex.Lock()
	defer t.fileMutex.Unlock()
	t.mutex.Lock()
	t.ring, t.ids, t.count, t.savedCount = nil, map[segment.ID]struct{}{}, 0, 0
	t.mutex.Unlock()
	if err := t.fs.Remove(t.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return t.directory.Sync()
}

// IsDead reports whether id has a tombstone. The store keeps the newest 262,144.
func (s *Store) IsDead(id segment.ID) bool { return s.tombstones.hasID(id) }

// ClearTombstones durably removes all tombstones. A restored or recovered catalog may list a dead segment as live again.
func (s *Store) ClearTombstones() error { return s.tombstones.clearIDs() }

func (s *Store) checkNotDead(id segment.ID) error {
	if s.IsDead(id) {
		return errcode.New(errcode.Stale, "write a share of segment %s: %w", id, ErrDead)
	}
	return nil
}
