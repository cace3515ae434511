package entropy

import "sync"

// batchSize is the most bytes that FillBuffers draws at once for small buffers.
const batchSize = 16 << 10

var batchPool = sync.Pool{New: func() any { return new([batchSize]byte) }}

// FillBuffers fills the buffers in order, and draws exactly their total length. Consecutive
// small buffers share one call of source.Fill.
func FillBuffers(source Source, buffers [][]byte) error {
	batch := batchPool.Get().(*[batchSize]byte)
	defer batchPool.Put(batch)
	for len(buffers) > 0 {
		count, length := 1, len(buffers[0])
		for count < len(buffers) && length+len(buffers[count]) <= batchSize {
			length += len(buffers[count])
			count++
		}
		var err error
		if count == 1 {
			err = source.Fill(buffers[0])
		} else {
			err = fillBatch(source, batch[:length], buffers[:count])
		}
		if err != nil {
			return err
		}
		buffers = buffers[count:]
	}
	return nil
}

func fillBatch(source Source, batch []byte, buffers [][]byte) error {
	defer clear(batch)
	if err := source.Fill(batch); err != nil {
		return err
	}
	for _, buffer := range buffers {
		batch = batch[copy(buffer, batch):]
	}
	return nil
}
