package download

import (
	"io"
	"slices"

	"golang.org/x/sync/errgroup"
)

// parallelWriteSize is the most bytes in one call of WriteAt.
const parallelWriteSize = 512 << 10

// WriteToAt writes the rest of the range to destination, from offset 0, with concurrent calls in any
// order. No call is in progress when it returns.
func (r *Reader) WriteToAt(destination io.WriterAt) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.resumeReadAhead()
	// writes holds the writes of the first batches, and offset is where those of the next one start.
	var writes []*errgroup.Group
	var offset int64
	for r.err == nil && !r.isPrefetch && len(r.batches) > 0 {
		for _, batch := range r.batches[len(writes):] {
			writes = append(writes, startWrites(batch, destination, offset))
			offset += int64(batch.end - batch.offset)
		}
		r.err = r.explainError(writes[0].Wait())
		if writes = writes[1:]; r.err == nil {
			r.consumeBytes(r.batches[0].end - r.batches[0].offset)
		}
	}
	if r.err != nil {
		r.cancel()
	}
	for _, group := range writes {
		// The first failure is the cause of any other.
		_ = group.Wait()
	}
	// This verifies the trailer of an empty range. At the end of the range, r.err stays nil.
	_, _ = r.peekBytes()
	return r.err
}

func startWrites(batch *readBatch, destination io.WriterAt, offset int64) *errgroup.Group {
	group := new(errgroup.Group)
	group.Go(func() error {
		if <-batch.done; batch.err != nil {
			return batch.err
		}
		for data := range slices.Chunk(batch.span.plaintext.GetBytes()[batch.offset:batch.end], parallelWriteSize) {
			dataOffset := offset
			group.Go(func() error {
				count, err := destination.WriteAt(data, dataOffset)
				if err == nil && count < len(data) {
					return io.ErrShortWrite
				}
				return err
			})
			offset += int64(len(data))
		}
		return nil
	})
	return group
}
