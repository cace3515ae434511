package transfer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/mrlrc"
	"github.com/tinmoor/coset/internal/segment"
	"github.com/tinmoor/coset/internal/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// A server that the write rule does not need is dropped once its backlog exceeds the window
	// divided by backlogDivisor, or minBacklogBytes if that is more.
	backlogDivisor  = 16
	minBacklogBytes = 256 << 10
	// maxResendCount is how often, on average, a message is sent again to an overloaded server.
	maxResendCount = 16
	// lingerTimeout is how long the messages of a finished upload may stay in flight.
	lingerTimeout = 30 * time.Second
)

// upload is one attempt to store the shares of a segment.
//
// A batch is settled once the servers that accepted it satisfy the write rule. Only unsettled batches
// count against the window, so the slowest server of each group delays nothing: it falls behind, and
// either catches up or is dropped.
type upload struct {
	target
	engine     *Engine
	code       *mrlrc.Code
	encoder    *segment.Encoder
	descriptor segment.Descriptor
	// record belongs to the goroutine that reads the input.
	record catalog.SegmentRecord
	signal chan struct{}

	mutex       sync.Mutex
	callContext context.Context
	cancel      context.CancelFunc // nil for a single small batch
	lingerTimer *time.Timer
	// live holds the servers that have accepted, or may still accept, every batch.
	live mrlrc.ShareSet
	// stored holds the durable shares, and registered those on the disk that the map expects.
	stored, registered mrlrc.ShareSet
	disks              []topology.DiskID
	backlogBytes       []int64
	unsettled          []*writeBatch
	heldBytes          int64
	// activeBatchCount counts the batches that are being encoded or have an unanswered message.
	activeBatchCount int
	// spools is set once the write rule is lost and the segment is kept only to be read back.
	spools     bool
	isFinished bool
	err        error
	failures   failureTally

	// activityTime is when a batch was last sent or accepted, and latency how long that acceptance took.
	activityTime, latency time.Duration
	settledLength         int64
	settleTime            time.Duration
}

func newUpload(engine *Engine, target target, code *mrlrc.Code, encoder *segment.Encoder, record catalog.SegmentRecord) *upload {
	return &upload{
		target: target, engine: engine, code: code, encoder: encoder, descriptor: record.Descriptor, record: record,
		signal: make(chan struct{}, 1), callContext: context.Background(), live: target.recipients,
		disks: make([]topology.DiskID, len(target.servers)), backlogBytes: make([]int64, len(target.servers)),
		activityTime: wait.GetMonotonicTime(),
	}
}

func (u *upload) hasRank(shares mrlrc.ShareSet) bool {
	return u.config.Shape.GetRank(shares) >= u.dimension
}

func (u *upload) satisfiesWriteRule(shares mrlrc.ShareSet) bool {
	return shares.Count() > u.dimension && u.config.SatisfiesWriteRule(shares, u.dimension)
}

// reserveBatch waits until the window has room for batch, and adds it with at most maxRowCount rows.
func (u *upload) reserveBatch(ctx context.Context, batch *writeBatch, maxRowCount int, canSpool bool) error {
	bytesPerRow := int64(batch.plaintextBytesPerRow + len(u.servers)*segment.BlockSize)
	return u.waitUntil(ctx, canSpool, func() bool {
		batch.reservedRowCount = u.engine.budget.reserveRows(maxRowCount, bytesPerRow, u.heldBytes, len(u.unsettled) == 0)
		if batch.reservedRowCount == 0 {
			return false
		}
		batch.stepCount.Store(1)
		u.unsettled = append(u.unsettled, batch)
		u.heldBytes += int64(batch.reservedRowCount) * bytesPerRow
		u.activeBatchCount++
		return true
	})
}

// waitUntilStored returns nil once the durable shares satisfy the write rule.
func (u *upload) waitUntilStored(ctx context.Context, canSpool bool) error {
	err := u.waitUntil(ctx, canSpool, func() bool {
		return u.satisfiesWriteRule(u.registered) || u.activeBatchCount == 0 || u.spools && u.live.Subtract(u.stored).IsEmpty()
	})
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if err == nil && (u.spools || !u.satisfiesWriteRule(u.stored)) {
		return u.explainShortage(u.stored)
	}
	return err
}

func (u *upload) explainShortage(shares mrlrc.ShareSet) error {
	return u.failures.newSummaryError(u.config.Shape, fmt.Sprintf("only %d of %d servers accept the shares, too few to survive the loss of a group plus %d servers",
		shares.Count(), len(u.servers), topology.ExtraLossCount))
}

// checkViability returns an error if the attempt cannot succeed. With canSpool, an attempt that has lost
// the write rule but not rank k turns into a spool instead. The caller holds the mutex.
func (u *upload) checkViability(canSpool bool) error {
	switch {
	case u.err != nil:
		return u.err
	case !u.spools && u.satisfiesWriteRule(u.live):
		return nil
	case canSpool && u.hasRank(u.live):
		u.spools = true
		return nil
	}
	return u.explainShortage(u.live)
}

func (u *upload) isSpooling() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.spools
}

// isReadable reports whether the durable shares determine the segment.
func (u *upload) isReadable() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.hasRank(u.stored)
}

func (u *upload) getProgress() (settledLength int64, settleTime time.Duration) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.settledLength, u.settleTime
}

func (u *upload) getCallContext() context.Context {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.callContext
}

func (u *upload) listAcknowledgements() []topology.DiskID {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.Clone(u.disks)
}

// abort ends the attempt after a failure of the input or of the encoding. Nothing more is sent.
func (u *upload) abort(err error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.err, u.live = cmp.Or(u.err, err), mrlrc.ShareSet{}
	wait.SendSignal(u.signal)
}

func (u *upload) getError() error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.err
}

// startSending returns the servers that get the encoded batch, and frees its other memory.
func (u *upload) startSending(batch *writeBatch) (context.Context, mrlrc.ShareSet) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if batch.isBulk() && u.cancel == nil {
		u.callContext, u.cancel = context.WithCancel(u.callContext)
	}
	if batch.plaintextBytesPerRow > 0 {
		u.engine.budget.release(batch.getPlaintextReservation())
		u.heldBytes -= batch.getPlaintextReservation()
		if !batch.isFinal {
			wait.SendSignal(u.signal)
		}
	}
	maxBacklog := max(minBacklogBytes, u.engine.budget.getWindow()/backlogDivisor)
	for index := range u.servers {
		if u.backlogBytes[index] > maxBacklog && u.live.Has(index) && u.satisfiesWriteRule(u.live.Subtract(mrlrc.NewShareSet(index))) {
			u.live.Remove(index)
		}
		if u.live.Has(index) {
			u.backlogBytes[index] += int64(batch.messageSize)
		} else {
			batch.releaseShare(index)
		}
	}
	batch.pending, batch.sendTime = u.live, wait.GetMonotonicTime()
	u.activityTime = batch.sendTime
	if u.live.IsEmpty() {
		batch.releaseMessages()
		u.completeBatch()
	}
	return u.callContext, u.live
}

func (u *upload) recordAcceptance(batch *writeBatch, index int, disk topology.DiskID) {
	u.activityTime = wait.GetMonotonicTime()
	u.latency = u.activityTime - batch.sendTime
	batch.accepted.Add(index)
	if disk != 0 {
		u.disks[index] = disk
		u.stored.Add(index)
		if disk == u.clusterMap.GetServer(u.servers[index]).Disk {
			u.registered.Add(index)
		}
		if !u.isFinished && (u.spools || u.satisfiesWriteRule(u.registered)) {
			wait.SendSignal(u.signal)
		}
	}
	if position := slices.Index(u.unsettled, batch); position >= 0 && u.isSettled(batch) {
		u.settleBatch(position)
	}
}

func (u *upload) isSettled(batch *writeBatch) bool {
	return batch.sendTime != 0 && u.live.Subtract(batch.accepted).IsEmpty() || u.satisfiesWriteRule(batch.accepted.Intersect(u.live))
}

func (u *upload) settleBatch(position int) {
	batch := u.unsettled[position]
	u.unsettled = slices.Delete(u.unsettled, position, position+1)
	u.heldBytes -= int64(len(u.servers)) * batch.getShareReservation()
	if !u.live.IsEmpty() {
		u.settledLength, u.settleTime = max(u.settledLength, batch.payloadEnd), wait.GetMonotonicTime()
	}
	wait.SendSignal(u.signal)
}

// recordFailure drops a server from the attempt.
func (u *upload) recordFailure(index int, err error) {
	if !u.live.Has(index) {
		return
	}
	u.live.Remove(index)
	u.failures.recordFailure(u.servers[index], err)
	switch errcode.GetCode(err) {
	case errcode.Unavailable, errcode.Overloaded, errcode.Permission:
	default:
		if u.callContext.Err() == nil {
			u.engine.health.writePenalties.add(u.servers[index], refusalPenalty)
		}
	}
	for position := len(u.unsettled) - 1; position >= 0; position-- {
		if u.isSettled(u.unsettled[position]) {
			u.settleBatch(position)
		}
	}
	wait.SendSignal(u.signal)
}

func (u *upload) completeBatch() {
	if u.activeBatchCount--; u.activeBatchCount > 0 {
		return
	}
	wait.SendSignal(u.signal)
	if u.lingerTimer != nil {
		u.lingerTimer.Stop()
		u.cancel()
	}
}

// finish ends the attempt. If isKept is set, the outstanding messages go on in the background.
// Servers that will not complete their share are told to discard it.
func (u *upload) finish(isKept bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.isFinished = true
	if !isKept {
		u.live = mrlrc.ShareSet{}
	}
	if u.cancel == nil {
		return
	}
	if isKept && u.activeBatchCount > 0 {
		u.lingerTimer = time.AfterFunc(lingerTimeout, u.cancel)
	} else {
		u.cancel()
	}
	for index := range u.recipients.Subtract(u.live).Subtract(u.stored).All() {
		// A server that misses this discards the share after its own timeout.
		_ = shareapi.Abort.Send(u.engine.Transport, u.servers[index], &shareapi.AbortRequest{Descriptor: u.descriptor})
	}
}
