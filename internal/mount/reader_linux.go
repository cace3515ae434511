package mount

import (
	"context"
	"io"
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
}

var _ interface {
	fs.FileReader
	fs.FileFsyncer
	fs.FileReleaser
} = (*reader)(nil)

func (r *reader) Read(_ context.Context, destination []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	info := r.version.GetInfo()
	destination = destination[:max(0, min(int64(len(destination)), info.Size-offset))]
	if err := r.readRange(destination, offset); err != nil {
		r.closeStream()
		return nil, r.file.system.reportError("read", info.Key, err)
	}
	return fuse.ReadResultData(destination), 0
}

func (r *reader) readRange(destination []byte, offset int64) (err error) {
	system := r.file.system
	if len(destination) == 0 {
		// The end of the file is reported only once its size is authenticated.
		_, err = r.version.ReadMetadata(system.ctx)
		return err
	}
	if offset != r.offset {
		r.closeStream()
	}
	if r.stream == nil {
		select {
		case system.streamSlots <- struct{}{}:
		default:
			_, err = r.version.ReadAt(destination, offset)
			return err
		}
		if r.stream, err = r.version.NewRangeReader(system.ctx, offset, -1); err != nil {
			<-system.streamSlots
			return err
		}
		r.idleTimer = time.AfterFunc(streamIdleTimeout, r.lockAndCloseStream)
	}
	r.idleTimer.Stop()
	defer r.idleTimer.Reset(streamIdleTimeout)
	r.offset = offset + int64(len(destination))
	_, err = io.ReadFull(r.stream, destination)
	return err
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
	r.file.removeReader()
	return 0
}
