package upload

import (
	"bytes"
	"context"
	"io"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/client/memory"
)

const (
	// maxHeadSize is the most bytes of a stream that are read before its first attempt.
	maxHeadSize = 128 << 10
	// probeSize is the buffer with which a write waits for more of its head. It is not part of the budget.
	probeSize = 512
)

// bufferHead reads a stream until it ends or maxHeadSize bytes are in memory. The buffer grows only for bytes that have
// arrived, so a write that waits for its reader takes nothing from the others. A stream that ends here becomes an input
// of known length.
func (in *input) bufferHead(ctx context.Context) error {
	if in.readerAt != nil {
		return nil
	}
	probe, length := make([]byte, probeSize), 0
	for length < maxHeadSize {
		if err := ctx.Err(); err != nil {
			return err
		}
		destination, isFull := in.head.GetBytes()[length:], length == len(in.head.GetBytes())
		if isFull {
			destination = probe[:min(probeSize, maxHeadSize-length)]
		}
		count, readErr := in.reader.Read(destination)
		if readErr != nil && readErr != io.EOF {
			return in.recordFailure(readErr)
		}
		if isFull && count > 0 {
			if err := in.growHead(ctx); err != nil {
				return err
			}
			copy(in.head.Bytes[length:], probe[:count])
		}
		if length += count; readErr == io.EOF {
			whole := bytes.NewReader(in.head.GetBytes()[:length])
			in.reader, in.seeker, in.readerAt, in.startOffset, in.sizeHint = whole, whole, whole, 0, int64(length)
			in.isInHead = true
			return nil
		}
	}
	in.reader = io.MultiReader(bytes.NewReader(in.head.Bytes), in.reader)
	return nil
}

// growHead makes room for at least probeSize more bytes, or up to maxHeadSize.
func (in *input) growHead(ctx context.Context) error {
	previous := in.head.GetBytes()
	size := int(min(max(2*int64(len(previous)), probeSize, in.sizeHint), maxHeadSize))
	signal := make(chan struct{}, 1)
	growth := &memory.Reservation{Kind: memory.HeadReservation, ByteCount: int64(size - len(previous)), Signal: signal}
	// A head that has started goes first, so that memory is spent on finishing few and not on starting many.
	if in.budget.Request(growth, len(previous) > 0); !growth.IsGranted() {
		select {
		case <-signal:
		case <-ctx.Done():
			in.budget.Withdraw(growth)
			return ctx.Err()
		}
	}
	grown := buffer.GetPlaintext(size)
	copy(grown.Bytes, previous)
	in.head.Release()
	in.head = grown
	return nil
}

// release frees all memory of the input.
func (in *input) release() {
	in.releaseCopies()
	if in.head != nil {
		in.budget.ReleaseGranted(memory.HeadReservation, int64(len(in.head.Bytes)))
		in.head.Release()
		in.head = nil
	}
}
