package upload

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/memory"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/client/upload/writestate"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// A server that the write rule does not need is dropped once its backlog exceeds the transfer's part of the
	// memory divided by backlogDivisor, or minBacklogBytes if that is more.
	backlogDivisor  = 16
	minBacklogBytes = 256 << 10
	// lingerTimeout is how long the messages of a finished attempt may stay in flight.
	lingerTimeout = 30 * time.Second
	// The last batch reserves 1/maxCommitCount of the memory until its commit ends, which bounds the concurrent commits.
	maxCommitCount = 1024
)

// attempt performs the I/O of one writestate.State.
type attempt struct {
	target
	uploader *Uploader
	input    *input
	encoder  *segment.Encoder
	signal   chan struct{}
	// record and commitBytes belong to the goroutine that reads the input.
	record      catalog.SegmentRecord
	commitBytes int64

	mutex    sync.Mutex
	state    writestate.State
	deadline *writestate.Deadline
	// sentBatches holds the batches that have a pending message.
	sentBatches []*writeBatch
	callContext context.Context
	cancel      context.CancelFunc // nil for a single small batch
	lingerTimer *time.Timer
	renewal     renewal
	err         error
	failures    transfer.FailureCounter
	// Until reconnectDeadline, a failed dial does not drop its server.
	reconnectDeadline time.Duration
	hasResentShares   bool
}

func (u *Uploader) newAttempt(target target, request *WriteRequest, in *input, deadline *writestate.Deadline) (*attempt, error) {
	code, err := target.config.GetCode(target.dimension)
	if err != nil {
		return nil, err
	}
	descriptor := segment.Descriptor{
		Writer: u.credentials.GetSelf().Name, Bucket: request.Bucket,
		Dimension: target.dimension, UploadEpoch: target.clusterMap.UploadEpoch,
	}
	encoder, err := segment.NewEncoder(code, descriptor, target.servers, request.Binding, u.entropy)
	if err != nil {
		return nil, err
	}
	return &attempt{
		target: target, uploader: u, input: in, encoder: encoder, signal: make(chan struct{}, 1), callContext: context.Background(),
		state: writestate.NewState(target.config, target.dimension, target.recipients, deadline), deadline: deadline,
		record: catalog.SegmentRecord{
			Descriptor: encoder.GetDescriptor(), Placement: target.placement,
			PartNumber: request.Binding.PartNumber, Upload: request.Binding.Upload,
		},
	}, nil
}

// admitBatch waits until the budget has room for the shares of chunks, and returns their batch.
func (a *attempt) admitBatch(ctx context.Context, chunks []chunk) (*writeBatch, error) {
	batch, budget, commitBytes := newWriteBatch(a, chunks), a.uploader.Budget, int64(0)
	if batch.isFinal {
		commitBytes = a.uploader.MemoryLimit / maxCommitCount
	}
	reservation := &memory.Reservation{ByteCount: int64(len(a.servers))*batch.getBytesPerMessage() + commitBytes, Signal: a.signal}
	if budget.Request(reservation, false); !reservation.IsGranted() {
		if err := a.waitUntil(ctx, reservation, reservation.IsGranted); err != nil {
			budget.Withdraw(reservation)
			return nil, err
		}
	}
	a.commitBytes = commitBytes
	batch.allocateShares()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.state.AddBatch(&batch.Batch)
	a.startRenewalsLocked(batch)
	return batch, nil
}

func (a *attempt) removeBatchLocked(batch *writeBatch) {
	a.sentBatches = slices.DeleteFunc(a.sentBatches, func(other *writeBatch) bool { return other == batch })
	if a.lingerTimer != nil && a.state.IsIdle() {
		a.lingerTimer.Stop()
		a.cancel()
	}
}

// recordErrorLocked precedes the drop of the server at index.
func (a *attempt) recordErrorLocked(index int, err error) {
	if !a.state.GetLive().Has(index) || a.callContext.Err() != nil {
		return
	}
	a.failures.RecordFailure(a.servers[index], err)
	if code := errcode.GetCode(err); code != errcode.Permission && code != errcode.Stale {
		a.uploader.Health.RecordFault(a.servers[index], transfer.WriteOperation)
	}
}

// abort ends the attempt after a failure of the input or of the encoding. Nothing more is sent.
func (a *attempt) abort(err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.err = cmp.Or(a.err, err)
	a.state.DropServers(a.recipients, wait.GetMonotonicTime())
	wait.SendSignal(a.signal)
}

func (a *attempt) getError() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.err
}

// hasLostWriteRule reports whether the attempt must read no more input: it has failed, or can only become a spool.
func (a *attempt) hasLostWriteRule() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return !a.state.CanSpare(mrlrc.ShareSet{})
}

func (a *attempt) isReadable() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.state.IsReadable()
}

func (a *attempt) getWrittenSegment() catalog.WrittenSegment {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return catalog.WrittenSegment{
		Record: a.record, Acknowledgements: a.state.ListAcknowledgements(), HasResentShares: a.hasResentShares, StartMapVersion: a.clusterMap.Version,
	}
}

// excludeWait keeps the time since startTime from counting toward the timeout.
func (a *attempt) excludeWait(startTime time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.deadline.ExcludePeriod(startTime, wait.GetMonotonicTime())
}

// finish ends the sending. If isKept is set, the outstanding messages go on in the background.
// Servers that will not complete their share are told to discard it.
func (a *attempt) finish(isKept bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.state.Finish(isKept); a.cancel == nil {
		return
	}
	if isKept && !a.state.IsIdle() {
		a.lingerTimer = time.AfterFunc(lingerTimeout, a.cancel)
	} else {
		a.cancel()
	}
	request := shareapi.AbortRequest{Descriptor: a.record.Descriptor}
	for index := range a.recipients.Subtract(a.state.GetLive()).Subtract(a.state.GetStored()).All() {
		// A server that misses this discards the share after its own timeout.
		_ = shareapi.Abort.Send(a.uploader.Transport, a.servers[index], &request)
	}
}
