// Package keytable keeps the renewed key blocks of a server's shares, and its decision on each, in one file of fixed slots.
//
// A slot is only ever filled or zeroed. So a crash leaves each block and decision whole or absent, and erasure happens in place.
// The table is also in memory, because a weekly renewal or a read must not cost a seek per share.
package keytable

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

// MaxSlotCount limits the table to about 2 million shares, and 850 MB of memory. A share has two slots between renewals.
// keyrenewal.MaxServerShareCount keeps half of them free.
const MaxSlotCount = 4 << 20

// Options configure Load.
type Options struct {
	FS        vfs.FS
	Path      string
	Directory vfs.File
	// IsDamage reports whether a failed read means that its bytes are lost.
	IsDamage func(error) bool
	// PrepareGrowth is called before the file grows by byteCount, and its error refuses that. release is called afterwards.
	PrepareGrowth func(byteCount int64) (release func(), err error)
}

// Table is safe for concurrent use.
type Table struct {
	options Options

	// writeMutex serializes the changes. It guards the three fields below it, and with mutex the others.
	writeMutex wait.Mutex
	// freeSlots is a stack, so that a batch reuses the adjacent slots of an earlier one.
	freeSlots []uint32
	// dirtyPages may differ from the disk. hasDurableName is false until the directory has been synced.
	dirtyPages     map[int]struct{}
	hasDurableName bool

	mutex sync.RWMutex
	pages []*[pageSize]byte
	// positions holds the durable slots of each segment.
	positions map[segment.ID][]uint32
	version   uint64
}

func (t *Table) getSlot(position uint32) *slot {
	return (*slot)(t.pages[position/slotsPerPage][position%slotsPerPage*slotSize:])
}

// GetState returns a copy of the segment's state. It does not wait for the disk.
func (t *Table) GetState(id segment.ID) (state State) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, position := range t.positions[id] {
		t.getSlot(position).addTo(&state)
	}
	return state
}

// HasState reports whether GetState would return another value than zero.
func (t *Table) HasState(id segment.ID) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.positions[id]) > 0
}

// GetVersion returns a number that changes whenever a slot is added. It is 0 only if the table has never had one.
func (t *Table) GetVersion() uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.version + uint64(len(t.pages))
}

// ListIDs returns the segments that have a state.
func (t *Table) ListIDs() []segment.ID {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Collect(maps.Keys(t.positions))
}

// Update calls change with the states of ids, and stores what it leaves there. Repeated IDs share one element. No other Update
// overlaps it. The new slots are durable before GetState returns them, and before the slots that they replace are zeroed.
// If change fails, nothing is stored.
func (t *Table) Update(ids []segment.ID, change func(states []*State) error) error {
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	states, byID := make([]*State, len(ids)), map[segment.ID]*State{}
	var uniqueIDs []segment.ID
	for index, id := range ids {
		if byID[id] == nil {
			byID[id], uniqueIDs = new(t.GetState(id)), append(uniqueIDs, id)
		}
		states[index] = byID[id]
	}
	defer func() {
		for _, state := range byID {
			state.Clear()
		}
	}()
	if err := change(states); err != nil {
		return err
	}
	positions, added, err := t.addSlots(uniqueIDs, byID)
	if len(added) > 0 && err == nil {
		err = t.flushPages()
	}
	if err != nil {
		t.releaseSlots(added)
		return err
	}
	t.releaseSlots(t.publishPositions(uniqueIDs, positions))
	return t.flushPages()
}

// addSlots fills a free slot for each one of states that the table lacks. It returns the positions of each of ids, and the new ones.
func (t *Table) addSlots(ids []segment.ID, states map[segment.ID]*State) (positions [][]uint32, added []uint32, err error) {
	positions = make([][]uint32, len(ids))
	for index, id := range ids {
		slots, previous := encodeState(id, states[id]), t.positions[id]
		for slotIndex := range slots {
			encoded := &slots[slotIndex]
			if found := slices.IndexFunc(previous, func(position uint32) bool { return *t.getSlot(position) == *encoded }); found >= 0 {
				positions[index] = append(positions[index], previous[found])
			} else if err = errors.Join(err, t.ensureFreeSlot()); err == nil {
				position := t.freeSlots[len(t.freeSlots)-1]
				*t.getSlot(position), t.dirtyPages[int(position/slotsPerPage)] = *encoded, struct{}{}
				t.freeSlots, positions[index], added = t.freeSlots[:len(t.freeSlots)-1], append(positions[index], position), append(added, position)
			}
		}
		if clear(slots); err != nil {
			break
		}
	}
	return positions, added, err
}

// ensureFreeSlot adds a page if no slot is free.
func (t *Table) ensureFreeSlot() error {
	if len(t.freeSlots) > 0 {
		return nil
	}
	first := len(t.pages) * slotsPerPage
	if first >= MaxSlotCount {
		return errcode.New(errcode.NoSpace, "the table of renewed key blocks has %d slots, which is the limit", first)
	}
	release, err := t.options.PrepareGrowth(pageSize)
	if err != nil {
		return err
	}
	defer release()
	for position := first + slotsPerPage - 1; position >= first; position-- {
		t.freeSlots = append(t.freeSlots, uint32(position))
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pages = append(t.pages, new([pageSize]byte))
	return nil
}

// publishPositions returns the positions that ids no longer use.
func (t *Table) publishPositions(ids []segment.ID, positions [][]uint32) (unused []uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, id := range ids {
		for _, position := range t.positions[id] {
			if !slices.Contains(positions[index], position) {
				unused = append(unused, position)
			}
		}
		if t.positions[id] = positions[index]; len(positions[index]) == 0 {
			delete(t.positions, id)
		} else {
			t.version++
		}
	}
	return unused
}

// releaseSlots zeroes slots that no segment refers to. The next flushPages does so on the disk.
func (t *Table) releaseSlots(positions []uint32) {
	for _, position := range slices.Backward(positions) {
		*t.getSlot(position), t.dirtyPages[int(position/slotsPerPage)] = slot{}, struct{}{}
		t.freeSlots = append(t.freeSlots, position)
	}
}

// Flush repeats the writes that have failed. When it succeeds, the file has no slot that the table lacks.
func (t *Table) Flush() error {
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	return t.flushPages()
}
