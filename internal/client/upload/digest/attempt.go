package digest

import (
	"bytes"
	"context"
	"encoding"
	"hash"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/upload/piece"
	"github.com/tinmoor/coset/internal/wait"
)

// Attempt is one attempt of a part. The hasher's mutex guards its fields.
type Attempt struct {
	hasher *UploadHasher
	number int
	reader *piece.Reader
	// early holds the pieces that wait for earlier parts. earlyBytes is what the budget has permitted for them and the next.
	early      []*piece.Buffer
	earlyBytes int64
	length     int64
	// checkpoint is nil until the earlier parts are in the queue.
	checkpoint *checkpoint
	// repeated is the checkpoint of an earlier attempt of the part, if that is already hashed.
	repeated *checkpoint
	// id is zero until the part is stored.
	id                    catalog.Tag
	isComplete, isDropped bool
}

// StartAttempt begins an attempt of a part, whose pieces come from reader. It drops the attempt if the hashed parts already have
// sizeLimit bytes. The caller must end it with Finish.
func (h *UploadHasher) StartAttempt(number int, reader *piece.Reader, sizeLimit int64) *Attempt {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	a := &Attempt{hasher: h, number: number, reader: reader}
	if previous := h.attempts[number]; previous != nil {
		previous.dropLocked()
	}
	switch {
	case h.isClosed || h.getCheckpointLocked(len(h.hashed)).size >= sizeLimit:
		a.isDropped = true
	case number <= len(h.hashed):
		a.repeated = h.hashed[number-1]
		a.startHashingLocked()
	default:
		h.attempts[number] = a
		if h.advanceLocked(); h.expiryTimer == nil && a.checkpoint == nil {
			h.expiryTimer = time.AfterFunc(stallTimeout, h.expireEarlyPieces)
		}
	}
	return a
}

func (a *Attempt) startHashingLocked() {
	h, previous := a.hasher, a.hasher.getCheckpointLocked(a.number-1)
	own := &checkpoint{size: previous.size + a.length}
	if a.checkpoint = own; a.id != (catalog.Tag{}) {
		own.ids = []catalog.Tag{a.id}
	}
	h.queue.addTask(0, func() { own.state = previous.cloneState() })
	for _, buffer := range a.early {
		h.queue.AddPiece(buffer, own)
	}
	h.budget.RemoveEarlyBytes(a.earlyBytes)
	a.early, a.earlyBytes = nil, 0
}

// Write runs in the queue.
func (c *checkpoint) Write(data []byte) (int, error) { return c.state.Write(data) }

func (a *Attempt) dropLocked() {
	h := a.hasher
	if h.attempts[a.number] == a {
		delete(h.attempts, a.number)
	}
	if a.checkpoint != nil && a.repeated == nil {
		// Its client gets stallTimeout to send the part again.
		h.advanceTime = wait.GetMonotonicTime()
	}
	for _, buffer := range a.early {
		buffer.Release()
	}
	h.budget.RemoveEarlyBytes(a.earlyBytes)
	a.early, a.earlyBytes, a.isDropped = nil, 0, true
}

// AdmitPiece waits until a piece of length bytes can be hashed soon or kept, or the attempt is dropped.
func (a *Attempt) AdmitPiece(ctx context.Context, length int64) error {
	for deadline := wait.GetMonotonicTime() + maxEarlyWait; ; {
		advanced, isHashing := a.tryAdmitPiece(length, deadline)
		if isHashing {
			return a.hasher.queue.WaitForBacklog(ctx, a.hasher.budget.GetMaxHashBacklog())
		} else if advanced == nil {
			return nil
		}
		if wait.SleepUntilSignal(ctx, pollInterval, advanced) != nil {
			return context.Cause(ctx)
		}
	}
}

// tryAdmitPiece returns a channel if the attempt must wait for earlier parts.
func (a *Attempt) tryAdmitPiece(length int64, deadline time.Duration) (advanced <-chan struct{}, isHashing bool) {
	h := a.hasher
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case a.isDropped || a.checkpoint != nil:
		return nil, !a.isDropped
	case h.budget.TryAddEarlyBytes(a.length + length - a.earlyBytes):
		a.earlyBytes = a.length + length
	case h.getStallDurationLocked() >= stallTimeout:
		h.dropEarlyAttemptsLocked()
	case wait.GetMonotonicTime() >= deadline:
		a.dropLocked()
	default:
		return h.advanced, false
	}
	return nil, false
}

// IsHashing reports whether the attempt's pieces are hashed without waiting for another part.
func (a *Attempt) IsHashing() bool {
	a.hasher.mutex.Lock()
	defer a.hasher.mutex.Unlock()
	return a.checkpoint != nil
}

// AddPiece hashes or keeps buffer, of which the caller remains an owner.
func (a *Attempt) AddPiece(buffer *piece.Buffer) {
	h := a.hasher
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if a.isDropped {
		return
	}
	buffer.Retain()
	if a.length += buffer.GetLength(); a.checkpoint == nil {
		a.early = append(a.early, buffer)
	} else {
		a.checkpoint.size += buffer.GetLength()
		h.queue.AddPiece(buffer, a.checkpoint)
	}
	if a.isComplete = buffer.IsLast; a.isComplete {
		h.advanceLocked()
	}
}

// Finish ends the attempt. part is nil if it was not stored.
func (a *Attempt) Finish(part *catalog.Part) {
	h, isEqual := a.hasher, false
	if a.repeated != nil && part != nil {
		// A repetition usually has the same bytes, and the later parts are then still hashed.
		h.queue.Drain()
		isEqual = bytes.Equal(marshalState(a.checkpoint.state), marshalState(a.repeated.state))
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if part == nil {
		if h.attempts[a.number] == a {
			a.dropLocked()
		}
		return
	}
	a.id = part.ComputeID()
	switch {
	case isEqual:
		a.repeated.ids = append(a.repeated.ids[max(0, len(a.repeated.ids)-maxRepetitionCount):], a.id)
	case a.repeated == nil && a.checkpoint != nil && !a.isDropped:
		a.checkpoint.ids = append(a.checkpoint.ids, a.id)
	}
}

// maxRepetitionCount bounds the earlier attempts that a checkpoint remembers.
const maxRepetitionCount = 8

// marshalState returns equal bytes for two MD5 states only if every continuation gives equal digests.
func marshalState(state hash.Hash) []byte {
	encoded, _ := state.(encoding.BinaryMarshaler).MarshalBinary() // MD5 never fails.
	return encoded
}
