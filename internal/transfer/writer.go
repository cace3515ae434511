package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/segment"
	"github.com/tinmoor/coset/internal/wait"
)

// longWriteTime is the duration after which a stream checks its placement before it commits.
const longWriteTime = time.Second

// WriteRequest describes one segment to write.
type WriteRequest struct {
	Bucket  string
	Binding segment.Binding
	Input   io.Reader
	// SizeHint is the expected length of Input, or 0 if unknown.
	SizeHint int64
	// GetTrailer is called after the end of Input, once per attempt that reaches it.
	GetTrailer func() (Trailer, error)
	// Commit registers the segment. After errcode.ErrStale, the write starts again.
	Commit func(context.Context, catalog.WrittenSegment) error
}

// WriteSegment encodes request.Input, stores its shares and commits them. It retries with a new ID,
// key and randomness until the timeout passes without progress.
//
// A retry needs the input again. It seeks if it can, and otherwise replays a short stream from memory.
// A long stream is replayed from the cluster: when the write rule can no longer hold, the segment is
// ended on the remaining servers, never registered, and read back as the start of the next attempt.
func (e *Engine) WriteSegment(ctx context.Context, request WriteRequest) error {
	if request.SizeHint > 0 && request.SizeHint <= maxAdmittedWriteSize {
		release, err := e.writeAdmission.Acquire(ctx)
		if err != nil {
			return err
		}
		defer release()
	}
	e.budget.transferCount.Add(1)
	defer e.budget.transferCount.Add(-1)
	in, err := newInput(request.Input, request.SizeHint, &e.budget)
	if err != nil {
		return err
	}
	defer in.releaseCopies()
	// An attempt is progress only if it gets further than all before it.
	progressTime, furthestLength := wait.GetMonotonicTime(), int64(0)
	for attempt := 0; ; attempt++ {
		var u *upload
		target, err := e.selectTarget(ctx)
		if err == nil {
			if u, err = e.newUpload(target, &request); err != nil {
				return err
			}
			err = e.runAttempt(ctx, u, in, &request)
			if settledLength, settleTime := u.getProgress(); settledLength > furthestLength {
				furthestLength, progressTime = settledLength, settleTime
			}
		}
		switch {
		case err == nil || errors.Is(err, errcode.ErrOutcomeUnknown) || in.hasFailed.Load():
			return err
		case ctx.Err() != nil:
			return ctx.Err()
		case !errcode.IsRetryable(err):
			return err
		case wait.GetMonotonicTime() > progressTime+e.Timeout:
			return newTimeoutError(e.Timeout, fmt.Errorf("nothing was stored: %w", err))
		}
		if u != nil {
			e.retryCount.Add(1)
			readBack, rewindErr := e.rewindInput(ctx, u, in, &request)
			if rewindErr != nil {
				return errcode.New(errcode.Unavailable, "nothing was stored: %v; %v, so send it again", err, rewindErr)
			}
			if readBack != nil {
				defer readBack.Close()
				progressTime = wait.GetMonotonicTime()
			}
		}
		if err := waitBeforeRetry(ctx, attempt); err != nil {
			return err
		}
	}
}

// rewindInput prepares in for another attempt. It returns the reader of u's segment, if it opened one.
func (e *Engine) rewindInput(ctx context.Context, u *upload, in *input, request *WriteRequest) (*Reader, error) {
	if in.canRewind() || !u.isReadable() || !e.Credentials.GetSelf().CanRead(request.Bucket) {
		return nil, in.rewind()
	}
	version, err := e.OpenSegment(request.Bucket, request.Binding, u.record)
	if err != nil {
		return nil, err
	}
	version.head.isUnregistered, version.head.servers = true, u.servers
	reader := version.NewReader(ctx, 0, version.GetSize(), false)
	in.restart(reader)
	return reader, nil
}

func (e *Engine) newUpload(target target, request *WriteRequest) (*upload, error) {
	code, err := target.config.GetCode(target.dimension)
	if err != nil {
		return nil, err
	}
	record := catalog.SegmentRecord{
		Descriptor: segment.Descriptor{
			Writer: e.Credentials.GetSelf().Name, Bucket: request.Bucket,
			Dimension: target.dimension, UploadEpoch: target.clusterMap.UploadEpoch,
		},
		Placement: target.placement, PartNumber: request.Binding.PartNumber, Upload: request.Binding.Upload,
	}
	encoder, err := segment.NewEncoder(code, record.Descriptor, target.servers, request.Binding, e.Entropy)
	if err != nil {
		return nil, err
	}
	record.Descriptor = encoder.GetDescriptor()
	return newUpload(e, target, code, encoder, record), nil
}

func (e *Engine) runAttempt(ctx context.Context, u *upload, in *input, request *WriteRequest) error {
	startTime := wait.GetMonotonicTime()
	err := u.sendPayload(ctx, in, request.GetTrailer)
	if err == nil {
		err = u.waitUntilStored(ctx, !in.canRewind())
	}
	u.finish(err == nil || u.isReadable())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, e.Timeout, ErrTimeout)
	defer cancel()
	// The catalog frees a segment that it refuses, and this may be the only copy of the stream.
	if !in.canRewind() && wait.GetMonotonicTime()-startTime > longWriteTime {
		if clusterMap, err := e.Catalog.RefreshMap(ctx); err == nil {
			if placement := clusterMap.FindPlacement(u.placement); placement == nil || placement.Successor != 0 {
				return errcode.New(errcode.Stale, "placement %d was replaced during the write", u.placement)
			}
		}
	}
	if err := request.Commit(ctx, catalog.WrittenSegment{Record: u.record, Acknowledgements: u.listAcknowledgements()}); err != nil {
		return err
	}
	if u.dimension < u.config.Dimension {
		e.degradedCount.Add(1)
	}
	return nil
}
