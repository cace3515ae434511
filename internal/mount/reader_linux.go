package mount

import (
	"context"
	"io"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tinmoor/coset"
)

// streamIdleTimeout is how long an unused file keeps its read-ahead buffers.
const streamIdleTimeout = 2 * time.Second

// reader is a file that is open for reading.
type reader struct {
	file    *file
	version *coset.PinnedVersion

	mutex sync.Mutex
	// stream, unless nil, is at offset and holds one of streamSlots.
	stream    *coset.Reader
	offset    int64
	idleTimer *time.Timer
	handlerTime time.Duration
}

var _ interface {
	fs.FileReader
	fs.FileFsyncer
	fs.FileReleaser
} = (*reader)(nil)

var xEager, xCopy = os.Getenv("XEAGER") != "", os.Getenv("XCOPY") != ""

// borrowedResult is a reply in the buffer of a stream, which the kernel copies from there. The FUSE library calls Done after that.
type borrowedResult struct {
	data    []byte
	release func()
}

func (b borrowedResult) Size() int                       { return len(b.data) }
func (b borrowedResult) Slices() ([][]byte, fuse.Status) { return [][]byte{b.data}, fuse.OK }
func (b borrowedResult) Done()                           { b.release() }

// Bytes copies, because the library may call Done before it sends that result.
func (b borrowedResult) Bytes(buffer []byte) ([]byte, fuse.Status) {
	return append(buffer[:0], b.data...), fuse.OK
}

func (r *reader) Read(_ context.Context, destination []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for n := 0; xCache && n < 20 && offset > r.offset && offset < r.offset+1<<20; n++ {
		r.mutex.Unlock()
		time.Sleep(50 * time.Microsecond)
		r.mutex.Lock()
	}
	defer func(t time.Time) { r.handlerTime += time.Since(t) }(time.Now())
	info := r.version.GetInfo()
	result, err := r.readRange(destination[:max(0, min(int64(len(destination)), info.Size-offset))], offset)
	if err != nil {
		r.closeStream()
		return nil, r.file.system.reportError("read", info.Key, err)
	}
	return result, 0
}

func (r *reader) readRange(destination []byte, offset int64) (_ fuse.ReadResult, err error) {
	system, copied := r.file.system, fuse.ReadResultData(destination)
	if len(destination) == 0 {
		// The end of the file is reported only once its size is authenticated.
		_, err = r.version.ReadMetadata(system.ctx)
		return copied, err
	}
	if offset != r.offset {
		r.closeStream()
	}
	if r.stream == nil {
		select {
		case system.streamSlots <- struct{}{}:
		default:
			_, err = r.version.ReadAt(destination, offset)
			return copied, err
		}
		if r.stream, err = r.version.NewRangeReader(system.ctx, offset, map[bool]int64{false: -1, true: 1 << 50}[xEager]); err != nil {
			<-system.streamSlots
			return nil, err
		}
		r.idleTimer = time.AfterFunc(streamIdleTimeout, r.lockAndCloseStream)
	}
	r.idleTimer.Stop()
	defer r.idleTimer.Reset(streamIdleTimeout)
	r.offset = offset + int64(len(destination))
	if xEager && offset == 8<<20 {
		r.stream.SetEager()
	}
	data, release, err := r.stream.BorrowBytes(len(destination))
	if err != nil {
		return nil, err
	} else if len(data) == len(destination) && !xCopy {
		return borrowedResult{data, release}, nil
	}
	// The request spans two buffers, and a program may take a short read for the end of the file.
	copy(destination, data)
	release()
	_, err = io.ReadFull(r.stream, destination[len(data):])
	return copied, err
}

func (r *reader) closeStream() {
	if r.stream != nil {
		r.idleTimer.Stop()
		_ = r.stream.Close()
		r.stream = nil
		<-r.file.system.streamSlots
	}
}

func (r *reader) lockAndCloseStream() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.closeStream()
}

// Fsync succeeds, because a reader's version is acknowledged.
func (r *reader) Fsync(context.Context, uint32) syscall.Errno { return 0 }

func (r *reader) Release(context.Context) syscall.Errno {
	r.lockAndCloseStream()
	println(" handler ms", r.handlerTime.Milliseconds())
	r.file.removeReader()
	return 0
}
