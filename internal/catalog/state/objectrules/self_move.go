package objectrules

import (
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

// A program moves a key onto itself with a copy and a delete, which would remove the only copy.

// selfMoveTimeout is how long after a copy with catalog.Condition.MayStartMove a delete may belong to it.
const selfMoveTimeout = time.Hour

// countPendingMoves returns the number of deletes that may still belong to copies of object, which may be nil, onto itself.
func (t *Rules) countPendingMoves(object *schema.ObjectRecord) int {
	if object == nil || t.Counters.Position > object.ChangedAt.Add(selfMoveTimeout) {
		return 0
	}
	return object.PendingMoveCount
}

// recordSelfMove sets the PendingMoveCount of object. A copy onto itself keeps that of previous, because moves can overlap.
func (t *Rules) recordSelfMove(previous, object *schema.ObjectRecord, condition catalog.Condition) {
	if condition.MayStartMove || condition.KeepsContents {
		object.PendingMoveCount = t.countPendingMoves(previous)
	}
	if condition.MayStartMove {
		object.PendingMoveCount++
	}
}

// interruptSelfMove reports whether a delete with MayEndMove must leave current, which may be nil, in place. It does so once for each
// copy, so that a deliberate delete succeeds when it is repeated.
func (t *Rules) interruptSelfMove(bucket *schema.BucketRecord, key string, current *schema.ObjectRecord) bool {
	if t.countPendingMoves(current) == 0 {
		return false
	}
	current.PendingMoveCount--
	t.StoreRecord(schema.MakeObjectKey(bucket.Name, key), current)
	return true
}
