package transfer

import (
	"context"
	"runtime"
	"sync"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/segment"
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

// payloadReader cuts the input, followed by the trailer, into the batches and chunks of an upload.
type payloadReader struct {
	upload     *upload
	input      *input
	getTrailer func() (Trailer, error)
	rowSize    int
	// nextRow is the first row that is in no chunk yet.
	nextRow int64
	// trailer is what remains to be sent of the trailer. It is nil until the input has ended.
	trailer []byte
	workers workerPool
}

// chunk is a run of rows that one worker encodes.
type chunk struct {
	batch    *writeBatch
	firstRow int64
	length   int
	isFinal  bool
	// plaintext holds the payload bytes. If it is nil, the worker reads them at inputOffset of the input.
	plaintext   *buffer.Buffer
	inputOffset int64
}

// sendPayload reads the input and starts its encoding. When it returns, the input is no longer in use.
func (u *upload) sendPayload(ctx context.Context, in *input, getTrailer func() (Trailer, error)) error {
	p := &payloadReader{upload: u, input: in, getTrailer: getTrailer, rowSize: u.encoder.GetRowPayloadSize()}
	defer p.workers.running.Wait()
	for isFinal := false; !isFinal; {
		batch := &writeBatch{upload: u, firstRow: p.nextRow}
		if !in.canReadAt(int64(p.rowSize)) {
			batch.plaintextBytesPerRow = p.rowSize
		}
		err := u.reserveBatch(ctx, batch, p.getBatchRowCount(), !in.canRewind())
		if err == nil {
			isFinal, err = p.fillBatch(batch)
			batch.finishInput(isFinal, err)
		}
		if err != nil {
			u.abort(err)
			return err
		}
	}
	return nil
}

// getBatchRowCount returns the preferred size of the next batch.
func (p *payloadReader) getBatchRowCount() int {
	expectedRowCount := (p.input.sizeHint+trailerAlignment)/int64(p.rowSize) + 1
	if p.input.sizeHint < 0 || p.nextRow >= expectedRowCount {
		return int(min(max(minBatchRows, 3*p.nextRow), maxBatchRows))
	}
	return int(min(expectedRowCount-p.nextRow, max(singleBatchRows, expectedRowCount/minBatchCount+1), maxBatchRows))
}

func (p *payloadReader) fillBatch(batch *writeBatch) (isFinal bool, err error) {
	for endRow := p.nextRow + int64(batch.reservedRowCount); p.nextRow < endRow && !isFinal; {
		rowCount := min(endRow-p.nextRow, maxChunkRows)
		c := chunk{batch: batch, firstRow: p.nextRow, length: int(rowCount) * p.rowSize}
		if err := p.readChunk(&c); err != nil {
			c.plaintext.Release()
			return false, err
		}
		isFinal = c.isFinal
		p.nextRow += rowCount
		batch.addChunk(c)
		if isFinal {
			c.encode(p.input)
		} else {
			p.workers.run(func() { c.encode(p.input) })
		}
	}
	return isFinal, nil
}

// readChunk fills c, or shortens it at the end of the payload.
func (p *payloadReader) readChunk(c *chunk) (err error) {
	record, length := &p.upload.record, 0
	if p.input.canReadAt(int64(c.length)) {
		c.inputOffset = p.input.skipBytes(int64(c.length))
		return p.addDataLength(c.length)
	}
	c.plaintext = buffer.GetPlaintext(c.length)
	if p.trailer == nil {
		trailer := Trailer{IsTruncated: true}
		if !p.upload.isSpooling() {
			if length, err = p.input.readInto(c.plaintext.Bytes); err == nil {
				err = p.addDataLength(length)
			}
			if err != nil || !p.input.isAtEnd {
				return err
			}
			if trailer, err = p.getTrailer(); err != nil {
				return err
			}
		}
		if p.trailer, err = encodeTrailer(trailer); err != nil {
			return err
		}
		record.TrailerLength = int64(len(p.trailer))
	}
	trailerLength := copy(c.plaintext.Bytes[length:], p.trailer)
	p.trailer = p.trailer[trailerLength:]
	c.length, c.isFinal = length+trailerLength, len(p.trailer) == 0
	return nil
}

func (p *payloadReader) addDataLength(length int) error {
	if p.upload.record.DataLength += int64(length); p.upload.record.DataLength > maxDataLength {
		return errcode.New(errcode.Invalid, "the input exceeds the limit of %d bytes per segment", int64(maxDataLength))
	}
	return nil
}

// encode writes the chunk's part of every share, and draws its random symbols.
func (c chunk) encode(in *input) {
	u := c.batch.upload
	plaintext, err := c.plaintext, u.getError()
	if err == nil && plaintext == nil {
		plaintext = buffer.GetPlaintext(c.length)
		err = in.readAt(plaintext.Bytes, c.inputOffset)
	}
	if err == nil {
		err = u.encoder.EncodeRows(c.batch.sliceShares(c.firstRow), plaintext.Bytes[:c.length], c.firstRow, c.isFinal)
	}
	plaintext.Release()
	c.batch.finishStep(err)
}

// workerPool runs tasks in order on at most one goroutine per core. It has no goroutine while idle.
type workerPool struct {
	mutex       sync.Mutex
	tasks       []func()
	workerCount int
	running     sync.WaitGroup
}

func (p *workerPool) run(task func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tasks = append(p.tasks, task)
	if p.workerCount < runtime.GOMAXPROCS(0) {
		p.workerCount++
		p.running.Go(func() {
			for task := p.takeTask(); task != nil; task = p.takeTask() {
				task()
			}
		})
	}
}

// takeTask returns nil, and counts the worker as gone, if there is no task.
func (p *workerPool) takeTask() func() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.tasks) == 0 {
		p.workerCount--
		return nil
	}
	task := p.tasks[0]
	p.tasks = p.tasks[1:]
	return task
}
