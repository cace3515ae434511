package upload

import (
	"context"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/memory"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// A batch is encoded in chunks, in parallel. One of maxChunkRows takes about a millisecond.
	maxChunkRows = segment.MaxRunRows
	// A payload of at most singleBatchRows is one batch, because each batch costs a message per server.
	singleBatchRows = 64
	// A longer one is cut into at least minBatchCount batches, so that encoding and sending overlap.
	minBatchCount = 5

	maxDataLength = catalog.MaxDataLength
)

// payloadReader cuts the input, followed by the trailer, into the batches and chunks of an attempt.
type payloadReader struct {
	attempt    *attempt
	input      *input
	getTrailer func() (transfer.Trailer, error)
	rowSize    int
	// nextRow is the first row that is in no chunk yet.
	nextRow int64
	// trailer is what remains to be sent of the trailer. It is nil until the input has ended.
	trailer []byte
	workers workerPool
}

// chunk is a run of rows that one worker encodes: dataLength bytes of the input, then trailerPart.
type chunk struct {
	firstRow    int64
	dataLength  int
	trailerPart []byte
	isFinal     bool
	// plaintext holds the data and is reserved in the budget. If it is nil, the worker reads it at inputOffset of the input.
	plaintext   *buffer.Buffer
	inputOffset int64
}

func (c *chunk) getLength() int { return c.dataLength + len(c.trailerPart) }

// sendPayload reads the input and starts its encoding. When it returns, the input is no longer in use.
func (a *attempt) sendPayload(ctx context.Context, in *input, getTrailer func() (transfer.Trailer, error)) error {
	p := &payloadReader{attempt: a, input: in, getTrailer: getTrailer, rowSize: a.encoder.GetRowPayloadSize()}
	defer p.workers.running.Wait()
	for isFinal := false; !isFinal; {
		chunks, err := p.readBatch(ctx)
		if err == nil {
			isFinal = chunks[len(chunks)-1].isFinal
			err = p.startBatch(ctx, chunks)
		}
		if err != nil {
			for index := range chunks {
				p.releaseChunk(&chunks[index])
			}
			a.abort(err)
			return err
		}
	}
	return nil
}

// countRemainingRows returns the rows that the size hint leaves, or 0 if there is no hint or it was too low.
func (p *payloadReader) countRemainingRows() int64 {
	if p.input.sizeHint < 0 {
		return 0
	}
	return max(0, (p.input.sizeHint+transfer.TrailerAlignment)/int64(p.rowSize)+1-p.nextRow)
}

// getPreferredRowCount returns the size of the next batch, if memory and the link allow it.
func (p *payloadReader) getPreferredRowCount() int {
	if remainingCount := p.countRemainingRows(); remainingCount > 0 {
		minRowCount := int64(singleBatchRows)
		if p.attempt.uploader.Budget.HasOverlap() {
			minRowCount = memory.FullBatchRows
		}
		return int(min(remainingCount, max(minRowCount, (p.nextRow+remainingCount)/minBatchCount+maxChunkRows), memory.MaxBatchRows))
	}
	return int(min(max(memory.MinBatchRows, 3*p.nextRow), memory.MaxBatchRows))
}

// alignRowCount shortens a batch to end where a chunk does. Each chunk has a signature, which every read must verify.
func (p *payloadReader) alignRowCount(rowCount int) int {
	if excess := (int(p.nextRow) + rowCount) % maxChunkRows; excess < rowCount && int64(rowCount) != p.countRemainingRows() {
		return rowCount - excess
	}
	return rowCount
}

// readBatch waits until the attempt's allowance has room, and returns the next chunks, also after an error.
func (p *payloadReader) readBatch(ctx context.Context) (chunks []chunk, err error) {
	a, budget, isStream := p.attempt, p.attempt.uploader.Budget, !p.input.canReadAt()
	bytesPerRow, rowCount := int64(len(a.servers)*segment.BlockSize), 0
	if isStream {
		bytesPerRow += int64(p.rowSize)
	}
	var heldBytes int64
	if err := a.waitUntil(ctx, nil, func() bool {
		var allowance int64
		rowCount, allowance = budget.PlanBatch(p.getPreferredRowCount(), bytesPerRow)
		heldBytes = a.state.CountUnsettledBytes() * int64(len(a.servers))
		if heldBytes == 0 {
			// Shares that are pending at silent servers may hold the rest of the memory for seconds.
			rowCount = min(rowCount, max(memory.MinBatchRows, int(budget.GetRoomForShares()/bytesPerRow)-1))
		}
		return heldBytes == 0 || heldBytes+int64(rowCount)*bytesPerRow <= allowance
	}); err != nil {
		return nil, err
	}
	defer a.excludeWait(wait.GetMonotonicTime())
	var reservedBytes int64
	if heldBytes == 0 && (p.input.sizeHint < 0 || p.input.sizeHint > memory.SingleBatchBytes) {
		// The shares' part of this reservation ends below, just before admitBatch requests it again.
		reservedBytes = int64(budget.WaitForFullBatch(ctx, p.getPreferredRowCount(), bytesPerRow)) * bytesPerRow
	}
	if reservedBytes > 0 {
		rowCount = int(reservedBytes / bytesPerRow)
	} else if isStream {
		rowCount = budget.ReserveSomeRows(rowCount, int64(p.rowSize))
		reservedBytes = int64(rowCount * p.rowSize)
	}
	rowCount = p.alignRowCount(rowCount)
	for isFinal := false; rowCount > 0 && !isFinal && err == nil; rowCount -= maxChunkRows {
		c := chunk{firstRow: p.nextRow}
		err = p.readChunk(ctx, &c, min(rowCount, maxChunkRows)*p.rowSize)
		p.nextRow += int64(min(rowCount, maxChunkRows))
		reservedBytes -= int64(len(c.plaintext.GetBytes()))
		chunks, isFinal = append(chunks, c), c.isFinal
	}
	// A stream may have ended early, and a file may have grown into a stream.
	if reservedBytes < 0 {
		budget.Reserve(-reservedBytes)
	} else if reservedBytes > 0 {
		budget.Release(reservedBytes)
	}
	return chunks, err
}

// readChunk gives c length bytes of the payload, or fewer at its end.
func (p *payloadReader) readChunk(ctx context.Context, c *chunk, length int) (err error) {
	record := &p.attempt.record
	if p.trailer == nil {
		if c.inputOffset, c.dataLength, err = p.input.skipBytes(length); err == nil && !p.input.canReadAt() {
			c.plaintext = buffer.GetPlaintext(length)
			c.dataLength, err = p.input.readInto(ctx, c.plaintext.Bytes, p.attempt.hasLostWriteRule)
		}
		if record.DataLength += int64(c.dataLength); record.DataLength > maxDataLength {
			return errcode.New(errcode.Invalid, "the input exceeds the limit of %d bytes per segment", int64(maxDataLength))
		}
		if err != nil || !p.input.isAtEnd && c.dataLength == length {
			return err
		}
		if !p.input.isAtEnd {
			// This explains why the write rule is lost.
			_, _, err := p.attempt.evaluateState(func() bool { return true })
			return err
		}
		if err := p.prepareTrailer(); err != nil {
			return err
		}
	}
	partLength := min(length-c.dataLength, len(p.trailer))
	c.trailerPart, p.trailer, c.isFinal = p.trailer[:partLength], p.trailer[partLength:], partLength == len(p.trailer)
	return nil
}

func (p *payloadReader) prepareTrailer() error {
	trailer, err := p.getTrailer()
	if err != nil {
		return err
	}
	p.trailer, err = transfer.EncodeTrailer(trailer)
	p.attempt.record.TrailerLength = int64(len(p.trailer))
	return err
}

// startBatch waits for the memory of the shares, and starts to encode chunks. The last worker to finish sends the batch.
func (p *payloadReader) startBatch(ctx context.Context, chunks []chunk) error {
	batch := newWriteBatch(p.attempt, chunks)
	if err := p.attempt.admitBatch(ctx, batch); err != nil {
		return err
	}
	for index := range chunks {
		if c := &chunks[index]; c.isFinal {
			batch.finishChunk(p.encodeChunk(batch, c))
		} else {
			p.workers.run(func() { batch.finishChunk(p.encodeChunk(batch, c)) })
		}
	}
	return nil
}

// encodeChunk writes the chunk's part of every share, and draws its random symbols.
func (p *payloadReader) encodeChunk(batch *writeBatch, c *chunk) error {
	defer p.releaseChunk(c)
	encoder, plaintext, err := p.attempt.encoder, c.plaintext, p.attempt.getError()
	if err == nil && plaintext == nil {
		plaintext = buffer.GetPlaintext(c.getLength())
		defer plaintext.Release()
		err = p.input.readAt(plaintext.Bytes[:c.dataLength], c.inputOffset)
	}
	if err == nil && c.firstRow == 0 {
		err = encoder.EncodeKey(batch.shares)
	}
	if err != nil {
		return err
	}
	copy(plaintext.Bytes[c.dataLength:], c.trailerPart)
	return encoder.EncodeRows(batch.sliceShares(c.firstRow), plaintext.Bytes[:c.getLength()], c.firstRow, c.isFinal)
}

func (p *payloadReader) releaseChunk(c *chunk) {
	if c.plaintext != nil {
		p.attempt.uploader.Budget.Release(int64(len(c.plaintext.Bytes)))
		c.plaintext.Release()
	}
}
