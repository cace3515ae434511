// Package netfault partitions the network of a local cluster without privileges.
//
// All processes map one file, the partition table. The dialing side of each
// connection stalls the directions that the table blocks, as TCP does when
// packets are dropped: no error is reported, and the bytes arrive after healing.
package netfault

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/tinmoor/coset/internal/topology"
)

// The table is an array of native-endian 32-bit words:
//
//	word 0                          generation, incremented after every change
//	word 1                          clients without a zone
//	word 2+zone                     clients in a zone
//	word 32*(1+group)+slot          a server
//	word 32*(1+group)+16+number%16  a spare
//
// An endpoint's word is zero outside the partition, and its Direction inside.
const (
	rowLength    = 32
	wordCount    = rowLength * (1 + topology.MaxGroupCount)
	tableSize    = 4 * wordCount
	pollInterval = 10 * time.Millisecond
)

// Direction selects the traffic that a partition drops.
type Direction uint32

// The directions, as seen from the partitioned endpoints.
const (
	Outbound Direction = 1 << iota
	Inbound
	Both = Outbound | Inbound
)

// Endpoint identifies a server, or the clients of a zone.
type Endpoint int

// NewServerEndpoint returns the endpoint of a server or a spare.
func NewServerEndpoint(server topology.ServerID) Endpoint {
	column := int(server.Slot) % rowLength
	if server.IsSpare() {
		column = rowLength/2 + server.GetSpareNumber()%(rowLength/2)
	}
	return Endpoint(rowLength*(1+int(server.Group)%topology.MaxGroupCount) + column)
}

// NewClientEndpoint returns the endpoint of the clients in zone. A negative zone means none.
func NewClientEndpoint(zone int) Endpoint { return Endpoint(min(2+max(zone, -1), rowLength-1)) }

type table struct {
	words []atomic.Uint32

	mutex sync.Mutex
	// changed is not nil while a goroutine polls the generation.
	changed chan struct{}
}

// tables caches mappings by path. They last as long as the process.
var tables sync.Map

// CreateTable creates a partition table that blocks nothing.
func CreateTable(path string) error { return os.WriteFile(path, make([]byte, tableSize), 0o644) }

// SetPartition replaces the partition. It drops the traffic in direction between
// endpoints and all other endpoints, with immediate effect. No endpoints means no partition.
func SetPartition(path string, endpoints []Endpoint, direction Direction) error {
	memory, err := mapFile(path, true)
	if err != nil {
		return fmt.Errorf("map the partition table %s: %w", path, err)
	}
	next := make([]Direction, wordCount)
	for _, endpoint := range endpoints {
		next[endpoint] = direction
	}
	words := getWords(memory)
	// Block first and unblock second, so that an endpoint in both partitions stays isolated.
	for _, isInside := range []bool{true, false} {
		for index := 1; index < wordCount; index++ {
			if (next[index] != 0) == isInside {
				words[index].Store(uint32(next[index]))
			}
		}
	}
	words[0].Add(1)
	return unmapFile(memory)
}

func openTable(path string) (*table, error) {
	if cached, ok := tables.Load(path); ok {
		return cached.(*table), nil
	}
	memory, err := mapFile(path, false)
	if err != nil {
		return nil, err
	}
	cached, _ := tables.LoadOrStore(path, &table{words: getWords(memory)})
	return cached.(*table), nil
}

func getWords(memory []byte) []atomic.Uint32 {
	return unsafe.Slice((*atomic.Uint32)(unsafe.Pointer(&memory[0])), wordCount)
}

func (t *table) isBlocked(sender, receiver Endpoint) bool {
	from, to := Direction(t.words[sender].Load()), Direction(t.words[receiver].Load())
	return to == 0 && from&Outbound != 0 || from == 0 && to&Inbound != 0
}

// watchChange returns a channel that is closed after the next change. One
// goroutine polls for all stalled connections of the process.
func (t *table) watchChange() <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.changed == nil {
		t.changed = make(chan struct{})
		go t.pollGeneration(t.words[0].Load())
	}
	return t.changed
}

func (t *table) pollGeneration(generation uint32) {
	for t.words[0].Load() == generation {
		time.Sleep(pollInterval)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	close(t.changed)
	t.changed = nil
}

// waitUntilOpen waits until sender can reach receiver. It returns false if cancelled is closed first.
func (t *table) waitUntilOpen(sender, receiver Endpoint, cancelled <-chan struct{}) bool {
	for t.isBlocked(sender, receiver) {
		changed := t.watchChange()
		if !t.isBlocked(sender, receiver) {
			break
		}
		select {
		case <-changed:
		case <-cancelled:
			return false
		}
	}
	return true
}
