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
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// A server that the write rule does not need is dropped once its backlog exceeds the transfer's part of the
	// memory divided by backlogDivisor, or minBacklogBytes if that is more.
	backlogDivisor  = 16
	minBacklogBytes = 256 << 10
	// For an extent, the limit is the client's memory divided by extentBacklogDivisor. It costs more to lose a server for all later parts.
	extentBacklogDivisor = 48
	// lingerTimeout is how long the messages of a finished attempt may stay in flight.
	lingerTimeout = 30 * time.Second
	// The last batch reserves 1/maxCommitCount of the memory until its commit ends, which bounds the concurrent commits.
	maxCommitCount = 1024
)

// attempt performs the I/O of one writestate.State.
type attempt struct {
	target
	uploader *Uploader
	code     *mrlrc.Code
	writeKey *segment.WriteKey
	signal   chan struct{}
	// An attempt has either encoder or extent.
	encoder *segment.Encoder
	extent  *extent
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
	// getNameProof returns catalog.WrittenSegment.NameProof.
	getNameProof func() []byte
	// aborted holds the servers that were sent shareapi.Abort.
	aborted mrlrc.ShareSet
}

// newAttempt returns an attempt whose descriptor lacks the nonce until setWriteKey.
func (u *Uploader) newAttempt(target target, request *WriteRequest, deadline *writestate.Deadline, signal chan struct{}) (*attempt, error) {
	if target.dimension < request.MinDimension {
		return nil, errcode.New(errcode.Unavailable, "servers are down, so a write would get dimension %d in place of %d; try again when they are back",
			target.dimension, request.MinDimension)
	}
	code, err := target.config.GetCode(target.dimension)
	descriptor := segment.Descriptor{
		Writer: u.credentials.GetSelf().Name, Bucket: request.Bucket, Scope: request.Scope, IsCopy: request.IsCopy,
		Dimension: target.dimension, UploadEpoch: target.clusterMap.UploadEpoch,
	}
	return &attempt{
		target: target, uploader: u, code: code, signal: signal, callContext: context.Background(),
		state: writestate.NewState(target.config, target.dimension, target.recipients, deadline), deadline: deadline,
		record: catalog.SegmentRecord{
			Descriptor: descriptor, Placement: target.placement, PartNumber: request.Binding.PartNumber, Upload: request.Binding.Upload,
		},
	}, err
}

func (a *attempt) setWriteKey(key *segment.WriteKey, objectKey string) {
	a.writeKey, a.record.Descriptor = key, key.GetDescriptor()
	a.getNameProof = sync.OnceValue(func() []byte { return key.SignName(objectKey) })
}

func (u *Uploader) newSegmentAttempt(target target, request *WriteRequest, deadline *writestate.Deadline) (*attempt, error) {
	a, err := u.newAttempt(target, request, deadline, make(chan struct{}, 1))
	if err == nil {
		a.encoder, err = segment.NewEncoder(a.code, a.record.Descriptor, target.servers, request.Binding, u.entropy)
	}
	if err != nil {
		return nil, err
	}
	a.setWriteKey(a.encoder.WriteKey, request.Binding.Key)
	return a, nil
}

// admitBatch waits until the budget has room for the shares of batch, and allocates them.
func (a *attempt) admitBatch(ctx context.Context, batch *writeBatch) error {
	budget, commitBytes := a.uploader.Budget, int64(0)
	if batch.isFinal {
		commitBytes = a.uploader.MemoryLimit / maxCommitCount
	}
	reservation := &memory.Reservation{ByteCount: int64(len(a.servers))*batch.getBytesPerMessage() + commitBytes, Signal: a.signal}
	if budget.Request(reservation, false); !reservation.IsGranted() {
		if err := a.waitUntil(ctx, reservation, reservation.IsGranted); err != nil {
			budget.Withdraw(reservation)
			return err
		}
	}
	a.commitBytes = commitBytes
	batch.allocateShares()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.state.AddBatch(&batch.Batch)
	if a.extent == nil {
		a.startRenewalsLocked(batch)
	}
	return nil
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

// hasLostWriteRule reports whether the attempt has failed, and must read no more input.
func (a *attempt) hasLostWriteRule() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return !a.state.CanSpare(mrlrc.ShareSet{})
}

func (a *attempt) getWrittenSegment() catalog.WrittenSegment {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.describeSegmentLocked(a.state.ListAcknowledgements())
}

func (a *attempt) describeSegmentLocked(acknowledgements []topology.DiskID) catalog.WrittenSegment {
	return catalog.WrittenSegment{
		Record: a.record, Acknowledgements: acknowledgements, HasResentShares: a.hasResentShares, StartMapVersion: a.clusterMap.Version,
		NameProof: a.getNameProof(), WriteKey: a.writeKey,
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
	a.abortDroppedSharesLocked()
}

// abortDroppedSharesLocked tells the dropped servers to discard an incomplete share, or to close that of an extent.
func (a *attempt) abortDroppedSharesLocked() {
	request, dropped := shareapi.AbortRequest{Descriptor: a.record.Descriptor}, a.recipients.Subtract(a.state.GetLive()).Subtract(a.aborted)
	if a.extent == nil {
		dropped = dropped.Subtract(a.state.GetStored())
	}
	a.aborted = a.aborted.Union(dropped)
	for index := range dropped.All() {
		// A server that misses this discards the share after its own timeout.
		_ = shareapi.Abort.Send(a.uploader.Transport, a.servers[index], &request)
	}
}
