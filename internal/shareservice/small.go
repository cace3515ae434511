package shareservice

import (
	"context"
	"errors"
	"time"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/segment"
	"github.com/tinmoor/coset/internal/shareapi"
	"github.com/tinmoor/coset/internal/store"
	"github.com/tinmoor/coset/internal/transport"
)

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

// handleSmallWrites stores the whole shares among requests with one commit. It leaves every other
// request, and every refusal, to handleWrite.
func (s *Service) handleSmallWrites(requests []*transport.Request, results []transport.Result) {
	start := time.Now()
	shares, indexes := make([]store.WholeShare, 0, len(requests)), make([]int, 0, len(requests))
	for index, request := range requests {
		results[index].Err = transport.ErrWouldBlock
		write, err := shareapi.Write.DecodeRequest(request.Header)
		if err == nil && write.Offset == 0 && write.ShareLength == int64(len(request.Body)) && s.isReady() &&
			authorizeWriter(request.Peer, &write.Descriptor) == nil && s.checkAdmission(&write.Descriptor) == nil {
			shares, indexes = append(shares, store.WholeShare{Descriptor: &write.Descriptor, Data: request.Body}), append(indexes, index)
		}
	}
	s.options.Store.WriteWholeShares(shares)
	acknowledgement := transport.Response{Header: codec.Marshal(&shareapi.WriteResponse{Disk: s.options.Store.GetDiskID()})}
	for position, share := range shares {
		if share.IsStored || share.Err != nil {
			results[indexes[position]] = transport.Result{Response: acknowledgement, Err: share.Err}
			s.observeRequest(&s.Writes, start, share.Err)
		}
	}
}
