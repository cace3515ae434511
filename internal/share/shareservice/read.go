package shareservice

import (
	"context"
	"errors"
	"time"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/share/store/diskqueue"
	"github.com/tinmoor/coset/internal/share/store/rowfile"
	"github.com/tinmoor/coset/internal/transport"
)

// emptyHeader also encodes the zero shareapi.ReadResponse.
var emptyHeader, unverifiedHeader = codec.Marshal(struct{}{}), codec.Marshal(shareapi.ReadResponse{IsUnverified: true})

// maxCachedReadLength bounds the time for which one read occupies a connection's read loop.
const maxCachedReadLength = 256 << 10

// handleCachedRead serves a read from the page cache, on the read loop.
func (s *Service) handleCachedRead(ctx context.Context, request *transport.Request) (transport.Response, error) {
	if !s.isReady() {
		return transport.Response{}, transport.ErrWouldBlock
	}
	start := time.Now()
	response, err := s.readRanges(ctx, request, true)
	if !errors.Is(err, transport.ErrWouldBlock) {
		s.observeRequest(&s.Reads, start, err)
	}
	return response, err
}

func (s *Service) handleRead(ctx context.Context, request *transport.Request) (transport.Response, error) {
	return s.readRanges(ctx, request, false)
}

// replaceBodyByDigest turns a handler of shareapi.Read into one of shareapi.ReadDigest.
func replaceBodyByDigest(handleRead transport.Handler) transport.Handler {
	return func(ctx context.Context, request *transport.Request) (transport.Response, error) {
		response, err := handleRead(ctx, request)
		if err == nil {
			digest := segment.ComputeRangeDigest(response.Body.GetBytes())
			response.Body.Release()
			response.Body = buffer.Wrap(digest[:])
		}
		return response, err
	}
}

// readRanges serves a read. With isCachedOnly it returns transport.ErrWouldBlock in place of any wait for the disk.
func (s *Service) readRanges(ctx context.Context, request *transport.Request, isCachedOnly bool) (transport.Response, error) {
	read, err := shareapi.DecodeReadRequest(request.Header)
	if err != nil {
		return transport.Response{}, err
	}
	if isCachedOnly && !s.options.Store.IsCached(read.Segment) {
		return transport.Response{}, transport.ErrWouldBlock
	}
	info, err := s.authorizeShare(ctx, request.Peer, read.Segment, !isCachedOnly)
	if err != nil {
		return transport.Response{}, err
	}
	if len(read.Ranges) == 0 || len(read.Ranges) > shareapi.MaxRangeCount {
		return transport.Response{}, errcode.New(errcode.Invalid, "a read has %d ranges; expected 1 to %d",
			len(read.Ranges), shareapi.MaxRangeCount)
	}
	var totalLength int64
	for _, shareRange := range read.Ranges {
		if shareRange.Length < 0 || shareRange.Length > transport.MaxBodySize-totalLength {
			return transport.Response{}, errcode.New(errcode.Invalid, "the ranges of a read must have 0 to %d bytes in total",
				transport.MaxBodySize)
		}
		totalLength += shareRange.Length
	}
	if isCachedOnly && totalLength > maxCachedReadLength {
		return transport.Response{}, transport.ErrWouldBlock
	}
	body, err := request.AllocateBody(int(totalLength))
	if err != nil {
		return transport.Response{}, err
	}
	header, err := s.readGeneration(ctx, request, read, &info, body.GetBytes(), isCachedOnly)
	if errcode.GetCode(err) == errcode.NotFound && !isCachedOnly {
		// An erasure may have overlapped the read, on all servers at once.
		info, _ = s.options.Store.Stat(read.Segment)
		header, err = s.readGeneration(ctx, request, read, &info, body.GetBytes(), false)
	} else if errcode.GetCode(err) == errcode.NotFound {
		err = transport.ErrWouldBlock
	}
	if err != nil {
		body.Release()
		return transport.Response{}, err
	}
	return transport.Response{Header: header, Body: body}, nil
}

// readGeneration fills body from one generation, and returns the encoded shareapi.ReadResponse.
func (s *Service) readGeneration(ctx context.Context, request *transport.Request, read *shareapi.ReadRequest, info *store.Info, body []byte,
	isCachedOnly bool) ([]byte, error) {
	selection, err := s.generations.SelectForRead(read.Segment, info, read.Generation)
	if err == nil {
		err = s.fillBody(ctx, request, read, info, selection.RowFile, body, isCachedOnly)
	}
	if err != nil {
		return nil, err
	}
	keyBlocks := make([]*segment.KeyBlock, 0, shareapi.MaxRangeCount)
	for _, shareRange := range read.Ranges {
		if shareRange.Offset == 0 && shareRange.Length > 0 {
			keyBlocks = append(keyBlocks, (*segment.KeyBlock)(body))
		}
		body = body[shareRange.Length:]
	}
	if err := s.generations.FinishRead(read.Segment, info.Descriptor.Dimension, &selection, keyBlocks...); err != nil {
		return nil, err
	}
	switch isUnverified := selection.IsUnverified || selection.RowFile == nil && s.isUnverified(read.Segment, info); {
	case !selection.Generation.IsOriginal() || len(selection.Others) > 0:
		return codec.Marshal(&shareapi.ReadResponse{IsUnverified: isUnverified, Generation: selection.Generation, OtherGenerations: selection.Others}), nil
	case isUnverified:
		return unverifiedHeader, nil
	default:
		return emptyHeader, nil
	}
}

// isUnverified takes info from before the read, which repair may have overlapped.
func (s *Service) isUnverified(id segment.ID, info *store.Info) bool {
	if info.Descriptor.IsSigned && info.UnverifiedSince.IsZero() {
		return false
	}
	current, _ := s.options.Store.Stat(id)
	return current.Generation != info.Generation || !info.UnverifiedSince.IsZero()
}

// fillBody tries the page cache in either mode: a request also leaves its read loop when that is busy.
func (s *Service) fillBody(ctx context.Context, request *transport.Request, read *shareapi.ReadRequest, info *store.Info, rowFile *rowfile.File,
	body []byte, isCachedOnly bool) error {
	ranges, remaining := make([]store.ReadRange, 0, shareapi.MaxRangeCount), body
	for _, shareRange := range read.Ranges {
		ranges = append(ranges, store.ReadRange{Offset: shareRange.Offset, Destination: remaining[:shareRange.Length]})
		remaining = remaining[shareRange.Length:]
	}
	switch {
	case rowFile == nil && len(body) <= maxCachedReadLength && s.options.Store.TryReadRanges(read.Segment, ranges...):
		return nil
	case isCachedOnly:
		return transport.ErrWouldBlock
	}
	class := diskqueue.BulkRead
	if request.Priority == transport.Interactive {
		class = diskqueue.InteractiveRead
	}
	release, err := s.options.Store.GetQueue().Admit(ctx, request.Peer.Name, class, request.Header)
	if err != nil {
		return err
	}
	defer release()
	if rowFile != nil {
		return s.options.Store.ReadRowFile(rowFile, &info.Descriptor, ranges...)
	}
	return s.options.Store.ReadRanges(read.Segment, ranges...)
}
