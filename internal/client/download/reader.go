package download

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/client/memory"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

// Reader streams a range of a Version. Each batch of rows is fetched and decoded by its own goroutine;
// the consumer schedules new batches as it finishes old ones. Close may be called concurrently.
type Reader struct {
	version *Version
	ctx     context.Context
	cancel  context.CancelFunc

	// mutex is held while the consumer waits for a batch or writes it.
	mutex wait.Mutex
	// The file bytes from startOffset to readOffset are consumed, and those up to nextOffset scheduled.
	startOffset, readOffset, nextOffset, endOffset int64
	isEager                                        bool
	// isPrefetch is set until Confirm. owner is the context whose end cancels ctx, and stopWatch ends that link.
	isPrefetch bool
	owner      context.Context
	stopWatch  func() bool
	// isWaitingForPages is set while batches has an empty one that loads pages.
	isWaitingForPages bool
	// isPaused is set from PauseReadAhead until the consumer needs a batch that is not scheduled.
	isPaused bool
	batches  []*readBatch
	// heldBytes is the reservation of batches, which shrinks as each is decoded.
	heldBytes atomic.Int64
	err       error
	batchCount int
	waitTime time.Duration
}

// readBatch is rows of one segment. It is empty if it only waits for pages of pieces.
type readBatch struct {
	span rowSpan
	// The bytes from offset to end of the span's plaintext are in the range and not yet consumed.
	offset, end int
	// The batch holds shareBytes of the budget until it is decoded, and plaintextBytes until it is consumed.
	shareBytes, plaintextBytes int64
	// isOvercommit means that runBatch has to reserve those bytes, beyond the limit.
	isOvercommit bool
	done         chan struct{}
	err          error
}

// NewReader starts reading length bytes at offset, which must lie within the version. isEager says that the
// caller will consume all of them. The caller must close the Reader.
func (v *Version) NewReader(ctx context.Context, offset, length int64, isEager bool) *Reader {
	return v.startReader(ctx, &Reader{startOffset: offset, endOffset: offset + length, isEager: isEager})
}

// Prefetch is NewReader for a version that no lookup has confirmed yet. It fetches only the start of the range, and
// returns nil if that needs the catalog. The Reader yields nothing before Confirm.
func (v *Version) Prefetch(ctx context.Context, offset, length int64, isEager bool) *Reader {
	if s, _ := v.locateOffset(offset); s == nil {
		return nil
	}
	return v.startReader(context.WithoutCancel(ctx), &Reader{startOffset: offset, endOffset: offset + length, isEager: isEager, isPrefetch: true})
}

func (v *Version) startReader(ctx context.Context, r *Reader) *Reader {
	r.version, r.owner, r.readOffset, r.nextOffset = v, ctx, r.startOffset, r.startOffset
	r.ctx, r.cancel = context.WithCancel(ctx)
	v.downloader.Budget.AddTransfer()
	r.scheduleBatches()
	return r
}

// Confirm turns the result of Prefetch into that of version.NewReader with the same arguments, given that a lookup has
// returned version. It returns false if the prefetch is of no use, and the caller must then close it.
func (r *Reader) Confirm(ctx context.Context, version *Version, offset, length int64, isEager bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.version != version || r.startOffset != offset || r.endOffset != offset+length || version.hasFailed.Load() {
		return false
	}
	r.isPrefetch, r.isEager, r.owner, r.stopWatch = false, isEager, ctx, context.AfterFunc(ctx, r.cancel)
	r.scheduleBatches()
	return true
}

// PauseReadAhead schedules no further batch until the scheduled ones are consumed and the consumer reads on.
// It returns their unread bytes.
func (r *Reader) PauseReadAhead() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isPaused = true
	return r.nextOffset - r.readOffset
}

func (r *Reader) resumeReadAhead() {
	if r.isPaused && r.err == nil {
		r.isPaused = false
		r.scheduleBatches()
	}
}

func (r *Reader) scheduleBatches() {
	for !r.isPaused && r.nextOffset < r.endOffset && (!r.isPrefetch || r.nextOffset-r.startOffset < maxPrefetchBytes) {
		s, offset := r.version.locateOffset(r.nextOffset)
		if s == nil {
			r.startPageLoad()
			return
		}
		batch := r.reserveBatch(s, offset)
		if batch == nil {
			return
		}
		r.batches = append(r.batches, batch)
		r.heldBytes.Add(batch.shareBytes + batch.plaintextBytes)
		r.batchCount++
		r.nextOffset += int64(batch.end - batch.offset)
		load, isOwner := r.version.claimTrailer()
		if !isOwner {
			load = nil
		}
		go r.runBatch(s, batch, load)
	}
}

// reserveBatch returns the next batch, which starts at offset of s, or nil if the read-ahead or the budget is used up.
func (r *Reader) reserveBatch(s *openSegment, offset int64) *readBatch {
	downloader, rowSize := r.version.downloader, s.layout.GetRowPayloadSize()
	limit := readAhead{
		length: r.endOffset - r.startOffset, consumedBytes: r.readOffset - r.startOffset,
		scheduledBytes: r.nextOffset - r.startOffset, isEager: r.isEager, firstBytes: downloader.rangeHistory.getFirstBytes(),
		hasOverlap: downloader.Budget.HasOverlap(),
	}.getBatchBytes(downloader.Window.GetEstimate(), rowSize)
	if limit == 0 {
		return nil
	}
	length := min(r.endOffset-r.nextOffset, s.piece.DataLength-offset)
	firstRow, rowCount := s.layout.GetRows(offset, length)
	if maxRowCount := max(memory.MinBatchRows, (limit+rowSize-1)/rowSize); limit < length {
		rowCount = min(rowCount, alignRowCount(firstRow, maxRowCount))
	}
	shareBytesPerRow := int64(s.code.GetDimension() * segment.BlockSize)
	reservedRowCount := int64(r.reserveRows(int(min(rowCount, memory.MaxBatchRows)), rowSize+shareBytesPerRow))
	if reservedRowCount == 0 && len(r.batches) > 0 {
		return nil
	}
	rowCount = cmp.Or(reservedRowCount, min(rowCount, memory.MinBatchRows))
	isReadAhead := r.nextOffset-r.startOffset+min(length, rowCount*rowSize) > maxUrgentBytes || r.readOffset > r.startOffset && len(r.batches) > 0
	return &readBatch{
		span:   rowSpan{firstRow: firstRow, rowCount: rowCount, isReadAhead: isReadAhead},
		offset: int(offset - firstRow*rowSize), end: int(min(offset+length-firstRow*rowSize, rowCount*rowSize)),
		shareBytes: rowCount * shareBytesPerRow, plaintextBytes: rowCount * rowSize,
		isOvercommit: reservedRowCount == 0, done: make(chan struct{}),
	}
}

// reserveRows returns the rows of the next batch. Only a long eager range with no batch may wait for memory.
func (r *Reader) reserveRows(maxRowCount int, bytesPerRow int64) int {
	budget, isIdle := r.version.downloader.Budget, len(r.batches) == 0
	if isIdle && r.isEager && r.endOffset-r.startOffset > memory.SingleBatchBytes {
		if rowCount := budget.WaitForFullBatch(r.ctx, maxRowCount, bytesPerRow); rowCount > 0 {
			return rowCount
		}
	}
	return budget.ReserveRows(maxRowCount, bytesPerRow, r.heldBytes.Load(), isIdle)
}

// startPageLoad appends an empty batch that is done once the page of nextOffset is loaded.
func (r *Reader) startPageLoad() {
	if r.isWaitingForPages || r.isPrefetch {
		return
	}
	version, offset, batch := r.version, r.nextOffset, &readBatch{done: make(chan struct{})}
	r.batches, r.isWaitingForPages = append(r.batches, batch), true
	go func() {
		defer close(batch.done)
		batch.err = version.loadPages(r.ctx, offset, r.endOffset)
		version.recordFailure(batch.err)
	}()
}

// runBatch fills batch. It also completes load, unless that is nil.
func (r *Reader) runBatch(s *openSegment, batch *readBatch, load *trailerLoad) {
	defer close(batch.done)
	v, releaseSlot := r.version, r.admitOvercommit(batch)
	defer releaseSlot()
	defer r.releaseBytes(batch.shareBytes)
	v.downloader.Budget.CountReadBytes(batch.shareBytes+batch.plaintextBytes, 0)
	defer v.downloader.Budget.CountReadBytes(-batch.shareBytes-batch.plaintextBytes, batch.plaintextBytes)
	defer func() { v.recordFailure(batch.err) }()
	if load != nil && s == v.head {
		batch.err = v.readWithTrailer(r.ctx, load, &batch.span)
		return
	}
	if load != nil {
		// ReadTrailer below returns the error.
		go func() { _ = v.readWithTrailer(r.ctx, load, nil) }()
	}
	spans := []rowSpan{batch.span}
	if s.isHinted {
		batch.err = v.readHinted(r.ctx, s, spans, releaseSlot)
	} else {
		batch.err = s.readSpans(r.ctx, spans)
	}
	batch.span = spans[0]
	// The batch that loads the trailer may be waiting for a slot.
	if releaseSlot(); batch.err == nil {
		_, batch.err = v.ReadTrailer(r.ctx)
	}
}

// admitOvercommit reserves the bytes of batch, unless it has them. releaseSlot may be called repeatedly.
func (r *Reader) admitOvercommit(batch *readBatch) (releaseSlot func()) {
	if downloader := r.version.downloader; batch.isOvercommit {
		slot, err := downloader.OvercommitLimiter.Acquire(r.ctx)
		// After a timeout the batch goes on without a slot, because a slow link must not fail it.
		if downloader.Budget.Reserve(batch.shareBytes + batch.plaintextBytes); err == nil {
			return func() { slot.Release(false) }
		}
	}
	return func() {}
}

// peekBytes waits for the next authenticated bytes. The caller holds the mutex.
func (r *Reader) peekBytes() ([]byte, error) {
	if r.isPrefetch {
		return nil, errcode.New(errcode.Internal, "read of a prefetched version that no lookup has confirmed")
	}
	if r.err != nil {
		return nil, r.err
	}
	if r.readOffset == r.endOffset {
		// An empty range has no batch that would have verified the size.
		if r.startOffset == r.endOffset {
			if _, r.err = r.version.ReadTrailer(r.ctx); r.err != nil {
				return nil, r.err
			}
		}
		return nil, io.EOF
	}
	if len(r.batches) == 0 {
		r.resumeReadAhead()
	}
	batch := r.batches[0]
	t := time.Now()
	<-batch.done
	r.waitTime += time.Since(t)
	r.err = r.explainError(batch.err)
	if r.err != nil {
		r.cancel()
		return nil, r.err
	}
	if batch.end == 0 {
		r.consumeBytes(0)
		return r.peekBytes()
	}
	return batch.span.plaintext.Bytes[batch.offset:batch.end], nil
}

// explainError returns the error that ends the Reader after a batch with the result err, or nil if it goes on.
func (r *Reader) explainError(err error) error {
	if err != nil && !isContextError(err) {
		return err
	}
	return cmp.Or(r.owner.Err(), r.ctx.Err(), err)
}

func (r *Reader) consumeBytes(byteCount int) {
	batch := r.batches[0]
	r.readOffset += int64(byteCount)
	if batch.offset += byteCount; batch.offset == batch.end {
		r.releaseFirstBatch()
		r.scheduleBatches()
	}
}

func (r *Reader) releaseFirstBatch() {
	batch := r.batches[0]
	r.batches, r.isWaitingForPages = r.batches[1:], r.isWaitingForPages && batch.end != 0
	batch.span.plaintext.Release()
	r.version.downloader.Budget.CountReadBytes(0, -batch.plaintextBytes)
	r.releaseBytes(batch.plaintextBytes)
}

func (r *Reader) releaseBytes(byteCount int64) {
	r.heldBytes.Add(-byteCount)
	r.version.downloader.Budget.Release(byteCount)
}

// Read implements io.Reader.
func (r *Reader) Read(destination []byte) (int, error) {
	data, release, err := r.BorrowBytes(len(destination))
	if err != nil {
		return 0, err
	}
	defer release()
	return copy(destination, data), nil
}

// BorrowBytes is Read without a copy. Unless it fails, every other method blocks until the caller has called release, once.
func (r *Reader) BorrowBytes(maxByteCount int) (data []byte, release func(), err error) {
	r.mutex.Lock()
	data, err = r.peekBytes()
	if errors.Is(r.err, io.EOF) {
		// The io.EOF of a destination or a connection must not pass for the end of the range.
		err = errcode.New(errcode.GetCode(r.err), "the read failed at offset %d: %v", r.readOffset, r.err)
	}
	if err != nil {
		r.mutex.Unlock()
		return nil, nil, err
	}
	byteCount := min(len(data), maxByteCount)
	return data[:byteCount], func() {
		defer r.mutex.Unlock()
		r.consumeBytes(byteCount)
	}, nil
}

// SetEager says that the caller will consume the rest of the range.
func (r *Reader) SetEager() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isEager = true
}

// WriteTo implements io.WriterTo, without a copy.
func (r *Reader) WriteTo(destination io.Writer) (int64, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for total := int64(0); ; {
		data, err := r.peekBytes()
		if err != nil {
			// At the end of the range, r.err is nil.
			return total, r.err
		}
		count, err := destination.Write(data)
		total += int64(count)
		if err == nil && count < len(data) {
			err = io.ErrShortWrite
		}
		if err != nil {
			r.err = err
			r.cancel()
			return total, err
		}
		r.consumeBytes(count)
	}
}

// Close stops the fetches at once and frees the buffers.
func (r *Reader) Close() error {
	r.cancel()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.version == nil {
		return nil
	}
	if r.stopWatch != nil {
		r.stopWatch()
	}
	for len(r.batches) > 0 {
		<-r.batches[0].done
		r.releaseFirstBatch()
	}
	if !r.isEager && r.startOffset < r.readOffset && r.readOffset < r.endOffset {
		r.version.downloader.rangeHistory.recordAbandonedRange(r.readOffset - r.startOffset)
	}
	if e := r.version.downloader.Window.GetEstimate(); r.readOffset-r.startOffset > 50e6 {
		print(" batches ", r.batchCount, " wait ms ", r.waitTime.Milliseconds(), " limit KB ", e.Limit>>10, " call KB ", e.CallSize>>10)
	}
	r.version.downloader.Budget.RemoveTransfer()
	r.version, r.err, r.isPrefetch = nil, fs.ErrClosed, false
	return nil
}
