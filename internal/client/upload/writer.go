package upload

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/memory"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/client/upload/writestate"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// WriteRequest describes one segment to write.
type WriteRequest struct {
	Bucket  string
	Binding segment.Binding
	// Scope is zero unless the client writes under a prefix grant.
	Scope segment.Scope
	Input io.Reader
	// IsCopy is that of the segment's descriptor.
	IsCopy bool
	// SizeHint is the expected length of Input, or 0 if unknown.
	SizeHint int64
	// MinDimension, unless 0, makes the write wait while servers are down, instead of using a lower dimension.
	MinDimension int
	// GetTrailer is called after the end of Input, once per attempt that reaches it.
	GetTrailer func() (transfer.Trailer, error)
	// Commit registers the segment. After errcode.ErrStale, the write starts again.
	Commit func(context.Context, catalog.WrittenSegment) error
	// PrepareReplacement, unless nil, is called with the error of Commit if Input can be read again. If it returns true, Commit has
	// stored a version without its margin, and the write starts again to replace that.
	PrepareReplacement func(error) bool
	// HasNestedWrite means that Commit writes another segment, which has its own timeout and must not wait for this one's memory.
	HasNestedWrite bool
}

func (r *WriteRequest) startsReplacement(err error) bool {
	return r.PrepareReplacement != nil && r.PrepareReplacement(err)
}

// WriteSegment encodes request.Input, stores its shares and commits them. It retries with a new ID,
// key and randomness until the timeout passes without progress.
//
// A retry needs the input again. It seeks if it can, and otherwise replays a short stream from memory.
// A long stream cannot be retried, so WriteObject stores it in extents.
func (u *Uploader) WriteSegment(ctx context.Context, request WriteRequest) error {
	in, err := newInput(request.Input, request.SizeHint, u.Budget)
	if err != nil {
		return err
	}
	defer in.release()
	if err := in.bufferHead(ctx); err != nil {
		return err
	}
	return u.writeInput(ctx, in, request)
}

func (u *Uploader) writeInput(ctx context.Context, in *input, request WriteRequest) (err error) {
	// Any other input waits for its producer. A waiting write is no transfer yet, so it does not shrink the batches.
	if in.isInHead || in.readerAt != nil && in.sizeHint <= segment.MaxPieceDataLength {
		slot, acquireErr := u.WriteLimiter.Acquire(ctx)
		if acquireErr != nil {
			return acquireErr
		}
		defer func() { slot.Release(err == nil) }()
	}
	u.Budget.AddTransfer()
	defer u.Budget.RemoveTransfer()
	deadline := writestate.NewDeadline(u.Timeout, wait.GetMonotonicTime())
	var backoff wait.Backoff
	for retryCount := 0; ; retryCount++ {
		a, err := u.runAttempt(ctx, in, &request, deadline, retryCount == 0 && in.sizeHint >= 0 && in.sizeHint <= maxGroupedSize)
		if err == nil || errors.Is(err, errcode.ErrOutcomeUnknown) {
			a.stopRenewals()
			if err == nil || !in.canRewind() || !request.startsReplacement(err) {
				return err
			}
			if err := in.rewind(); err != nil {
				return err
			}
			deadline.Restart(wait.GetMonotonicTime())
			continue
		}
		if errors.Is(err, errcode.ErrNoSpace) && !in.hasFailed.Load() && in.canRewind() && a.canUseOtherPlacement(retryCount) {
			err = errcode.New(errcode.Unavailable, "%v", err)
		}
		finalErr := err
		if !in.hasFailed.Load() {
			finalErr = u.findFinalError(ctx, deadline, err)
		}
		if finalErr != nil {
			a.discard()
			return finalErr
		}
		if a != nil {
			u.retryCount.Add(1)
			a.discard()
			if rewindErr := in.rewind(); rewindErr != nil {
				return errcode.New(errcode.Unavailable, "nothing was stored: %v; %v, so send it again", err, rewindErr)
			}
		}
		if err := transfer.WaitBeforeRetry(ctx, &backoff, retryCount); err != nil {
			return err
		}
	}
}

// findFinalError returns the error that ends a write whose attempt has failed with cause, or nil if it may retry.
func (u *Uploader) findFinalError(ctx context.Context, deadline *writestate.Deadline, cause error) error {
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case !errcode.IsRetryable(cause) || catalog.IsPermanentBlockError(cause):
		return cause
	case !deadline.AllowsRetry(wait.GetMonotonicTime()):
		return transfer.NewTimeoutError(u.Timeout, fmt.Errorf("nothing was stored: %w", cause))
	}
	return nil
}

// runAttempt stores and commits the segment once. The attempt is nil if it has not used the input.
func (u *Uploader) runAttempt(ctx context.Context, in *input, request *WriteRequest, deadline *writestate.Deadline, canGroup bool) (*attempt, error) {
	startTime := wait.GetMonotonicTime()
	target, err := u.selectGroupedTarget(ctx, canGroup, u.getPlacementSeed(request.Bucket, request.Binding.Key))
	if err != nil {
		return nil, err
	}
	a, err := u.newSegmentAttempt(target, request, deadline)
	if err != nil {
		return nil, err
	}
	defer func() { u.Budget.ReleaseGranted(memory.ShareReservation, a.commitBytes) }()
	if err = a.sendPayload(ctx, in, request.GetTrailer); err == nil {
		err = a.waitUntilStored(ctx)
	}
	if a.finish(err == nil); err != nil {
		return a, err
	}
	if request.HasNestedWrite {
		u.Budget.ReleaseGranted(memory.ShareReservation, a.commitBytes)
		a.commitBytes = 0
	}
	err = a.commit(ctx, request)
	if errors.Is(err, errcode.ErrStale) && a.isPlacementReplaced(u.catalog.GetCachedMap()) {
		deadline.Restart(wait.GetMonotonicTime())
	}
	if err == nil && canGroup {
		u.writeGroups.recordLatency(wait.GetMonotonicTime() - startTime)
	}
	return a, err
}

// canUseOtherPlacement reports whether there is a placement without the servers that have refused a, which may be nil.
func (a *attempt) canUseOtherPlacement(retryCount int) bool {
	if a == nil {
		return false
	}
	clusterMap := a.uploader.catalog.GetCachedMap()
	other, err := a.uploader.findBestTarget(clusterMap)
	return err == nil && !other.needsAvoidedServers && other.placement != a.placement && retryCount < len(clusterMap.Placements)
}

func (a *attempt) isPlacementReplaced(clusterMap *topology.Map) bool {
	placement := clusterMap.FindPlacement(a.placement)
	return placement == nil || placement.Successor != 0
}

func (a *attempt) commit(ctx context.Context, request *WriteRequest) error {
	u := a.uploader
	if !request.HasNestedWrite {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, u.Timeout, transfer.ErrTimeout)
		defer cancel()
	}
	err := request.Commit(ctx, a.getWrittenSegment())
	if err == nil && a.dimension < a.config.Dimension {
		u.degradedCount.Add(1)
	}
	return err
}
