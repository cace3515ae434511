package mount

import (
	"context"
	"fmt"
	"io"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tinmoor/coset"
)

// writer is a file that is open for writing. It streams to one Put, which close or fsync commits.
// A later write starts another Put, which first copies the committed version.
type writer struct {
	file *file

	mutex sync.Mutex
	// version is what the writer has opened or last committed. An upload that starts after the open replaces no other version.
	version coset.VersionID
	size    int64
	// upload is nil while every written byte is acknowledged, and after a failure.
	upload *upload
	// err is the first failure. Every later write, fsync and close returns it.
	err error
	// threadID and processID are those of the last write, or of the open.
	threadID, processID uint32
}

// upload is a running Put. info and err are set before done is closed.
type upload struct {
	pipe *io.PipeWriter
	done chan struct{}
	info coset.ObjectInfo
	err  error
}

var _ interface {
	fs.FileReader
	fs.FileWriter
	fs.FileFlusher
	fs.FileFsyncer
	fs.FileReleaser
} = (*writer)(nil)

// recordCaller resolves the process now, because the thread may end before the file is closed.
func (w *writer) recordCaller(ctx context.Context) {
	if threadID := getThreadID(ctx); threadID != w.threadID {
		w.threadID, w.processID = threadID, getProcessID(threadID)
	}
}

// startUpload starts a version that begins with the size bytes of the current one.
func (w *writer) startUpload(conditions coset.Conditions) error {
	f := w.file
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.hasUpload {
		return errUploading
	}
	conditions.IfMatch = f.resolveRenames(conditions.IfMatch)
	f.hasUpload, f.info.Size, f.info.ModifiedAt = true, w.size, time.Now()
	input, pipe := io.Pipe()
	started, key, isAppend := &upload{pipe: pipe, done: make(chan struct{})}, f.info.Key, w.size > 0
	w.upload = started
	go func() {
		defer close(started.done)
		started.info, started.err = f.system.putObject(key, input, isAppend, conditions)
		input.CloseWithError(started.err)
	}()
	return nil
}

func (s *fileSystem) putObject(key string, input io.Reader, isAppend bool, conditions coset.Conditions) (coset.ObjectInfo, error) {
	var tags coset.Tags
	if isAppend {
		previous, err := s.Client.Get(s.ctx, s.Bucket, key)
		if err != nil {
			return coset.ObjectInfo{}, err
		}
		defer previous.Close()
		if previous.GetInfo().Version != conditions.IfMatch {
			return coset.ObjectInfo{}, refusal{syscall.ESTALE, "the file was replaced while it was open for writing"}
		}
		if tags, _, err = s.Client.GetTags(s.ctx, s.Bucket, key, conditions.IfMatch); err != nil {
			return coset.ObjectInfo{}, err
		}
		input = io.MultiReader(previous, input)
	}
	return s.Client.Put(s.ctx, s.Bucket, key, input, coset.PutOptions{Conditions: conditions, Tags: tags})
}

// finishUpload commits the upload, or aborts it if cause is not nil, and returns the writer's first failure.
func (w *writer) finishUpload(cause error) error {
	if w.err == nil {
		w.err = cause
	}
	finished := w.upload
	if finished == nil {
		return w.err
	}
	finished.pipe.CloseWithError(cause)
	<-finished.done
	w.file.mutex.Lock()
	defer w.file.mutex.Unlock()
	w.upload, w.file.hasUpload = nil, false
	if finished.err == nil {
		w.version, w.file.info = finished.info.Version, finished.info
		return w.err
	}
	// The inode's size belongs to no version.
	w.file.isRetired = true
	if w.err == nil {
		w.err = finished.err
	}
	return w.err
}

func (w *writer) reportError(operation string, err error) syscall.Errno {
	return w.file.system.reportError(operation, w.file.getInfo().Key, err)
}

func (w *writer) Write(ctx context.Context, data []byte, offset int64) (uint32, syscall.Errno) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.recordCaller(ctx)
	if err := w.appendData(data, offset); err != nil {
		return 0, w.reportError("write", w.finishUpload(err))
	}
	return uint32(len(data)), 0
}

func (w *writer) appendData(data []byte, offset int64) error {
	if w.err != nil {
		return w.err
	}
	if offset != w.size {
		return refusal{syscall.ENOTSUP, fmt.Sprintf("files are written in sequence, but offset %d is not the size %d", offset, w.size)}
	}
	if w.upload == nil {
		if err := w.startUpload(coset.Conditions{IfMatch: w.version}); err != nil {
			return err
		}
	}
	if _, err := w.upload.pipe.Write(data); err != nil {
		return err
	}
	w.size += int64(len(data))
	w.file.mutex.Lock()
	defer w.file.mutex.Unlock()
	w.file.info.Size = w.size
	return nil
}

func (w *writer) truncate(size int64) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.err != nil || size == w.size:
		return w.err
	case size == 0 && w.upload == nil:
		w.size = 0
		w.err = w.startUpload(coset.Conditions{IfMatch: w.version})
		return w.err
	default:
		return w.finishUpload(refusal{syscall.ENOTSUP, fmt.Sprintf("the size cannot change from %d to %d bytes", w.size, size)})
	}
}

func (w *writer) Read(context.Context, []byte, int64) (fuse.ReadResult, syscall.Errno) {
	return nil, w.reportError("read", refusal{syscall.ENOTSUP, "a file that is open for writing cannot be read; open it with O_RDONLY"})
}

// Flush is called at the close of every descriptor, also of the duplicates that a redirection or a fork makes.
// It commits unless the closing or the writing process still has one, whose close then does. If the writing process was killed, it aborts.
func (w *writer) Flush(ctx context.Context) syscall.Errno {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.upload == nil {
		return w.reportError("close", w.err)
	}
	system, key := w.file.system, w.file.getInfo().Key
	// With several writers, a descriptor in /proc may belong to another one.
	isRetained := len(system.listWrittenFiles(key)) == 1 &&
		(hasWritableDescriptor(getThreadID(ctx), system.getPath(key)) || hasWritableDescriptor(w.processID, system.getPath(key)))
	// This check comes second, because a process that is killed in between loses its descriptors.
	if isKilled(w.processID) {
		return w.reportError("close", w.finishUpload(errKilled))
	} else if isRetained {
		return 0
	}
	return w.reportError("close", w.finishUpload(nil))
}

func (w *writer) Fsync(context.Context, uint32) syscall.Errno {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.reportError("fsync", w.finishUpload(nil))
}

// Release finds an upload only if the kernel has held the last reference, as for a mapping. No program gets its result.
func (w *writer) Release(context.Context) syscall.Errno {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	defer w.file.removeWriter(w)
	if w.upload == nil {
		return 0
	}
	return w.reportError("close", w.finishUpload(nil))
}
