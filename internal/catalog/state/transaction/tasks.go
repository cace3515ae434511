package transaction

import (
	"time"

	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

// ScheduleTask queues a task for a later tick, so its key, which it returns, is above the queue's cursor.
func (t *Transaction) ScheduleTask(dueAt time.Duration, scheduled *schema.Task) []byte {
	key := schema.MakeKey(schema.TableQueue, uint64(max(dueAt, t.Counters.Clock+1)), t.AllocateSequence())
	t.StoreRecord(key, scheduled)
	return key
}
