package upload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"sync/atomic"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/client/memory"
)

const (
	// A stream's first guaranteedReplayBytes are always kept for a retry, and up to maxReplayBytes
	// while the budget has room.
	guaranteedReplayBytes = 192 << 10
	maxReplayBytes        = 16 << 20
)

// input is the source of a write. It can start again for a retry: by seeking if the reader allows
// it, otherwise from a copy in memory of a short stream.
type input struct {
	reader io.Reader
	budget *memory.Budget
	// sizeHint is the expected number of bytes, or -1.
	sizeHint int64

	// head holds the start of a stream; see bufferHead.
	head *buffer.Buffer
	// isInHead is set if the whole stream is.
	isInHead bool

	seeker      io.ReadSeeker // nil if reader cannot seek
	startOffset int64
	// readerAt, if not nil, lets the encoding workers read the first sizeHint bytes in parallel.
	readerAt io.ReaderAt
	// skippedBytes counts the bytes left to them. Once isSequential is set, the rest comes from reader.
	skippedBytes int64
	isSequential bool

	// copies holds everything read since the last rewind, unless isCopyDropped is set.
	copies        []*buffer.Buffer
	copiedBytes   int64
	isCopyDropped bool
	isAtEnd       bool
	// hasFailed is set after an error of the reader, which is final whatever its kind.
	hasFailed atomic.Bool
}

func newInput(reader io.Reader, sizeHint int64, budget *memory.Budget) (*input, error) {
	in := &input{reader: reader, budget: budget, sizeHint: -1}
	if sizeHint > 0 {
		in.sizeHint = sizeHint
	}
	seeker, isSeeker := reader.(io.ReadSeeker)
	// Devices accept Seek but do not repeat their bytes.
	if file, isFile := reader.(fs.File); isSeeker && isFile {
		info, err := file.Stat()
		isSeeker = err == nil && info.Mode().IsRegular()
	}
	if !isSeeker {
		return in, nil
	}
	startOffset, err := seeker.Seek(0, io.SeekCurrent)
	if err != nil {
		return in, nil
	}
	in.seeker, in.startOffset = seeker, startOffset
	if endOffset, err := seeker.Seek(0, io.SeekEnd); err == nil && !endsBeforeLimit(reader) {
		in.sizeHint = max(0, endOffset-startOffset)
		// Another type might embed one of these and replace only its Read.
		switch reader.(type) {
		case *os.File, *io.SectionReader, *bytes.Reader, *strings.Reader:
			in.readerAt = reader.(io.ReaderAt)
		}
	}
	return in, in.rewind()
}

// endsBeforeLimit reports whether reader is an io.SectionReader whose size is only an upper bound of its length.
func endsBeforeLimit(reader io.Reader) bool {
	section, isSection := reader.(*io.SectionReader)
	if !isSection || section.Size() == 0 {
		return false
	}
	count, err := section.ReadAt(make([]byte, 1), section.Size()-1)
	// A file may refuse an offset near math.MaxInt64 with EINVAL. Any other error recurs in the sequential read.
	return count == 0 && err != nil
}

// canReadAt reports whether the bytes that skipBytes has just passed over must be read with readAt.
func (in *input) canReadAt() bool { return in.readerAt != nil && !in.isSequential }

// skipBytes passes over the next length bytes, or fewer at the end of the input, and returns their range. It skips
// nothing, and makes canReadAt false, if the input does not end where its initial size says.
func (in *input) skipBytes(length int) (offset int64, count int, err error) {
	if !in.canReadAt() {
		return 0, 0, nil
	}
	offset, count = in.skippedBytes, int(min(int64(length), in.sizeHint-in.skippedBytes))
	if count < length {
		lastCount := min(1, in.sizeHint)
		readCount, err := in.readerAt.ReadAt(make([]byte, 2), in.startOffset+in.sizeHint-lastCount)
		if in.isAtEnd = err == io.EOF && int64(readCount) == lastCount; !in.isAtEnd {
			in.isSequential, count = true, 0
		}
		if _, err := in.seeker.Seek(in.startOffset+offset+int64(count), io.SeekStart); err != nil {
			return 0, 0, in.recordFailure(err)
		}
	}
	in.skippedBytes += int64(count)
	return offset, count, nil
}

// readAt reads skipped bytes. It is safe for concurrent use.
func (in *input) readAt(destination []byte, offset int64) error {
	if len(destination) == 0 {
		return nil
	}
	count, err := in.readerAt.ReadAt(destination, in.startOffset+offset)
	if count == len(destination) {
		return nil
	}
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("it became shorter than its initial %d bytes", in.sizeHint)
	}
	return in.recordFailure(err)
}

func (in *input) recordFailure(err error) error {
	in.hasFailed.Store(true)
	return fmt.Errorf("read input: %w", err)
}

// readInto reads until destination is full, mustStop returns true or the input ends, and sets isAtEnd in the last case.
// Unlike io.ReadFull, it does not confuse a reader's own io.ErrUnexpectedEOF with the end.
func (in *input) readInto(ctx context.Context, destination []byte, mustStop func() bool) (int, error) {
	length := 0
	for length < len(destination) && !in.isAtEnd && !mustStop() {
		if err := ctx.Err(); err != nil {
			return 0, err
		}
		count, err := in.reader.Read(destination[length:])
		length += count
		if err == io.EOF {
			in.isAtEnd = true
		} else if err != nil {
			return 0, in.recordFailure(err)
		}
	}
	if in.seeker == nil && !in.isCopyDropped && length > 0 {
		in.keepCopy(destination[:length])
	}
	return length, nil
}

func (in *input) keepCopy(data []byte) {
	size := int64(len(data))
	if len(in.copies) == 0 && size <= guaranteedReplayBytes {
		in.budget.Reserve(size)
	} else if in.copiedBytes+size > min(maxReplayBytes, in.budget.GetEqualPart()/2) || !in.budget.TryReserve(size) {
		in.releaseCopies()
		in.isCopyDropped = true
		return
	}
	chunk := buffer.GetPlaintext(len(data))
	copy(chunk.Bytes, data)
	in.copies = append(in.copies, chunk)
	in.copiedBytes += size
}

func (in *input) releaseCopies() {
	for _, chunk := range in.copies {
		chunk.Release()
	}
	in.budget.Release(in.copiedBytes)
	in.copies, in.copiedBytes = nil, 0
}

func (in *input) canRewind() bool { return in.seeker != nil || !in.isCopyDropped }

// rewind makes the input start again.
func (in *input) rewind() error {
	if !in.canRewind() {
		return errors.New("the input stream cannot be read again")
	}
	if in.seeker != nil {
		in.reader, in.isAtEnd, in.isSequential, in.skippedBytes = in.seeker, false, false, 0
		if _, err := in.seeker.Seek(in.startOffset, io.SeekStart); err != nil {
			return fmt.Errorf("seek input to offset %d: %w", in.startOffset, err)
		}
		return nil
	}
	consumed := make([]byte, 0, in.copiedBytes)
	for _, chunk := range in.copies {
		consumed = append(consumed, chunk.Bytes...)
	}
	if in.isAtEnd {
		in.reader = bytes.NewReader(consumed)
	} else {
		in.reader = io.MultiReader(bytes.NewReader(consumed), in.reader)
	}
	in.releaseCopies()
	in.isAtEnd = false
	return nil
}
