package maintenance

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// deadLogInterval is the least time between two reads of the dead log, so that deletions share their fsync.
	deadLogInterval = time.Second
	// deadLogPollInterval is the longest time between two reads, so that a coordinator cannot withhold the log.
	deadLogPollInterval = 10 * time.Minute
	deadLogStateName    = "dead-log"
)

// deadLogState is on the disk that it describes, so an old disk brings back its old cursor.
type deadLogState struct {
	// Cursor precedes every statement whose share is still queued, so a restart reads those again.
	Cursor uint64
	// TrimCount counts the gaps in the dead log. Each makes the next sweep a full one.
	TrimCount uint64
}

// deadLog is the position in the group's dead log.
type deadLog struct {
	// end is the end as the coordinator states it. Any goroutine may use it.
	end atomic.Uint64
	// checkedEnd is end at the last read that succeeded.
	checkedEnd        uint64
	cursor, trimCount uint64
	saved             deadLogState
	// readAt is the time of the last read, and readableAt the earliest time of the next.
	readAt, readableAt time.Time
	// isReadRequested is set until a read reaches the end of the log.
	isReadRequested bool
}

// SetDeadLogEnd tells the Collector the cursor at the end of its group's dead log.
func (c *Collector) SetDeadLogEnd(cursor uint64) {
	if c.deadLog.end.Swap(cursor) != cursor {
		wait.SendSignal(c.signal)
	}
}

func (c *Collector) loadDeadLogState() {
	log := &c.deadLog
	log.saved = store.LoadState[deadLogState](c.Store, deadLogStateName)
	log.cursor, log.trimCount, log.readAt = log.saved.Cursor, log.saved.TrimCount, time.Now()
}

func (c *Collector) saveDeadLogState() {
	log := &c.deadLog
	state := deadLogState{log.cursor, log.trimCount}
	if state == log.saved {
		return
	}
	if c.withLock(func() { state.Cursor = c.queue.findOldestCursor(log.cursor) }); state != log.saved {
		log.saved = state
		saveState(c.Store, c.Logger, deadLogStateName, state)
	}
}

func (c *Collector) getDeadLogDueTime() time.Time {
	log := &c.deadLog
	// A cursor beyond the end is from a history that the catalog has lost, or the end is stale. The catalog tells which.
	if end := log.end.Load(); log.isReadRequested || log.cursor < end || log.cursor > end && end != log.checkedEnd {
		return log.readableAt
	}
	return log.readAt.Add(deadLogPollInterval)
}

// followDeadLog applies one page if that is due.
func (c *Collector) followDeadLog(ctx context.Context) {
	if time.Now().Before(c.getDeadLogDueTime()) {
		return
	}
	log := &c.deadLog
	end, cursor := log.end.Load(), log.cursor
	isTruncated, err := c.applyDeadLogPage(ctx)
	log.readAt, log.isReadRequested = time.Now(), isTruncated || err != nil
	switch {
	case err != nil || log.cursor == cursor && cursor < end:
		c.Logger.Debug("the dead log did not advance", "cursor", cursor, "error", err)
		log.readableAt = log.readAt.Add(retryInterval)
	case isTruncated:
		log.readableAt = log.readAt
	default:
		log.readableAt, log.checkedEnd = log.readAt.Add(deadLogInterval), end
	}
}

func (c *Collector) fetchDeadLogPage(ctx context.Context, cursor uint64) (*catalog.DeadLogPage, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return c.Catalog.ListDeadSegments(ctx, c.Credentials.GetSelf().Server.Group, cursor)
}

// applyDeadLogPage erases the dead segments of the next page. Any other statement may be arbitrarily old, so it only queues its share.
func (c *Collector) applyDeadLogPage(ctx context.Context) (isTruncated bool, err error) {
	page, err := c.fetchDeadLogPage(ctx, c.deadLog.cursor)
	if err != nil {
		return false, err
	}
	// A restore of the catalog leaves a gap, and can bring a dead segment back.
	if page.WasTrimmed {
		if err := c.Store.ClearTombstones(); err != nil {
			return false, err
		}
	}
	var dead, moved []segment.ID
	for _, statement := range page.Statements {
		if statement.State == catalog.ShareDead {
			dead = append(dead, statement.ID)
		} else {
			moved = append(moved, statement.ID)
		}
	}
	if err := c.eraseShares(store.Erasure{Dead: dead}); err != nil {
		return false, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isQueued := c.queueSharesLocked(moved, 0, func(share *queuedShare) {
		share.isInDeadLog, share.deadLogCursor = true, page.NextCursor-uint64(len(page.Statements))
	})
	if page.WasTrimmed || !isQueued {
		c.recordGap()
	}
	c.deadLog.cursor = page.NextCursor
	return page.IsTruncated, nil
}
