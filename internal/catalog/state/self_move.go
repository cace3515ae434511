package state

import "time"

// A program moves a key onto itself with a copy and a delete, which would remove the only copy.

// selfMoveTimeout is how long after a copy with catalog.Condition.MayStartMove a delete may belong to it.
const selfMoveTimeout = time.Hour

// interruptSelfMove reports whether a delete with MayEndMove must leave current, which may be nil, in place. It does so once for each
// copy, so that a deliberate delete succeeds when it is repeated.
func (t *transaction) interruptSelfMove(bucket *bucketRecord, key string, current *objectRecord) bool {
	if current == nil || !current.MayStartMove || t.counters.Position > current.ChangedAt.Add(selfMoveTimeout) {
		return false
	}
	current.MayStartMove = false
	t.storeRecord(makeObjectKey(bucket.Name, key), current)
	return true
}
