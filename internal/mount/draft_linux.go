package mount

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// maxBufferBytes is the size up to which a draft stays in memory.
	maxBufferBytes = 8 << 20
	// maxAttemptCount and maxRetryDelay bound the repetitions of a change that conflicts with those of other clients.
	maxAttemptCount = 100
	maxRetryDelay   = 200 * time.Millisecond
)

// draft is what the writers of a file have written since its base. The mutex of the file guards it.
type draft struct {
	// isConditional requires that the key still has the base, or does not exist if the base is nil.
	isConditional bool
	// isContinued means that the base precedes the written bytes.
	isContinued bool
	// isAppendOnly means that every write had O_APPEND, so the bytes may also follow another client's version.
	isAppendOnly bool

	// buffer has the written bytes until upload starts.
	buffer       []byte
	upload       *upload
	writtenBytes int64
	// maxWrittenBytes is what the quota allowed at the last query.
	maxWrittenBytes     int64
	changedAt, fileTime time.Time

	// ranges and appenders, which is by outermost open, are valid while canSeparateJobs is true.
	ranges    []appendedRange
	appenders map[*writer]*appender
	// publishedBytes counts the written bytes that are also the end of the base. The next publication replaces them.
	publishedBytes int64

	// authors are the opens that have changed the draft and are not closed.
	authors []*writer
	// hasCompleteOpen means that a job has written and closed the file. hasKilledOpen means that one was killed instead.
	hasCompleteOpen, hasKilledOpen bool

	// ended is closed once err is the result.
	ended chan struct{}
	err   error
}

// upload is a running PutFile. info and err are set before done is closed.
type upload struct {
	pipe *io.PipeWriter
	done chan struct{}
	info coset.ObjectInfo
	err  error
}

func (d *draft) mayBeClosed() bool {
	return !slices.ContainsFunc(d.authors, func(author *writer) bool { return !author.mayBeClosed })
}

func (f *file) startDraft(started *draft) {
	started.ended = make(chan struct{})
	started.appenders = map[*writer]*appender{}
	started.recordChange()
	f.draft = started
}

func (d *draft) recordChange() {
	d.changedAt = time.Now()
	d.fileTime = d.changedAt
}

// getBaseSize returns the bytes that precede those of the draft.
func (f *file) getBaseSize() int64 {
	if f.base == nil || f.draft != nil && !f.draft.isContinued {
		return 0
	} else if f.draft != nil {
		return f.base.Size - f.draft.publishedBytes
	}
	return f.base.Size
}

func (f *file) getSize() int64 {
	if f.draft == nil {
		return f.getBaseSize()
	}
	return f.getBaseSize() + f.draft.writtenBytes
}

// writeDraft takes an offset in the file.
func (f *file) writeDraft(data []byte, offset int64) error {
	d := f.draft
	start := offset - f.getBaseSize()
	end := start + int64(len(data))
	if err := f.checkQuota(end); err != nil {
		return err
	}
	switch {
	case start >= 0 && d.upload == nil && f.resizeBuffer(max(end, d.writtenBytes)):
		copy(d.buffer[start:], data)
	case start != d.writtenBytes:
		return refusal{syscall.ENOTSUP, fmt.Sprintf("a file that is stored or exceeds %d bytes is written in sequence, but offset %d is not the size %d",
			maxBufferBytes, offset, f.getSize())}
	default:
		if err := f.streamData(data); err != nil {
			return err
		}
		d.writtenBytes += int64(len(data))
	}
	d.recordChange()
	return nil
}

// truncateDraft takes a size of the file.
func (f *file) truncateDraft(size int64) error {
	d := f.draft
	d.isAppendOnly = false
	if size == 0 && d.upload == nil {
		d.isContinued = false
	}
	length := size - f.getBaseSize()
	if err := f.checkQuota(length); err != nil {
		return err
	}
	if length != d.writtenBytes && (length < 0 || d.upload != nil || !f.resizeBuffer(length)) {
		return refusal{syscall.ENOTSUP, fmt.Sprintf("the size cannot change from %d to %d bytes", f.getSize(), size)}
	}
	d.recordChange()
	return nil
}

// resizeBuffer reports whether length is within the limits of one draft and of all together. New bytes are 0.
func (f *file) resizeBuffer(length int64) bool {
	d := f.draft
	growth := length - int64(len(d.buffer))
	if length > maxBufferBytes || growth > 0 && !f.system.bufferMemory.TryAcquire(growth) {
		return false
	}
	if growth > 0 {
		d.buffer = append(d.buffer, make([]byte, growth)...)
	} else {
		f.system.bufferMemory.Release(-growth)
		d.buffer = d.buffer[:length]
	}
	d.writtenBytes = length
	return true
}

func (f *file) freeBuffer() {
	f.system.bufferMemory.Release(int64(len(f.draft.buffer)))
	f.draft.buffer = nil
}

// checkQuota refuses a write for what its commit would be refused. It queries the catalog at the first write, and before a refusal.
func (f *file) checkQuota(writtenBytes int64) error {
	s, d := f.system, f.draft
	if writtenBytes <= d.maxWrittenBytes || f.isUnlinked {
		return nil
	}
	remainingBytes, err := s.Client.GetRemainingQuota(s.ctx)
	if err != nil {
		return err
	}
	d.maxWrittenBytes = remainingBytes
	if remainingBytes != math.MaxInt64 && f.base != nil {
		bucket, err := statBucket(s.ctx, s.Options)
		if err != nil {
			return err
		}
		// A version that is not kept frees its bytes.
		if bucket.Versioning != coset.VersioningEnabled && !f.base.Versioned {
			d.maxWrittenBytes += f.base.Size
		}
		d.maxWrittenBytes -= f.getBaseSize()
	}
	if writtenBytes > d.maxWrittenBytes {
		return refusal{syscall.EDQUOT, fmt.Sprintf("the file does not fit in the lab's quota, of which %d bytes remain", remainingBytes)}
	}
	return nil
}

// streamData starts the upload at its first call.
func (f *file) streamData(data []byte) error {
	d := f.draft
	if d.upload == nil {
		if f.isUnlinked {
			return errReplaced
		}
		if d.isAppendOnly {
			if err := f.followKey(); err != nil {
				return err
			}
		}
		input, pipe := io.Pipe()
		started, putFile := &upload{pipe: pipe, done: make(chan struct{})}, f.preparePut()
		d.upload = started
		go func() {
			defer close(started.done)
			started.info, started.err = putFile(input)
			input.CloseWithError(started.err)
		}()
		defer f.freeBuffer()
		if _, err := pipe.Write(d.buffer); err != nil {
			return err
		}
	}
	_, err := d.upload.pipe.Write(data)
	return err
}

// preparePut returns a function that stores the draft from input, and needs no mutex until input has ended.
func (f *file) preparePut() func(input io.Reader) (coset.ObjectInfo, error) {
	s, d, key := f.system, f.draft, f.key
	options := coset.FileOptions{GetFileTime: func() time.Time { return d.fileTime }}
	if d.isConditional {
		options.Base = f.base
		options.IfNoneMatch = f.base == nil
		options.IsAppend = f.base != nil && d.isContinued
		options.ReplacedTailBytes = d.publishedBytes
	}
	return func(input io.Reader) (coset.ObjectInfo, error) {
		// A signal that ends the mount does not interrupt the commit of a file that is closed.
		info, err := s.Client.PutFile(context.WithoutCancel(s.ctx), s.Bucket, key, input, options)
		if errors.Is(err, coset.ErrNotFound) {
			err = fmt.Errorf("%w: %w", errReplaced, err)
		}
		return info, err
	}
}

// followKey makes the current version the base, if the draft is valid for that too.
func (f *file) followKey() error {
	stored, err := f.system.statKey(f.key)
	switch {
	case err != nil:
		return err
	case stored == nil && f.base == nil:
		return nil
	case stored == nil, !f.draft.isAppendOnly && !isSameWrite(stored, f.base):
		return errReplaced
	}
	f.continueVersion(stored, isSameWrite(stored, f.base))
	return nil
}

// isSameWrite takes nil for a key that does not exist.
func isSameWrite(first, second *coset.ObjectInfo) bool {
	if first == nil || second == nil {
		return first == second
	}
	return first.IsSameWrite(*second)
}

// repeatOnConflict repeats attempt while it returns coset.ErrPrecondition.
func (s *fileSystem) repeatOnConflict(attempt func() error) (err error) {
	var backoff wait.Backoff
	for range maxAttemptCount {
		if err = attempt(); !errors.Is(err, coset.ErrPrecondition) {
			break
		}
		time.Sleep(backoff.GetNextDelay(maxRetryDelay))
	}
	return err
}

// publishDraft ends the draft, and returns once it is the current version or has failed.
func (f *file) publishDraft() error {
	d := f.draft
	var info coset.ObjectInfo
	var err error
	if d.upload != nil {
		_ = d.upload.pipe.Close()
		<-d.upload.done
		info, err = d.upload.info, d.upload.err
	} else {
		info, err = f.putBuffer(func() []byte { return d.buffer })
	}
	if err == nil {
		f.base = &info
	}
	f.endDraft(err)
	return err
}

// putBuffer stores the result of getData as the draft's bytes. After a conflict with another client, it calls getData again.
func (f *file) putBuffer(getData func() []byte) (info coset.ObjectInfo, err error) {
	isRepetition := false
	err = f.system.repeatOnConflict(func() (err error) {
		if isRepetition {
			if err := f.followKey(); err != nil {
				return err
			}
		}
		isRepetition = true
		info, err = f.preparePut()(bytes.NewReader(getData()))
		return err
	})
	return info, err
}

// endDraft discards what is not published. Unless err is nil, every later call of the authors returns it.
func (f *file) endDraft(err error) {
	d := f.draft
	if d.upload != nil && err != nil {
		d.upload.pipe.CloseWithError(err)
		<-d.upload.done
	}
	for _, author := range d.authors {
		author.err = err
		author.hasWritten = false
		author.job.RecordSync()
	}
	f.freeBuffer()
	f.draft = nil
	f.showChanges()
	d.err = err
	close(d.ended)
}

// recordLoss is that of fileSystem for the current version of the key, or for the base if the catalog is unreachable.
func (f *file) recordLoss(cause error) {
	stored := f.base
	if !errors.Is(cause, coset.ErrUnavailable) && !errors.Is(cause, coset.ErrOutcomeUnknown) {
		if current, err := f.system.statKey(f.key); err == nil {
			stored = current
		}
	}
	f.system.recordLoss(f.key, stored)
}
