package transaction

import (
	"time"

	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

// ScheduleTask queues a task for a later tick, so its key is above the queue's cursor.
func (t *Transaction) ScheduleTask(dueAt time.Duration, scheduled *schema.Task) {
	t.StoreRecord(schema.MakeKey(schema.TableQueue, uint64(max(dueAt, t.Counters.Clock+1)), t.AllocateSequence()), scheduled)
}
