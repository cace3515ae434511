package transfer

import (
	"context"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/tinmoor/coset/internal/segment"
)

const (
	// An eager range of at most singleBatchBytes is one batch.
	singleBatchBytes = 1 << 20
	// A reader that may be abandoned requests ahead as much as it has consumed, plus readAheadFactor
	// times what it has consumed beyond slowStartBytes.
	slowStartBytes  = 2 << 20
	readAheadFactor = 8
)

// Reader streams a range of a Version. Each batch of rows is fetched and decoded by its own goroutine;
// the consumer schedules new batches as it finishes old ones. Close may be called concurrently.
type Reader struct {
	version *Version
	ctx     context.Context
	cancel  context.CancelFunc

	mutex sync.Mutex
	// The file bytes from startOffset to readOffset are consumed, and those up to nextOffset scheduled.
	startOffset, readOffset, nextOffset, endOffset int64
	isEager                                        bool
	batches                                        []*readBatch
	// heldBytes is the reservation of batches, which shrinks as each is decoded.
	heldBytes atomic.Int64
	err       error
}

type readBatch struct {
	span rowSpan
	// The bytes from offset to end of the span's plaintext are in the range and not yet consumed.
	offset, end int
	// The batch holds shareBytes of the budget until it is decoded, and plaintextBytes until it is consumed.
	shareBytes, plaintextBytes int64
	done                       chan struct{}
	err                        error
}

// NewReader starts reading length bytes at offset, which must lie within the version. isEager says that the
// caller will consume all of them. The caller must close the Reader.
func (v *Version) NewReader(ctx context.Context, offset, length int64, isEager bool) *Reader {
	r := &Reader{version: v, startOffset: offset, readOffset: offset, nextOffset: offset, endOffset: offset + length, isEager: isEager}
	r.ctx, r.cancel = context.WithCancel(ctx)
	v.engine.budget.transferCount.Add(1)
	r.scheduleBatches()
	return r
}

// getBatchLimit returns the most file bytes to request next, or 0 if the read-ahead is used up.
func (r *Reader) getBatchLimit() int64 {
	length, consumed := r.endOffset-r.startOffset, r.readOffset-r.startOffset
	if r.isEager && length <= singleBatchBytes {
		return length
	}
	// The first batch is short, for a quick first byte. Each later one costs a message per server, so they are few.
	scheduled, limit := r.nextOffset-r.startOffset, max(singleBatchBytes, length/minBatchCount)
	if r.isEager && scheduled > 0 {
		return limit
	}
	readAhead := consumed + readAheadFactor*max(0, consumed-slowStartBytes)
	if r.nextOffset-r.readOffset > readAhead/2 {
		return 0
	}
	return max(1, min(limit, readAhead/2))
}

func (r *Reader) scheduleBatches() {
	for limit := r.getBatchLimit(); limit > 0 && r.nextOffset < r.endOffset; limit = r.getBatchLimit() {
		s, offset := r.version.locateOffset(r.nextOffset)
		length := min(r.endOffset-r.nextOffset, s.record.DataLength-offset)
		rowSize := s.layout.GetRowPayloadSize()
		firstRow, rowCount := s.layout.GetRows(offset, length)
		_, maxRowCount := s.layout.GetRows(offset, limit)
		maxRowCount = min(max(maxRowCount, minBatchRows), maxBatchRows)
		shareBytesPerRow := int64(s.code.GetDimension() * segment.BlockSize)
		rowCount = int64(r.version.engine.budget.reserveRows(int(min(rowCount, maxRowCount)), rowSize+shareBytesPerRow, r.heldBytes.Load(), len(r.batches) == 0))
		if rowCount == 0 {
			return
		}
		batch := &readBatch{
			span:   rowSpan{firstRow: firstRow, rowCount: rowCount},
			offset: int(offset - firstRow*rowSize), end: int(min(offset+length-firstRow*rowSize, rowCount*rowSize)),
			shareBytes: rowCount * shareBytesPerRow, plaintextBytes: rowCount * rowSize,
			done: make(chan struct{}),
		}
		r.batches = append(r.batches, batch)
		r.heldBytes.Add(batch.shareBytes + batch.plaintextBytes)
		r.nextOffset += int64(batch.end - batch.offset)
		load, isOwner := r.version.claimTrailer()
		if !isOwner {
			load = nil
		}
		go r.runBatch(s, batch, load)
	}
}

// runBatch fills batch. It also completes load, unless that is nil.
func (r *Reader) runBatch(s *openSegment, batch *readBatch, load *trailerLoad) {
	defer close(batch.done)
	v := r.version
	defer r.releaseBytes(batch.shareBytes)
	if load != nil && s == v.head {
		batch.err = v.readWithTrailer(r.ctx, load, &batch.span)
		return
	}
	if load != nil {
		// ReadTrailer below returns the error.
		go func() { _ = v.readWithTrailer(r.ctx, load, nil) }()
	}
	spans := []rowSpan{batch.span}
	batch.err = s.readSpans(r.ctx, spans)
	batch.span = spans[0]
	if batch.err == nil {
		_, batch.err = v.ReadTrailer(r.ctx)
	}
}

// peekBytes waits for the next authenticated bytes. The caller holds the mutex.
func (r *Reader) peekBytes() ([]byte, error) {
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
	batch := r.batches[0]
	<-batch.done
	if r.err = batch.err; r.err == nil {
		r.err = r.ctx.Err()
	}
	if r.err != nil {
		r.cancel()
		return nil, r.err
	}
	return batch.span.plaintext.Bytes[batch.offset:batch.end], nil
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
	r.batches = r.batches[1:]
	batch.span.plaintext.Release()
	r.releaseBytes(batch.plaintextBytes)
}

func (r *Reader) releaseBytes(byteCount int64) {
	r.heldBytes.Add(-byteCount)
	r.version.engine.budget.release(byteCount)
}

// Read implements io.Reader.
func (r *Reader) Read(destination []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	data, err := r.peekBytes()
	if err != nil {
		return 0, err
	}
	count := copy(destination, data)
	r.consumeBytes(count)
	return count, nil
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
	for len(r.batches) > 0 {
		<-r.batches[0].done
		r.releaseFirstBatch()
	}
	r.version.engine.budget.transferCount.Add(-1)
	r.version, r.err = nil, fs.ErrClosed
	return nil
}
