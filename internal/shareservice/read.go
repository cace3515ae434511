package shareservice

import (
	"context"
	"errors"
	"time"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/segment"
	"github.com/tinmoor/coset/internal/shareapi"
	"github.com/tinmoor/coset/internal/transport"
)

var emptyHeader = codec.Marshal(struct{}{})

// maxCachedReadLength bounds the time for which one read occupies a connection's read loop.
const maxCachedReadLength = 256 << 10

// handleCachedRead serves a read from the page cache, on the read loop.
func (s *Service) handleCachedRead(_ context.Context, request *transport.Request) (transport.Response, error) {
	if !s.isReady() {
		return transport.Response{}, transport.ErrWouldBlock
	}
	start := time.Now()
	response, err := s.readRanges(request, maxCachedReadLength, func(id segment.ID, destination []byte, offset int64) error {
		if !s.options.Store.TryReadAt(id, destination, offset) {
			return transport.ErrWouldBlock
		}
		return nil
	})
	if !errors.Is(err, transport.ErrWouldBlock) {
		s.observeRequest(&s.Reads, start, err)
	}
	return response, err
}

func (s *Service) handleRead(_ context.Context, request *transport.Request) (transport.Response, error) {
	return s.readRanges(request, transport.MaxBodySize, func(id segment.ID, destination []byte, offset int64) error {
		// A request also comes here when its read loop is busy, and the cached read is the cheaper one.
		if len(destination) <= maxCachedReadLength && s.options.Store.TryReadAt(id, destination, offset) {
			return nil
		}
		return s.options.Store.ReadAt(id, destination, offset)
	})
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

// readRanges serves a read with readAt. It returns transport.ErrWouldBlock for more than maxLength bytes.
func (s *Service) readRanges(request *transport.Request, maxLength int64, readAt func(segment.ID, []byte, int64) error) (transport.Response, error) {
	read, err := shareapi.Read.DecodeRequest(request.Header)
	if err != nil {
		return transport.Response{}, err
	}
	if _, err := s.authorizeShare(request.Peer, read.Segment); err != nil {
		return transport.Response{}, err
	}
	if len(read.Ranges) == 0 || len(read.Ranges) > shareapi.MaxRangeCount {
		return transport.Response{}, errcode.New(errcode.Invalid, "a read has %d ranges; expected 1 to %d", len(read.Ranges), shareapi.MaxRangeCount)
	}
	var totalLength int64
	for _, shareRange := range read.Ranges {
		if shareRange.Length < 0 || shareRange.Length > transport.MaxBodySize-totalLength {
			return transport.Response{}, errcode.New(errcode.Invalid, "the ranges of a read must have 0 to %d bytes in total", transport.MaxBodySize)
		}
		totalLength += shareRange.Length
	}
	if totalLength > maxLength {
		return transport.Response{}, transport.ErrWouldBlock
	}
	body, err := request.AllocateBody(int(totalLength))
	if err != nil {
		return transport.Response{}, err
	}
	remaining := body.GetBytes()
	for _, shareRange := range read.Ranges {
		if err := readAt(read.Segment, remaining[:shareRange.Length], shareRange.Offset); err != nil {
			body.Release()
			return transport.Response{}, err
		}
		remaining = remaining[shareRange.Length:]
	}
	return transport.Response{Header: emptyHeader, Body: body}, nil
}
