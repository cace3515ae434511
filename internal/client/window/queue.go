package window

import (
	"cmp"
	"container/heap"
)

// queuedCalls are the calls of one Flight.Send that wait for the window.
type queuedCalls struct {
	flight  *Flight
	indexes []int
	// finishTag is the virtual time at which the last call would be sent if all flights had equal shares of the link.
	finishTag int64
	// heapIndex is negative once the calls have left the queue.
	heapIndex int
	stopWatch func() bool
}

// fairQueue sends flights in the order in which they would end under equal shares: a small flight passes large ones, and none starves.
type fairQueue struct {
	entries     []*queuedCalls
	virtualTime int64
	// urgentCount counts the entries of urgent flights.
	urgentCount int
}

func (q *fairQueue) add(entry *queuedCalls) {
	entry.finishTag = cmp.Or(entry.flight.finishTag, q.virtualTime+int64(len(entry.indexes))*entry.flight.size)
	heap.Push(q, entry)
}

func (q *fairQueue) getNextSize() int64 { return q.entries[0].flight.size }

// takeCall removes the next call. The queue must not be empty.
func (q *fairQueue) takeCall() (flight *Flight, index int) {
	entry := q.entries[0]
	index, entry.indexes = entry.indexes[0], entry.indexes[1:]
	q.virtualTime += entry.flight.size/int64(len(q.entries)) + 1
	if len(entry.indexes) == 0 {
		heap.Pop(q)
		entry.stopWatch()
	}
	return entry.flight, index
}

// remove returns the calls of entry that were still queued.
func (q *fairQueue) remove(entry *queuedCalls) []int {
	if entry.heapIndex >= 0 {
		heap.Remove(q, entry.heapIndex)
	}
	return entry.indexes
}

func (q *fairQueue) Len() int           { return len(q.entries) }
func (q *fairQueue) Less(a, b int) bool { return q.entries[a].finishTag < q.entries[b].finishTag }

func (q *fairQueue) Swap(a, b int) {
	q.entries[a], q.entries[b] = q.entries[b], q.entries[a]
	q.entries[a].heapIndex, q.entries[b].heapIndex = a, b
}

func (q *fairQueue) Push(value any) {
	entry := value.(*queuedCalls)
	entry.heapIndex, q.entries = len(q.entries), append(q.entries, entry)
	if entry.flight.isUrgent {
		q.urgentCount++
	}
}

func (q *fairQueue) Pop() any {
	last := len(q.entries) - 1
	entry := q.entries[last]
	entry.heapIndex, q.entries[last], q.entries = -1, nil, q.entries[:last]
	if entry.flight.isUrgent {
		q.urgentCount--
	}
	return entry
}
