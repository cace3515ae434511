package upload

import (
	"time"

	"github.com/tinmoor/coset/internal/client/upload/piece"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/wait"
)

// A sync costs each server's hard disk two seeks, and the catalog an entry. So an extent defers it while more pieces are about to arrive,
// and until its previous sync is committed. Otherwise the parts that one commit releases would split into ever smaller groups.
const (
	// syncBytes of an upload are always worth a sync: 10 per GB. That is more than the AWS CLI has in flight.
	syncBytes = 96 << 20
	// An input that has delivered nothing for arrivalTimeout is not waited for. That also bounds the wait for the successor of a committed part.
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
	e.mutex.Lock()
	w.mutex.Lock()
	isDue := e.isSyncDueLocked(wait.GetMonotonicTime())
	w.mutex.Unlock()
	e.mutex.Unlock()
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

// isSyncDueLocked reports whether the unsynced rows must wait no longer. The caller holds the attempt's mutex and the writer's.
func (e *extent) isSyncDueLocked(now time.Duration) bool {
	w, budget := e.writer, e.uploader.Budget
	hasWaitingPart, expectsPiece := false, len(w.queue) > 0 || w.expectedPartCount > 0 && now < w.successorDeadline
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
	hasUncommittedSync := len(e.syncs) > 0 || e.isCommitting
	return e.byteCount-e.syncedBytes >= min(syncBytes, budget.GetPieceCapacity()/3*2) || now-e.unsyncedTime >= maxDelay ||
		!expectsPiece && !hasUncommittedSync && (hasWaitingPart || len(w.parts) == 0 || budget.HasWaiters())
}
