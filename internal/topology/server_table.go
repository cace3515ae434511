package topology

import (
	"iter"
	"math"
	"sync"
	"sync/atomic"
)

// ServerTable holds one *T per server. It is safe for concurrent use, and its zero value is empty.
// A lookup takes no lock and computes no hash, because a read of a small file makes about 200 of them.
type ServerTable[T any] struct {
	// groups is indexed by GroupID. mutex serializes its replacement by a copy.
	groups atomic.Pointer[[]*slotTable[T]]
	mutex  sync.Mutex
}

type slotTable[T any] [math.MaxUint8 + 1]atomic.Pointer[T]

func (t *ServerTable[T]) listGroups() []*slotTable[T] {
	if groups := t.groups.Load(); groups != nil {
		return *groups
	}
	return nil
}

func (t *ServerTable[T]) findGroup(group GroupID) *slotTable[T] {
	if groups := t.listGroups(); int(group) < len(groups) {
		return groups[group]
	}
	return nil
}

// Find returns the value of server, or nil.
func (t *ServerTable[T]) Find(server ServerID) *T {
	if slots := t.findGroup(server.Group); slots != nil {
		return slots[server.Slot].Load()
	}
	return nil
}

// GetEntry returns the variable that holds the value of server.
func (t *ServerTable[T]) GetEntry(server ServerID) *atomic.Pointer[T] {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slots := t.findGroup(server.Group)
	if slots == nil {
		groups := make([]*slotTable[T], max(len(t.listGroups()), int(server.Group)+1))
		copy(groups, t.listGroups())
		slots = new(slotTable[T])
		groups[server.Group] = slots
		t.groups.Store(&groups)
	}
	return &slots[server.Slot]
}

// Values yields the values that are not nil, in the order of their servers.
func (t *ServerTable[T]) Values() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for _, slots := range t.listGroups() {
			for slot := 0; slots != nil && slot < len(slots); slot++ {
				if value := slots[slot].Load(); value != nil && !yield(value) {
					return
				}
			}
		}
	}
}
