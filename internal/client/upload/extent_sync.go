package upload

import (
	"time"

	"github.com/tinmoor/coset/internal/client/upload/piece"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/wait"
)

// A sync costs each server's hard disk two seeks, and the catalog an entry. So an extent defers it while more pieces are about to arrive.
const (
	// syncBytes of an upload are always worth a sync: 10 per GB. That is more than the AWS CLI has in flight.
	syncBytes = 96 << 20
	// An input that has delivered nothing for arrivalTimeout is not waited for.
	arrivalTimeout = 50 * time.Millisecond
	// A sync is deferred for at most maxPartSyncDelay if a part waits for it, and otherwise for maxSyncDelay.
	maxPartSyncDelay = 2 * time.Second
	maxSyncDelay     = 10 * time.Second
	syncPollInterval = 10 * time.Millisecond
)

// selectLastMode returns the mode of the last batch of pending.
func (e *extent) selectLastMode(pending *pendingPiece) shareapi.AppendMode {
	w := e.writer
	if w.isStream && pending.buffer.IsLast || e.byteCount >= maxExtentBytes {
		return shareapi.AppendAndClose
	}
	w.mutex.Lock()
	isDue := e.isSyncDueWriterLocked(wait.GetMonotonicTime())
	w.mutex.Unlock()
	if !isDue {
		return shareapi.AppendWithoutSync
	}
	if e.dimension < e.config.Dimension {
		// The servers that were down may be back.
		if best, err := e.uploader.findBestTarget(e.uploader.catalog.GetCachedMap()); err == nil && best.dimension > e.dimension {
			return shareapi.AppendAndClose
		}
	}
	return shareapi.AppendAndSync
}

// isSyncDueWriterLocked reports whether the unsynced rows must wait no longer. The caller holds the writer's mutex.
func (e *extent) isSyncDueWriterLocked(now time.Duration) bool {
	w, budget := e.writer, e.uploader.Budget
	hasWaitingPart, expectsPiece := false, len(w.queue) > 0
	for _, part := range w.parts {
		phase, readTime, _ := part.reader.GetActivity()
		hasWaitingPart = hasWaitingPart || part.isRead
		// A reader that waits for its hash continues soon, and one that waits for memory may need this sync.
		expectsPiece = expectsPiece || !part.isRead && (phase == piece.Filling && now-readTime < arrivalTimeout || phase == piece.Admitting && part.isHashing())
	}
	maxDelay := min(maxSyncDelay, e.getRenewalInterval())
	if hasWaitingPart {
		maxDelay = min(maxDelay, maxPartSyncDelay)
	}
	return e.byteCount-e.syncedBytes >= min(syncBytes, budget.GetPieceCapacity()/3*2) || now-e.unsyncedTime >= maxDelay ||
		!expectsPiece && (hasWaitingPart || len(w.parts) == 0 || budget.HasWaiters())
}
