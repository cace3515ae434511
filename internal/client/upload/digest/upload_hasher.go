package digest

import (
	"context"
	"crypto/md5"
	"hash"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/memory"
	"github.com/tinmoor/coset/internal/client/upload/piece"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// The next part has stalled once it has been absent, or has not delivered a chunk, for stallTimeout.
	stallTimeout = 2 * time.Second
	// maxEarlyWait bounds the wait of a later part for room. It is below the 30 s after which S3 clients give up a blocked request.
	maxEarlyWait = 25 * time.Second
	// maxRetention is how long early pieces wait for a stalled part while no other transfer needs their memory.
	maxRetention = time.Minute
	// pollInterval is how often a waiting part looks for room that other uploads have freed.
	pollInterval = 50 * time.Millisecond
)

// StoredParts reads back the parts of one upload.
type StoredParts interface {
	// FindPart returns the part with the number, or nil.
	FindPart(ctx context.Context, number int) (*catalog.Part, error)
	HashPart(ctx context.Context, part *catalog.Part, state hash.Hash) error
}

// UploadHasher computes the MD5 of an upload's parts 1, 2, 3 and so on, which may arrive in any order, fail and repeat. The pieces
// of the next part are hashed at once. Those of later parts are early: they stay in memory, and their readers wait if that is full.
// A part whose pieces were not kept, or that another client has written, is read back. It is safe for concurrent use.
type UploadHasher struct {
	budget *memory.Budget
	stored StoredParts
	queue  Queue
	// readBackLock is held while parts are read back.
	readBackLock *semaphore.Weighted

	mutex sync.Mutex
	// hashed holds a checkpoint for each part that is wholly in queue, or has passed it.
	hashed []*checkpoint
	// attempts holds the latest attempt of later parts by number, unless it is dropped.
	attempts map[int]*Attempt
	// advanceTime is when the next part last changed. advanced is closed and replaced then.
	advanceTime time.Duration
	advanced    chan struct{}
	expiryTimer *time.Timer
	// storedNumber is the highest part that has been stored since ReadBackMissingParts last looked for the next one.
	storedNumber int
	// isClosed is set once the parts are no longer hashed as they arrive.
	isClosed bool
}

// checkpoint is the state of the MD5 after a part.
type checkpoint struct {
	// state belongs to the queue until that has passed the part, and is constant afterwards.
	state hash.Hash
	// size is the length of all parts up to this one, and ids lists the stored parts that lead to state. The hasher's mutex guards ids.
	size int64
	ids  []catalog.Tag
}

// NewUploadHasher returns the hasher of an upload without parts.
func NewUploadHasher(budget *memory.Budget, stored StoredParts) *UploadHasher {
	return &UploadHasher{
		budget: budget, stored: stored, readBackLock: semaphore.NewWeighted(1), attempts: map[int]*Attempt{},
		advanceTime: wait.GetMonotonicTime(), advanced: make(chan struct{}),
	}
}

// getCheckpointLocked returns the checkpoint after the first partCount parts.
func (h *UploadHasher) getCheckpointLocked(partCount int) *checkpoint {
	if partCount == 0 {
		return &checkpoint{state: md5.New()}
	}
	return h.hashed[partCount-1]
}

func (c *checkpoint) cloneState() hash.Hash {
	state, _ := c.state.(hash.Cloner).Clone() // MD5 never fails.
	return state
}

// advanceLocked passes the pieces of the next parts to the queue, as far as they have arrived.
func (h *UploadHasher) advanceLocked() {
	for {
		next := h.attempts[len(h.hashed)+1]
		if next == nil {
			return
		}
		if next.checkpoint == nil {
			next.startHashingLocked()
			h.signalAdvanceLocked()
		}
		if !next.isComplete {
			return
		}
		delete(h.attempts, next.number)
		h.hashed = append(h.hashed, next.checkpoint)
		h.signalAdvanceLocked()
	}
}

func (h *UploadHasher) signalAdvanceLocked() {
	close(h.advanced)
	h.advanceTime, h.advanced = wait.GetMonotonicTime(), make(chan struct{})
}

// getStallDurationLocked returns how long the early pieces have waited for a caller.
func (h *UploadHasher) getStallDurationLocked() time.Duration {
	activityTime := h.advanceTime
	if next := h.attempts[len(h.hashed)+1]; next != nil {
		phase, _, chunkTime := next.reader.GetActivity()
		if phase != piece.Filling {
			return 0
		}
		activityTime = max(activityTime, chunkTime)
	}
	return wait.GetMonotonicTime() - activityTime
}

// dropEarlyAttemptsLocked frees all early pieces.
func (h *UploadHasher) dropEarlyAttemptsLocked() {
	for _, attempt := range h.attempts {
		if attempt.checkpoint == nil {
			attempt.dropLocked()
		}
	}
}

func (h *UploadHasher) expireEarlyPieces() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if duration := h.getStallDurationLocked(); duration >= maxRetention || duration >= stallTimeout && h.budget.IsContended() {
		h.dropEarlyAttemptsLocked()
	}
	if len(h.attempts) > 0 {
		h.expiryTimer.Reset(stallTimeout / 2)
	} else {
		h.expiryTimer = nil
	}
}

// Close frees the early pieces. Parts that are not yet hashed will be read back by Sum.
func (h *UploadHasher) Close() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isClosed = true
	for _, attempt := range h.attempts {
		attempt.dropLocked()
	}
}

// Sum closes h, and returns the MD5 of the concatenated parts. It reads back those that follow the longest hashed prefix.
// A call after an error continues where that occurred.
func (h *UploadHasher) Sum(ctx context.Context, parts []*catalog.Part) ([]byte, error) {
	h.Close()
	if err := h.readBackLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer h.readBackLock.Release(1)
	h.queue.Drain()
	h.mutex.Lock()
	count := 0
	for count < min(len(parts), len(h.hashed)) && slices.Contains(h.hashed[count].ids, parts[count].ComputeID()) {
		count++
	}
	last := h.getCheckpointLocked(count)
	h.mutex.Unlock()
	for ; count < len(parts); count++ {
		var err error
		if last, err = h.readBack(ctx, last, parts[count]); err != nil {
			return nil, err
		}
		h.mutex.Lock()
		h.hashed = append(h.hashed[:count], last)
		h.mutex.Unlock()
	}
	return last.state.Sum(nil), nil
}

func (h *UploadHasher) readBack(ctx context.Context, previous *checkpoint, part *catalog.Part) (*checkpoint, error) {
	next := &checkpoint{state: previous.cloneState(), size: previous.size + part.GetSize(), ids: []catalog.Tag{part.ComputeID()}}
	return next, h.stored.HashPart(ctx, part, next.state)
}

// ReadBackMissingParts hashes the stored parts that hold up the others, up to sizeLimit bytes of the upload. It returns at
// once if another call is running. Sum repeats whatever fails.
func (h *UploadHasher) ReadBackMissingParts(ctx context.Context, sizeLimit int64) {
	for h.readBackLock.TryAcquire(1) {
		for h.readBackNextPart(ctx, sizeLimit) {
		}
		h.readBackLock.Release(1)
		if !h.NeedsReadBack(0) {
			return
		}
	}
}

// NeedsReadBack records that the part storedNumber is stored, and reports whether a stored part waits for one that is not in memory.
func (h *UploadHasher) NeedsReadBack(storedNumber int) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.storedNumber = max(h.storedNumber, storedNumber)
	return h.storedNumber > len(h.hashed) && !h.isClosed && h.attempts[len(h.hashed)+1] == nil
}

func (h *UploadHasher) readBackNextPart(ctx context.Context, sizeLimit int64) (isHashed bool) {
	h.mutex.Lock()
	count, previous := len(h.hashed), h.getCheckpointLocked(len(h.hashed))
	isNeeded := !h.isClosed && h.attempts[count+1] == nil
	if isNeeded {
		h.storedNumber = 0
	}
	h.mutex.Unlock()
	if !isNeeded {
		return false
	}
	part, err := h.stored.FindPart(ctx, count+1)
	if err != nil || part == nil || previous.size+part.GetSize() > sizeLimit {
		return false
	}
	h.queue.Drain()
	next, err := h.readBack(ctx, previous, part)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// Sum waits for this part, and keeps it if it is listed.
	if err != nil || len(h.hashed) != count || h.attempts[count+1] != nil {
		return false
	}
	h.hashed = append(h.hashed, next)
	h.signalAdvanceLocked()
	h.advanceLocked()
	return true
}
