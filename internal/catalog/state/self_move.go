package state

import (
	"time"

	"github.com/tinmoor/coset/internal/catalog"
)

// A program moves a key onto itself with a copy and a delete, which would remove the only copy.

// selfMoveTimeout is how long after a copy with catalog.Condition.MayStartMove a delete may belong to it.
const selfMoveTimeout = time.Hour

// countPendingMoves returns the number of deletes that may still belong to copies of object, which may be nil, onto itself.
func (t *transaction) countPendingMoves(object *objectRecord) int {
	if object == nil || t.counters.Position > object.ChangedAt.Add(selfMoveTimeout) {
		return 0
	}
	return object.PendingMoveCount
}

// recordSelfMove sets the PendingMoveCount of object. A copy onto itself keeps that of previous, because moves can overlap.
func (t *transaction) recordSelfMove(previous, object *objectRecord, condition catalog.Condition) {
	if !t.hasFormat5() {
		return
	}
	if condition.MayStartMove || condition.KeepsContents {
		object.PendingMoveCount = t.countPendingMoves(previous)
	}
	if condition.MayStartMove {
		object.PendingMoveCount++
	}
}

// interruptSelfMove reports whether a delete with MayEndMove must leave current, which may be nil, in place. It does so once for each
// copy, so that a deliberate delete succeeds when it is repeated.
func (t *transaction) interruptSelfMove(bucket *bucketRecord, key string, current *objectRecord) bool {
	if t.countPendingMoves(current) == 0 {
		return false
	}
	current.PendingMoveCount--
	t.storeRecord(makeObjectKey(bucket.Name, key), current)
	return true
}
