package upload

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/client/upload/digest"
	"github.com/tinmoor/coset/internal/client/upload/piece"
)

const (
	// maxUploadCount limits the unfinished uploads whose state an Uploader keeps.
	maxUploadCount = 4096
	uploadTimeSize = 7
)

// NewUploadID draws an ID. It starts with the time in microseconds, so that the uploads of one key are listed in the order of their creation.
func NewUploadID() [16]byte {
	for {
		if id := drawUploadID(""); !IsTaggedUploadID(id) {
			return id
		}
	}
}

// drawUploadID returns the time, random bytes and suffix.
func drawUploadID(suffix string) (id [16]byte) {
	binary.BigEndian.PutUint64(id[:], uint64(time.Now().UnixMicro())<<8)
	suffixOffset := len(id) - len(suffix)
	rand.Read(id[uploadTimeSize:suffixOffset])
	copy(id[suffixOffset:], suffix)
	return id
}

// taggedUploadSuffix ends the ID of an upload whose metadata has tags. A client that cannot read that metadata then knows that they exist.
const taggedUploadSuffix = "tag"

// NewTaggedUploadID is NewUploadID for an upload with tags.
func NewTaggedUploadID() [16]byte { return drawUploadID(taggedUploadSuffix) }

// IsTaggedUploadID reports whether id is a result of NewTaggedUploadID.
func IsTaggedUploadID(id [16]byte) bool { return bytes.HasSuffix(id[:], []byte(taggedUploadSuffix)) }

// Upload is what one client knows of a multipart upload. It is safe for concurrent use.
type Upload struct {
	uploader  *Uploader
	reference catalog.UploadReference
	// Hasher has the MD5 of the parts that were written with an MD5SizeLimit.
	Hasher *digest.UploadHasher

	mutex sync.Mutex
	// writer is nil before the first part.
	writer *extentWriter
	// parts holds the latest attempt of each part that this client has stored, by number.
	parts map[int]*catalog.Part
}

// GetUpload returns the state of an upload, which is empty at first. stored reads back its parts.
func (u *Uploader) GetUpload(reference catalog.UploadReference, stored digest.StoredParts) *Upload {
	if known, isKnown := u.uploads.Get(reference); isKnown {
		return known
	}
	created := &Upload{uploader: u, reference: reference, Hasher: digest.NewUploadHasher(u.Budget, stored), parts: map[int]*catalog.Part{}}
	if known, isKnown, _ := u.uploads.PeekOrAdd(reference, created); isKnown {
		return known
	}
	return created
}

// FindPart returns the part with number and id if this client has stored it, or nil. Another client may have replaced it since.
func (u *Uploader) FindPart(reference catalog.UploadReference, number int, id catalog.Tag) *catalog.Part {
	m, isKnown := u.uploads.Peek(reference)
	if !isKnown {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if part := m.parts[number]; part != nil && part.ComputeID() == id {
		return part
	}
	return nil
}

// CloseExtent precedes a completion, so that the servers record both with one sync. A later part starts another extent.
func (u *Uploader) CloseExtent(reference catalog.UploadReference) {
	if m, isKnown := u.uploads.Peek(reference); isKnown {
		m.closeExtent()
	}
}

// EndUpload closes the extent of an upload that was completed or aborted, and drops its state.
func (u *Uploader) EndUpload(reference catalog.UploadReference) { u.uploads.Remove(reference) }

func (m *Upload) end() {
	m.Hasher.Close()
	m.closeExtent()
}

func (m *Upload) closeExtent() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.writer != nil {
		m.writer.end()
	}
}

// WritePart stores request.Input as the part request.Binding.PartNumber. The part counts for Hasher while the earlier ones have at most
// md5SizeLimit bytes, if that is positive. request.Commit is not used. admitData precedes the first read of the input.
func (m *Upload) WritePart(ctx context.Context, request WriteRequest, md5SizeLimit int64, admitData func() error) (part *catalog.Part, err error) {
	u := m.uploader
	part, err = m.appendPart(ctx, request, md5SizeLimit, admitData)
	if err != nil {
		return nil, err
	}
	m.mutex.Lock()
	m.parts[part.GetNumber()] = part
	m.mutex.Unlock()
	if md5SizeLimit > 0 && m.Hasher.NeedsReadBack(part.GetNumber()) {
		u.background.Go(func() { m.Hasher.ReadBackMissingParts(u.closing, md5SizeLimit) })
	}
	return part, nil
}

func (m *Upload) appendPart(ctx context.Context, request WriteRequest, md5SizeLimit int64, admitData func() error) (*catalog.Part, error) {
	u := m.uploader
	in, err := newInput(request.Input, request.SizeHint, u.Budget)
	if err != nil {
		return nil, err
	}
	reader, err := u.newPieceReader(in)
	if err != nil {
		return nil, err
	}
	// A part that has not been admitted takes no part of the budget from the others.
	isAdmitted := false
	reader.AdmitInput = func() error {
		err := admitData()
		if isAdmitted = err == nil; isAdmitted {
			u.Budget.AddPieceTransfer()
		}
		return err
	}
	defer func() {
		if isAdmitted {
			u.Budget.RemovePieceTransfer()
		}
	}()
	m.mutex.Lock()
	if m.writer == nil {
		m.writer = u.newExtentWriter(u.closing, m.reference, &request, false)
	}
	m.mutex.Unlock()
	sink := &partSink{getTrailer: request.GetTrailer, hashed: m.Hasher.StartAttempt(request.Binding.PartNumber, reader, md5SizeLimit)}
	sink.part = m.writer.startPart(ctx, request.Binding.PartNumber, reader, sink.hashed.IsHashing)
	part, err := sink.part.waitForResult(ctx, reader.Run(sink.part.ctx, sink))
	sink.hashed.Finish(part)
	return part, err
}

// partSink passes the pieces of a part to its extent and to the upload's hasher.
type partSink struct {
	part       *partWrite
	hashed     *digest.Attempt
	getTrailer func() (transfer.Trailer, error)
}

func (s *partSink) AdmitPiece(ctx context.Context, length int64) error {
	if err := s.part.waitForQueue(); err != nil {
		return err
	}
	return s.hashed.AdmitPiece(ctx, length)
}

func (s *partSink) AddPiece(buffer *piece.Buffer) error {
	if buffer.IsLast {
		trailer, err := s.getTrailer()
		if err == nil {
			buffer.Trailer, err = transfer.EncodeTrailer(trailer)
		}
		if err != nil {
			buffer.Release()
			return err
		}
	}
	s.hashed.AddPiece(buffer)
	return s.part.addPiece(buffer)
}
