package maintenance

import (
	"container/heap"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
)

// maxQueueLength bounds the memory of the queue. Sweeps find the shares beyond it.
const maxQueueLength = 1 << 19

// queuedShare is a share on which the Collector will ask for the catalog's statement.
type queuedShare struct {
	id    segment.ID
	dueAt time.Time
	// isNew means that the share is queued only because it was just stored.
	isNew bool
	// writtenAt is zero unless the share was stored or renewed while it was queued.
	writtenAt time.Time
	// uncommitted is the share's descriptor if its segment was not registered at the last classification.
	uncommitted *segment.Descriptor
	// isInDeadLog means that the dead log has named the share as moved away, after deadLogCursor.
	isInDeadLog   bool
	deadLogCursor uint64
	// retryDelay is the last delay of a share that waits for its successor.
	retryDelay time.Duration
	// equalPlacement is the placement whose share was found equal to this one. A segment never returns to a placement.
	equalPlacement topology.PlacementID
	// abandonAt is the earliest time for excluding the registration of a segment that the catalog does not know.
	abandonAt time.Time
	// unknownAt is when the catalog first said so, and abandonedAt when it was asked for the exclusion.
	unknownAt, abandonedAt time.Time
	heapIndex              int
}

// shareQueue holds each share once, in the order of the due times. It is not safe for concurrent use.
type shareQueue struct {
	capacity int
	byID     map[segment.ID]*queuedShare
	byDueAt  shareHeap
}

// addShare returns the entry of id, which is due at dueAt at the latest, or nil if the queue is full.
func (q *shareQueue) addShare(id segment.ID, dueAt time.Time) (share *queuedShare, wasQueued bool) {
	if share = q.byID[id]; share != nil {
		if dueAt.Before(share.dueAt) {
			q.setDueTime(share, dueAt)
		}
		return share, true
	}
	if len(q.byID) == q.capacity {
		return nil, false
	}
	if q.byID == nil {
		q.byID = map[segment.ID]*queuedShare{}
	}
	q.byID[id] = &queuedShare{id: id, dueAt: dueAt}
	heap.Push(&q.byDueAt, q.byID[id])
	return q.byID[id], false
}

func (q *shareQueue) setDueTime(share *queuedShare, dueAt time.Time) {
	share.dueAt = dueAt
	heap.Fix(&q.byDueAt, share.heapIndex)
}

func (q *shareQueue) removeShare(share *queuedShare) {
	heap.Remove(&q.byDueAt, share.heapIndex)
	if delete(q.byID, share.id); len(q.byID) == 0 {
		*q = shareQueue{capacity: q.capacity} // Frees the memory of a burst.
	}
}

// canRetainShare reports whether a share that waits for its successor may stay queued. A quarter of capacity is reserved for other work.
func (q *shareQueue) canRetainShare() bool { return len(q.byID) <= q.capacity/4*3 }

// hasDueShare reports whether a share is due at now.
func (q *shareQueue) hasDueShare(now time.Time) bool {
	return len(q.byDueAt) > 0 && !q.byDueAt[0].dueAt.After(now)
}

// takeDueShares returns copies of up to limit shares that are due at now. They stay queued, and are due again at retryAt.
func (q *shareQueue) takeDueShares(now, retryAt time.Time, limit int) (shares []queuedShare) {
	for len(shares) < limit && q.hasDueShare(now) {
		shares = append(shares, *q.byDueAt[0])
		q.setDueTime(q.byDueAt[0], retryAt)
	}
	return shares
}

// makeAllDue makes every share due at now.
func (q *shareQueue) makeAllDue(now time.Time) {
	for _, share := range q.byDueAt {
		share.dueAt = now
	}
}

// findOldestCursor returns the lowest dead-log cursor of a queued share, or limit.
func (q *shareQueue) findOldestCursor(limit uint64) uint64 {
	for _, share := range q.byDueAt {
		if share.isInDeadLog {
			limit = min(limit, share.deadLogCursor)
		}
	}
	return limit
}

// shareHeap implements heap.Interface.
type shareHeap []*queuedShare

func (h *shareHeap) Len() int { return len(*h) }

func (h *shareHeap) Less(i, j int) bool { return (*h)[i].dueAt.Before((*h)[j].dueAt) }

func (h *shareHeap) Swap(i, j int) {
	shares := *h
	shares[i], shares[j] = shares[j], shares[i]
	shares[i].heapIndex, shares[j].heapIndex = i, j
}

func (h *shareHeap) Push(element any) {
	share := element.(*queuedShare)
	share.heapIndex, *h = len(*h), append(*h, share)
}

func (h *shareHeap) Pop() any {
	last := len(*h) - 1
	share := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return share
}
