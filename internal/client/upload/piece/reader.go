package piece

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/client/memory"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

// While other transfers wait for memory, a piece ends early if its input has delivered nothing for stallTimeout, or has not
// filled it within fillTimeout.
const (
	stallTimeout = 100 * time.Millisecond
	fillTimeout  = time.Second
)

// Sink receives the pieces of a Reader.
type Sink interface {
	// AdmitPiece precedes the reservation of a piece of up to length bytes, and may block.
	AdmitPiece(ctx context.Context, length int64) error
	// AddPiece takes ownership of the next piece. It must not block unless the piece is the last.
	AddPiece(*Buffer) error
}

// Phase is what a Reader waits for.
type Phase int32

// The phases.
const (
	Admitting Phase = iota
	Reserving
	Filling
	Ended
)

// Reader cuts one input into pieces. Only GetActivity may be called concurrently with Run.
type Reader struct {
	// AdmitInput, if it is set, precedes the first reservation and may block.
	AdmitInput func() error

	engine *transfer.Engine
	input  io.Reader
	// sizeHint is the expected length of input, or -1.
	sizeHint int64
	// rowSize is the payload of a row at the full dimension. A chunk is one run of such rows, which is encoded without a copy.
	rowSize int64
	sink    Sink

	phase atomic.Int32
	// readTime is when input last delivered a byte, and chunkTime when it last began a chunk.
	readTime, chunkTime atomic.Int64

	// mutex guards the rest against suspendIfSlow. It is not held while input is read.
	mutex sync.Mutex
	// filled holds the full chunks of the current piece, and current is the chunk that Run is filling.
	filled  *Buffer
	current *buffer.Buffer
	// reservedBytes is the length of the current piece if the input fills it. It is 0 after a suspension, which leaves suspendedBytes.
	reservedBytes, suspendedBytes int64
	// maxLength bounds the pieces of an input that has been slow.
	maxLength int64
	startTime time.Duration
	timer     *time.Timer
	err       error
}

// NewReader returns a Reader that has read nothing. sizeHint is -1 if the length is unknown.
func NewReader(engine *transfer.Engine, input io.Reader, sizeHint, rowSize int64) *Reader {
	return &Reader{engine: engine, input: input, sizeHint: sizeHint, rowSize: rowSize, filled: &Buffer{budget: engine.Budget}, maxLength: math.MaxInt32}
}

// GetActivity returns the phase, when the input last delivered a byte, and when it last began a chunk.
func (r *Reader) GetActivity() (phase Phase, readTime, chunkTime time.Duration) {
	return Phase(r.phase.Load()), time.Duration(r.readTime.Load()), time.Duration(r.chunkTime.Load())
}

// Run passes the whole input to sink. After an error no piece is the last. The cause of ctx ends it, but not during a Read.
func (r *Reader) Run(ctx context.Context, sink Sink) error {
	r.sink = sink
	defer r.release()
	for isAtEnd := false; !isAtEnd; {
		if err := r.reservePiece(ctx); err != nil {
			return err
		}
		var err error
		if isAtEnd, err = r.fillPiece(ctx); err != nil {
			return err
		}
	}
	return nil
}

// selectLength returns the length of the piece at offset: the rest of the input if that fits, and otherwise whole chunks.
func (r *Reader) selectLength(offset, maxLength int64) int64 {
	length := min(r.engine.Budget.GetMaxPieceLength(), maxLength)
	if r.sizeHint >= offset && r.sizeHint-offset <= length {
		return r.sizeHint - offset
	}
	rowCount := max(segment.MinPieceRowCount, length/r.rowSize)
	if rowCount > segment.MaxRunRows {
		rowCount -= rowCount % segment.MaxRunRows
	}
	return rowCount * r.rowSize
}

// reservePiece waits for the memory of a piece, which starts with the chunk that a suspension has left.
func (r *Reader) reservePiece(ctx context.Context) error {
	r.mutex.Lock()
	length := max(r.selectLength(r.filled.Offset, r.maxLength), r.suspendedBytes)
	r.mutex.Unlock()
	r.phase.Store(int32(Admitting))
	if err := r.sink.AdmitPiece(ctx, length); err != nil {
		return err
	}
	r.phase.Store(int32(Reserving))
	if admit := r.AdmitInput; admit != nil {
		r.AdmitInput = nil
		if err := admit(); err != nil {
			return err
		}
	}
	if err := r.waitForMemory(ctx, length); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.engine.Budget.Release(r.suspendedBytes)
	r.reservedBytes, r.suspendedBytes, r.startTime = length, 0, wait.GetMonotonicTime()
	r.readTime.Store(int64(r.startTime))
	r.chunkTime.Store(int64(r.startTime))
	r.phase.Store(int32(Filling))
	if r.timer == nil {
		r.timer = time.AfterFunc(stallTimeout, r.suspendIfSlow)
	} else {
		r.timer.Reset(stallTimeout)
	}
	return nil
}

func (r *Reader) waitForMemory(ctx context.Context, length int64) error {
	budget, signal, startTime := r.engine.Budget, make(chan struct{}, 1), wait.GetMonotonicTime()
	reservation := &memory.Reservation{Kind: memory.PieceReservation, ByteCount: length, Signal: signal}
	for budget.Request(reservation, false); !reservation.IsGranted(); {
		remaining := max(startTime, r.engine.Window.GetDeliveryTime()) + r.engine.Timeout - wait.GetMonotonicTime()
		if remaining <= 0 {
			budget.Withdraw(reservation)
			return transfer.NewTimeoutError(r.engine.Timeout,
				errcode.New(errcode.Unavailable, "nothing was stored: it waited for memory behind other writes, which made no progress either"))
		}
		if wait.SleepUntilSignal(ctx, remaining, signal) != nil {
			budget.Withdraw(reservation)
			return context.Cause(ctx)
		}
	}
	return nil
}

// fillPiece reads until the piece is full or suspended, or the input ends.
func (r *Reader) fillPiece(ctx context.Context) (isAtEnd bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for {
		if r.err != nil || r.reservedBytes == 0 && r.suspendedBytes > 0 {
			return false, r.err
		}
		if r.current != nil {
			r.filled.chunks, r.filled.length, r.current = append(r.filled.chunks, r.current), r.filled.length+int64(len(r.current.Bytes)), nil
		}
		if r.filled.length == r.reservedBytes {
			break
		}
		r.current = buffer.GetPlaintext(int(min(segment.MaxRunRows*r.rowSize, r.reservedBytes-r.filled.length)))
		r.chunkTime.Store(int64(wait.GetMonotonicTime()))
		if count, isAtEnd, err := r.readUnlocked(ctx, r.current.Bytes); err != nil {
			return false, err
		} else if isAtEnd {
			r.current.Bytes = r.current.Bytes[:count]
			return true, r.endInput()
		}
	}
	if r.filled.Offset+r.filled.length == r.sizeHint {
		probe := make([]byte, 1)
		if count, _, err := r.readUnlocked(ctx, probe); err != nil {
			return false, err
		} else if count == 0 {
			return true, r.endInput()
		}
		r.sizeHint, r.input = -1, io.MultiReader(bytes.NewReader(probe), r.input)
	}
	if r.filled.length > 0 && r.err == nil {
		r.maxLength = min(2*r.maxLength, math.MaxInt32)
		r.err = r.sink.AddPiece(r.takePiece())
	}
	return false, r.err
}

// readUnlocked fills destination unless the input ends. Unlike io.ReadFull, it does not confuse the input's own
// io.ErrUnexpectedEOF with its end.
func (r *Reader) readUnlocked(ctx context.Context, destination []byte) (length int, isAtEnd bool, err error) {
	r.mutex.Unlock()
	defer r.mutex.Lock()
	for length < len(destination) {
		if ctx.Err() != nil {
			return length, false, context.Cause(ctx)
		}
		count, err := r.input.Read(destination[length:])
		if length += count; err == io.EOF {
			return length, true, nil
		} else if err != nil {
			return length, false, fmt.Errorf("read input: %w", err)
		}
		r.readTime.Store(int64(wait.GetMonotonicTime()))
	}
	return length, false, nil
}

// takePiece returns the filled chunks as a piece, and releases the rest of its reservation.
func (r *Reader) takePiece() *Buffer {
	taken := r.filled
	r.engine.Budget.ReleaseGranted(memory.PieceReservation, r.reservedBytes-taken.length)
	r.filled, r.reservedBytes = &Buffer{budget: taken.budget, Offset: taken.Offset + taken.length}, 0
	return taken
}

// endInput passes on the last piece.
func (r *Reader) endInput() error {
	if r.err != nil {
		return r.err
	}
	if r.current != nil {
		r.filled.chunks, r.filled.length, r.current = append(r.filled.chunks, r.current), r.filled.length+int64(len(r.current.Bytes)), nil
	}
	r.engine.Budget.ResumePiece(r.suspendedBytes)
	r.reservedBytes, r.suspendedBytes, r.filled.IsLast = r.reservedBytes+r.suspendedBytes, 0, true
	return r.sink.AddPiece(r.takePiece())
}

// suspendIfSlow ends the piece with its full chunks, if the input holds up other transfers.
func (r *Reader) suspendIfSlow() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reservedBytes == 0 {
		return
	}
	_, readTime, _ := r.GetActivity()
	if now := wait.GetMonotonicTime(); !r.engine.Budget.HasWaiters() || now-readTime < stallTimeout && now-r.startTime < fillTimeout {
		r.timer.Reset(stallTimeout)
		return
	}
	r.suspendedBytes = int64(len(r.current.GetBytes()))
	r.reservedBytes -= r.suspendedBytes
	r.engine.Budget.SuspendPiece(r.suspendedBytes)
	r.maxLength = max(segment.MaxRunRows*r.rowSize, r.filled.length)
	if taken := r.takePiece(); taken.length > 0 {
		r.err = r.sink.AddPiece(taken)
	}
}

func (r *Reader) release() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.phase.Store(int32(Ended))
	if r.timer != nil {
		r.timer.Stop()
	}
	r.takePiece().Release()
	r.current.Release()
	r.engine.Budget.Release(r.suspendedBytes)
}
