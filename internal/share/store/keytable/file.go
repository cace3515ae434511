package keytable

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/disk"
)

// chunkPageCount is the number of pages in one read or write.
const chunkPageCount = 256

// Load reads the table, which need not exist. damageCount is the number of invalid slots and unreadable pages. Every slot that
// it keeps is durable, even if the previous process was killed before its sync. If only the erasure of the invalid slots fails, it returns the table with that error.
func Load(options Options) (t *Table, damageCount int, err error) {
	t = &Table{options: options, dirtyPages: map[int]struct{}{}, positions: map[segment.ID][]uint32{}}
	err = t.visitStoredPages(func(index int, stored []byte) {
		t.pages = append(t.pages, new([pageSize]byte))
		if copy(t.pages[index][:slotsPerPage*slotSize], stored); len(stored) < pageSize {
			t.dirtyPages[index] = struct{}{}
			damageCount++
		}
	})
	if err != nil {
		return nil, 0, err
	}
	var invalid []uint32
	for position := uint32(len(t.pages) * slotsPerPage); position > 0; {
		position--
		switch loaded := t.getSlot(position); {
		case *loaded == slot{}:
			t.freeSlots = append(t.freeSlots, position)
		case loaded.isValid():
			t.positions[loaded.getID()] = append(t.positions[loaded.getID()], position)
		default:
			invalid = append(invalid, position)
		}
	}
	t.releaseSlots(invalid)
	return t, damageCount + len(invalid), t.flushPages()
}

// visitStoredPages calls visit with each page of the file, in order. An unreadable one is empty, and the last may be short.
func (t *Table) visitStoredPages(visit func(index int, stored []byte)) error {
	file, err := t.options.FS.Open(t.options.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	// After a failed writeback the page cache has slots that the disk lacks.
	if err := file.SyncData(); err != nil {
		return err
	}
	disk.EvictCached(file.Fd())
	info, err := file.Stat()
	if err != nil {
		return err
	}
	storage, length := make([]byte, chunkPageCount*pageSize), min(info.Size(), (MaxSlotCount/slotsPerPage+1)*pageSize)
	defer clear(storage)
	for offset := int64(0); offset < length; offset += int64(len(storage)) {
		chunk := storage[:min(int64(len(storage)), length-offset)]
		chunkErr, index := readFull(file, chunk, offset), int(offset/pageSize)
		for stored := range slices.Chunk(chunk, pageSize) {
			if chunkErr != nil {
				if err := readFull(file, stored, int64(index)*pageSize); err != nil && !t.options.IsDamage(err) {
					return err
				} else if err != nil {
					stored = nil
				}
			}
			visit(index, stored)
			index++
		}
	}
	return nil
}

func readFull(file io.ReaderAt, destination []byte, offset int64) error {
	_, err := io.ReadFull(io.NewSectionReader(file, offset, int64(len(destination))), destination)
	return err
}

// RepairFile writes each page again that the file lacks or has with other bytes, and returns their number.
func (t *Table) RepairFile() (pageCount int, err error) {
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	intactPages := make([]bool, len(t.pages))
	err = t.visitStoredPages(func(index int, stored []byte) {
		if index < len(t.pages) {
			intactPages[index] = slices.Equal(stored, t.pages[index][:])
		}
	})
	if err != nil {
		return 0, err
	}
	for index, isIntact := range intactPages {
		if !isIntact {
			t.dirtyPages[index], t.hasDurableName = struct{}{}, false
			pageCount++
		}
	}
	return pageCount, t.flushPages()
}

// flushPages makes the dirty pages durable. They stay dirty after an error. The caller holds writeMutex.
func (t *Table) flushPages() error {
	if len(t.dirtyPages) == 0 {
		return nil
	}
	file, err := t.options.FS.OpenReadWrite(t.options.Path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(t.writeDirtyPages(file), file.Close()); err != nil {
		return err
	}
	if !t.hasDurableName {
		if err := t.options.Directory.Sync(); err != nil {
			return err
		}
	}
	t.dirtyPages, t.hasDurableName = map[int]struct{}{}, true
	return nil
}

func (t *Table) writeDirtyPages(file vfs.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	// This covers a file that was removed or truncated.
	for index := int(info.Size() / pageSize); index < len(t.pages); index++ {
		t.dirtyPages[index], t.hasDurableName = struct{}{}, t.hasDurableName && index > 0
	}
	storage := make([]byte, min(len(t.dirtyPages), chunkPageCount)*pageSize)
	defer clear(storage)
	for indexes := slices.Sorted(maps.Keys(t.dirtyPages)); len(indexes) > 0; {
		count := 0
		for ; count < min(len(indexes), chunkPageCount) && indexes[count] == indexes[0]+count; count++ {
			copy(storage[count*pageSize:], t.pages[indexes[count]][:])
		}
		if _, err := file.WriteAt(storage[:count*pageSize], int64(indexes[0])*pageSize); err != nil {
			return err
		}
		indexes = indexes[count:]
	}
	return file.SyncData()
}
