package upload

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/manifest"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/client/upload/digest"
	"github.com/tinmoor/coset/internal/client/upload/piece"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

// ObjectRequest describes the write of a whole version.
type ObjectRequest struct {
	// WriteRequest describes the head. Its Commit is not used.
	WriteRequest
	// Hash, unless nil, gets the bytes of Input once, before GetTrailer is called.
	Hash io.Writer
	// CommitVersion completes and sends the request, which has the key and the segments. Its errors are those of WriteRequest.Commit.
	CommitVersion func(context.Context, catalog.CommitRequest) error
	// ReadStream, unless nil, reads back a stream that is not committed yet.
	ReadStream func(context.Context, catalog.UploadReference, catalog.Part) (io.ReadCloser, error)

	// repetitionCount counts the earlier streams of this write, whose extents have lost too many shares before their commit.
	repetitionCount int
}

// maxStreamRepetitionCount ends the repetitions of a stream if the catalog's leader cannot reach servers that this client can.
const maxStreamRepetitionCount = 3

// errStreamDegraded ends the write of a head whose stream is written again.
var errStreamDegraded = errors.New("the extents of the stream violate the write rule")

func (u *Uploader) newPieceReader(in *input) (*piece.Reader, error) {
	config := u.credentials.GetConfig()
	code, err := config.GetCode(config.Dimension)
	if err != nil {
		return nil, err
	}
	return piece.NewReader(u.Engine, in.reader, in.sizeHint, segment.NewPieceLayout(code, segment.Piece{}).GetRowPayloadSize()), nil
}

// WriteObject stores an input that fits in one piece as a single segment. A longer one is a stream: its bytes go to extents, and the
// head has their manifest.
func (u *Uploader) WriteObject(ctx context.Context, request ObjectRequest) error {
	request.Commit = func(ctx context.Context, head catalog.WrittenSegment) error {
		return request.CommitVersion(ctx, catalog.CommitRequest{Key: request.Binding.Key, Head: head})
	}
	in, err := newInput(request.Input, request.SizeHint, u.Budget)
	if err != nil {
		return err
	}
	defer in.release()
	if in.sizeHint <= maxHeadSize {
		if err := in.bufferHead(ctx); err != nil {
			return err
		}
	}
	if in.isInHead && request.Hash != nil {
		_, _ = request.Hash.Write(in.head.GetBytes()[:in.sizeHint])
	}
	if in.isInHead || in.readerAt != nil && in.sizeHint <= segment.MaxPieceDataLength && request.Hash == nil {
		return u.writeInput(ctx, in, request.WriteRequest)
	}
	return u.writePieces(ctx, in, request)
}

func (u *Uploader) writePieces(ctx context.Context, in *input, request ObjectRequest) error {
	reader, err := u.newPieceReader(in)
	if err != nil {
		return err
	}
	upload := catalog.UploadReference{Bucket: request.Bucket, Key: request.Binding.Key, ID: NewUploadID()}
	streamContext, cancel := context.WithCancel(ctx)
	defer cancel()
	writer := u.newExtentWriter(streamContext, upload, &request.WriteRequest, true)
	sink := &streamSink{uploader: u, hash: request.Hash, part: writer.startPart(ctx, 0, reader, func() bool { return true })}
	defer sink.queue.Drain()
	u.background.Go(func() { writer.renewStream(upload) })
	u.Budget.AddPieceTransfer()
	err = reader.Run(sink.part.ctx, sink)
	if in.release(); sink.only != nil {
		u.Budget.RemovePieceTransfer()
		sink.part.cancel(nil)
		return sink.writeOnlyPiece(ctx, request.WriteRequest)
	}
	part, err := sink.part.waitForResult(ctx, err)
	if u.Budget.RemovePieceTransfer(); err == nil {
		sink.queue.Drain()
		canRepeat := request.repetitionCount < maxStreamRepetitionCount && (in.seeker != nil || request.ReadStream != nil)
		err = u.writeStreamHead(ctx, request, upload, part, canRepeat)
	}
	if errors.Is(err, errStreamDegraded) {
		return writer.repeatStream(ctx, in, request, upload, part)
	}
	if err != nil && in.seeker != nil && request.startsReplacement(err) {
		cancel()
		request.Hash = nil
		return u.writeFromStart(ctx, in, request)
	}
	if err != nil && !errors.Is(err, errcode.ErrOutcomeUnknown) {
		writer.abortStream(upload)
	}
	if errors.Is(err, errcode.ErrUploadNotFound) {
		return errcode.New(errcode.Unavailable, "nothing was stored: the write was purged, or lost contact with the catalog for too long (%v); send it again", err)
	}
	return err
}

// repeatStream writes the bytes of a stream to new extents, and ends the stream. in is its input, and part lists its pieces.
func (w *extentWriter) repeatStream(ctx context.Context, in *input, request ObjectRequest, upload catalog.UploadReference, part *catalog.Part) error {
	u := w.uploader
	u.retryCount.Add(1)
	request.repetitionCount++
	request.Hash = nil
	request.SizeHint = part.GetSize()
	if in.seeker != nil {
		// The new stream must not count for its lab's limit beside this one.
		abortContext, cancel := context.WithTimeoutCause(ctx, u.Timeout, transfer.ErrTimeout)
		defer cancel()
		if err := u.catalog.AbortUpload(abortContext, upload); err != nil {
			return errcode.New(errcode.Unavailable, "nothing was stored: %v; send it again", err)
		}
		return u.writeFromStart(ctx, in, request)
	}
	defer w.abortStream(upload)
	reader, err := request.ReadStream(ctx, upload, *part)
	if err != nil {
		return errcode.New(errcode.Unavailable, "nothing was stored: servers were lost during the write, and it cannot be read back (%v); send it again", err)
	}
	defer reader.Close()
	request.Input = struct{ io.Reader }{reader}
	return u.WriteObject(ctx, request)
}

// writeFromStart requires that in can seek.
func (u *Uploader) writeFromStart(ctx context.Context, in *input, request ObjectRequest) error {
	if err := in.rewind(); err != nil {
		return err
	}
	request.Input = in.seeker
	return u.WriteObject(ctx, request)
}

// writeStreamHead commits a stream. If its extents violate the write rule, it returns errStreamDegraded if canRepeat, and otherwise waits for their repair.
func (u *Uploader) writeStreamHead(ctx context.Context, request ObjectRequest, upload catalog.UploadReference, part *catalog.Part, canRepeat bool) error {
	encoded, head := manifest.Encode([]catalog.Part{*part}), request.WriteRequest
	head.Binding.Upload, head.Input, head.SizeHint = upload.ID, bytes.NewReader(encoded.Payload), 0
	head.PrepareReplacement = nil // The input of the head is only the manifest.
	head.GetTrailer = func() (transfer.Trailer, error) {
		trailer, err := request.GetTrailer()
		trailer.Manifest = encoded.Root
		return trailer, err
	}
	head.Commit = func(ctx context.Context, written catalog.WrittenSegment) error {
		err := request.CommitVersion(ctx, catalog.CommitRequest{Key: upload.Key, Head: written, Manifest: encoded.Summary})
		if canRepeat && errors.Is(err, errcode.ErrStale) && catalog.IsDegradedSourcesError(err) {
			return errStreamDegraded
		}
		return err
	}
	return u.WriteSegment(ctx, head)
}

// streamSink passes the pieces of a stream to its hash and, unless there is only one, to its extent.
type streamSink struct {
	uploader *Uploader
	part     *partWrite
	hash     io.Writer
	queue    digest.Queue
	only     *piece.Buffer
}

func (s *streamSink) AdmitPiece(ctx context.Context, _ int64) error {
	if err := s.part.waitForQueue(); err != nil {
		return err
	}
	return s.queue.WaitForBacklog(ctx, s.uploader.Budget.GetMaxHashBacklog())
}

func (s *streamSink) AddPiece(buffer *piece.Buffer) error {
	if s.hash != nil {
		buffer.Retain()
		s.queue.AddPiece(buffer, s.hash)
	}
	if buffer.IsLast && buffer.Offset == 0 {
		s.only = buffer
		return nil
	}
	return s.part.addPiece(buffer)
}

func (s *streamSink) writeOnlyPiece(ctx context.Context, request WriteRequest) error {
	defer s.only.Release()
	getTrailer := request.GetTrailer
	request.Input, request.GetTrailer = io.NewSectionReader(s.only, 0, s.only.GetLength()), func() (transfer.Trailer, error) {
		s.queue.Drain()
		return getTrailer()
	}
	return s.uploader.WriteSegment(ctx, request)
}

// renewStream keeps the upload of a stream from expiring until the writer's context ends.
func (w *extentWriter) renewStream(upload catalog.UploadReference) {
	// A new configuration can shorten the interval during the wait.
	for renewedAt := time.Now(); wait.Sleep(w.ctx, time.Second) == nil; {
		interval := w.uploader.credentials.GetConfig().Timing.GetAbandonTimeout() / renewalsPerTimeout
		if time.Since(renewedAt) < interval {
			continue
		}
		renewedAt = time.Now()
		w.mutex.Lock()
		exists := w.hasCommitted
		w.mutex.Unlock()
		if exists {
			ctx, cancel := context.WithTimeout(w.ctx, max(interval, time.Second))
			_ = w.uploader.catalog.RenewStream(ctx, upload) // The next commit fails if the upload has ended.
			cancel()
		}
	}
}

// abortStream has the extents of a failed stream erased. It does not wait: the upload would expire anyway.
func (w *extentWriter) abortStream(upload catalog.UploadReference) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.mayHaveCommitted {
		w.uploader.startCleanup(func(ctx context.Context) error { return w.uploader.catalog.AbortUpload(ctx, upload) })
	}
}
