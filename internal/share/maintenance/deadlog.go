package maintenance

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// deadLogInterval is the least time between two reads of the dead log, so that deletions share their fsync.
	deadLogInterval  = time.Second
	deadLogStateName = "dead-log"
)

// deadLogState is on the disk that it describes, so an old disk brings back its old cursor.
type deadLogState struct {
	Cursor, TrimCount uint64
}

// SetDeadLogEnd tells the Collector the cursor at the end of its group's dead log.
func (c *Collector) SetDeadLogEnd(cursor uint64) {
	if c.deadLogEnd.Swap(cursor) != cursor {
		wait.SendSignal(c.deadLogSignal)
	}
}

// followDeadLog applies the group's dead log after cursor until ctx ends.
func (c *Collector) followDeadLog(ctx context.Context, cursor uint64) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.deadLogSignal:
		}
		// A cursor beyond the end is from a history that the catalog has lost, or the end is stale. The catalog tells which.
		for isFirst := true; (cursor < c.deadLogEnd.Load() || isFirst && cursor > c.deadLogEnd.Load()) && ctx.Err() == nil; {
			nextCursor, err := c.applyDeadLogPage(ctx, cursor)
			if isFirst = err != nil; err != nil || nextCursor == cursor {
				c.logger.Debug("the dead log did not advance", "cursor", cursor, "error", err)
				_ = wait.Sleep(ctx, retryInterval)
				continue
			}
			cursor = nextCursor
			saveState(c.store, c.logger, deadLogStateName, deadLogState{cursor, c.trimCount.Load()})
		}
		_ = wait.Sleep(ctx, deadLogInterval)
	}
}

func (c *Collector) applyDeadLogPage(ctx context.Context, cursor uint64) (nextCursor uint64, err error) {
	callContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	page, err := c.catalog.ListDeadSegments(callContext, c.credentials.GetSelf().Server.Group, cursor)
	if err != nil {
		return 0, err
	}
	if page.WasTrimmed {
		c.trimCount.Add(1)
		wait.SendSignal(c.sweepSignal)
	}
	var dead, moved []segment.ID
	for _, statement := range page.Statements {
		if statement.State == catalog.ShareDead {
			dead = append(dead, statement.ID)
		} else {
			moved = append(moved, statement.ID)
		}
	}
	if c.ObserveDeadSegments != nil {
		c.ObserveDeadSegments(dead)
	}
	if err := c.deleteShares(dead); err != nil {
		return 0, err
	}
	additionCount := c.retained.additionCount.Load()
	if _, err = c.collectShares(ctx, moved); len(moved) > 0 && c.retained.additionCount.Load() != additionCount {
		c.trimCount.Add(1)
	}
	return page.NextCursor, err
}
