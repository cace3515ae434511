// Package tombstone keeps the IDs of the newest dead segments, whose writes the store refuses.
package tombstone

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/disk"
	"github.com/tinmoor/coset/internal/vfsfile"
	"github.com/tinmoor/coset/internal/wait"
)

// The tombstone file is a ring of up to MaxCount slots. Tombstone n is in slot n % MaxCount.
//
//	offset  size  field
//	0       4     CRC-32C of the rest
//	4       8     n, little-endian
//	12      32    segment ID
const (
	MaxCount = 1 << 18
	idOffset = 12
	slotSize = idOffset + len(segment.ID{})
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Set holds the newest dead IDs. It only has to outlast the writes that were in progress at a deletion: the catalog
// has later ones erased. So damage to its file loses tombstones and is no error.
type Set struct {
	fs        vfs.FS
	path      string
	directory vfs.File

	// fileMutex guards the file and savedCount, which is the number of the first tombstone that the file lacks.
	fileMutex  wait.Mutex
	savedCount uint64

	// mutex guards the other fields. count is the number of the next tombstone.
	mutex sync.RWMutex
	ring  []segment.ID
	ids   map[segment.ID]struct{}
	count uint64
}

// Load returns the error with which it read the file too. The set is usable after any error.
func Load(files vfs.FS, path string, directory vfs.File) (*Set, error) {
	t := &Set{fs: files, path: path, directory: directory, ids: map[segment.ID]struct{}{}}
	encoded, err := vfsfile.Read(files, path)
	for ; len(encoded) >= slotSize && len(t.ring) < MaxCount; encoded = encoded[slotSize:] {
		var id segment.ID
		if binary.LittleEndian.Uint32(encoded) == crc32.Checksum(encoded[crc32.Size:slotSize], checksumTable) {
			id = segment.ID(encoded[idOffset:])
			t.ids[id], t.count = struct{}{}, max(t.count, binary.LittleEndian.Uint64(encoded[crc32.Size:])+1)
		}
		t.ring = append(t.ring, id)
	}
	t.ring = append(t.ring, make([]segment.ID, max(0, int(min(t.count, MaxCount))-len(t.ring)))...)
	if err == nil {
		t.savedCount = t.count
	}
	return t, err
}

// HasID reports whether id has a tombstone.
func (t *Set) HasID(id segment.ID) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	_, exists := t.ids[id]
	return exists
}

// AddIDs takes effect at once, and is durable after SaveIDs.
func (t *Set) AddIDs(ids []segment.ID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range ids {
		if _, exists := t.ids[id]; exists {
			continue
		}
		if slot := int(t.count % MaxCount); slot < len(t.ring) {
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
func (t *Set) encodeUnsaved() (first uint64, encoded []byte) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	first = max(t.savedCount, t.count-min(t.count, MaxCount))
	for number := first; number < t.count; number++ {
		body := append(binary.LittleEndian.AppendUint64(nil, number), t.ring[number%MaxCount][:]...)
		encoded = append(binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(body, checksumTable)), body...)
	}
	return first, encoded
}

// SaveIDs makes the tombstones durable.
func (t *Set) SaveIDs() error {
	t.fileMutex.Lock()
	defer t.fileMutex.Unlock()
	first, encoded := t.encodeUnsaved()
	if len(encoded) == 0 {
		return nil
	}
	err := t.writeSlots(int(first%MaxCount), encoded)
	if err == nil {
		t.savedCount = first + uint64(len(encoded)/slotSize)
	} else if !disk.IsSpaceError(err) {
		t.savedCount = 0 // The file may have an unreadable block, so the next call replaces it.
	}
	return err
}

func (t *Set) writeSlots(firstSlot int, encoded []byte) (err error) {
	var file vfs.File
	if t.savedCount == 0 {
		file, err = t.fs.Create(t.path, vfs.WriteCategoryUnspecified)
	} else {
		file, err = t.fs.OpenReadWrite(t.path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return err
	}
	lengthBeforeWrap := min(len(encoded), (MaxCount-firstSlot)*slotSize)
	_, err = file.WriteAt(encoded[:lengthBeforeWrap], int64(firstSlot*slotSize))
	if err == nil && lengthBeforeWrap < len(encoded) {
		_, err = file.WriteAt(encoded[lengthBeforeWrap:], 0)
	}
	if err = errors.Join(err, file.SyncData(), file.Close()); err != nil || t.savedCount > 0 {
		return err
	}
	return t.directory.Sync()
}

// ClearIDs durably removes all tombstones.
func (t *Set) ClearIDs() error {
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
