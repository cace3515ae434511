package transfer

import (
	"context"
	"io"
	"io/fs"
	"sync"

	"github.com/tinmoor/coset/internal/segment"
)

const (
	// A range of at most singleBatchBytes is requested whole at once.
	singleBatchBytes = 1 << 20
	// readAheadFactor bounds the bytes requested ahead by a multiple of the bytes consumed, so that
	// an abandoned read wastes little.
	readAheadFactor = 4
	// eagerReadAheadBytes is the initial read-ahead of a caller that will consume the whole range.
	eagerReadAheadBytes = 32 << 20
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
	minReadAhead                                   int64
	batches                                        []*readBatch
	heldBytes                                      int64
	err                                            error
}

type readBatch struct {
	span rowSpan
	// The bytes from offset to end of the span's plaintext are in the range and not yet consumed.
	offset, end int
	// reservedBytes is the budget that the batch holds once it is done.
	reservedBytes int64
	// heldBytes is its initial reservation, which counts against the reader's window.
	heldBytes int64
	done      chan struct{}
	err       error
}

// NewReader starts reading length bytes at offset, which must lie within the version. isEager says that the
// caller will consume all of them. The caller must close the Reader.
func (v *Version) NewReader(ctx context.Context, offset, length int64, isEager bool) *Reader {
	r := &Reader{version: v, startOffset: offset, readOffset: offset, nextOffset: offset, endOffset: offset + length, minReadAhead: 1}
	if isEager || length <= singleBatchBytes {
		r.minReadAhead = eagerReadAheadBytes
	}
	r.ctx, r.cancel = context.WithCancel(ctx)
	v.engine.budget.transferCount.Add(1)
	r.scheduleBatches()
	return r
}

func (r *Reader) scheduleBatches() {
	readAhead := max(r.minReadAhead, readAheadFactor*(r.readOffset-r.startOffset))
	for r.nextOffset < r.endOffset && r.nextOffset-r.readOffset < readAhead {
		s, offset := r.version.locateOffset(r.nextOffset)
		length := min(r.endOffset-r.nextOffset, s.record.DataLength-offset)
		rowSize := s.layout.GetRowPayloadSize()
		firstRow, rowCount := s.layout.GetRows(offset, length)
		// The first batch of a long range is small, for a quick first byte.
		maxRowCount := int64(maxBatchRows)
		if r.endOffset-r.startOffset > singleBatchBytes {
			maxRowCount = min(maxRowCount, max(minBatchRows, readAheadFactor*(r.nextOffset-r.startOffset)/rowSize))
		}
		shareBytesPerRow := int64(s.code.GetDimension() * segment.BlockSize)
		rowCount = int64(r.version.engine.budget.reserveRows(int(min(rowCount, maxRowCount)), rowSize+shareBytesPerRow, r.heldBytes, len(r.batches) == 0))
		if rowCount == 0 {
			return
		}
		batch := &readBatch{
			span:   rowSpan{firstRow: firstRow, rowCount: rowCount},
			offset: int(offset - firstRow*rowSize), end: int(min(offset+length-firstRow*rowSize, rowCount*rowSize)),
			reservedBytes: rowCount * rowSize, heldBytes: rowCount * (rowSize + shareBytesPerRow),
			done: make(chan struct{}),
		}
		r.batches = append(r.batches, batch)
		r.heldBytes += batch.heldBytes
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
	defer v.engine.budget.release(batch.heldBytes - batch.reservedBytes)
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
	r.version.engine.budget.release(batch.reservedBytes)
	r.heldBytes -= batch.heldBytes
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
