package shareservice

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/transport"
)

// handleInlineAppend serves a range that stays in memory on the read loop. It leaves every refusal to handleAppend.
func (s *Service) handleInlineAppend(ctx context.Context, request *transport.Request) (transport.Response, error) {
	if !s.isReady() || !s.options.IsDiskRegistered() || s.options.IsFull() {
		return transport.Response{}, transport.ErrWouldBlock
	}
	start := time.Now()
	if added, err := s.admitAppend(ctx, request, false); err == nil {
		if length, isExecuted := s.options.Store.TryAppend(added); isExecuted {
			s.observeRequest(&s.Writes, start, nil)
			return s.newAppendResponse(length), nil
		}
	}
	return transport.Response{}, transport.ErrWouldBlock
}

func (s *Service) handleAppend(ctx context.Context, request *transport.Request) (transport.Response, error) {
	if err := s.options.WaitForDiskRegistration(ctx); err != nil {
		return transport.Response{}, err
	}
	added, err := s.admitAppend(ctx, request, true)
	if err != nil {
		return transport.Response{}, err
	}
	// Rows that have arrived may still be synced on a full disk.
	if err := s.checkSpace(); err != nil && len(added.Data) > 0 {
		s.options.Store.CloseExtent(added.Descriptor.ComputeID())
		return transport.Response{}, err
	}
	added.CreationError = s.checkEpoch(added.Descriptor)
	length, err := s.options.Store.Append(ctx, added)
	if err != nil {
		return transport.Response{}, err
	}
	return s.newAppendResponse(length), nil
}

// admitAppend decodes and authorizes request.
func (s *Service) admitAppend(ctx context.Context, request *transport.Request, mayBlock bool) (store.AppendRequest, error) {
	added, err := shareapi.Append.DecodeRequest(request.Header)
	if err != nil {
		return store.AppendRequest{}, err
	}
	if err := s.authorizeRange(ctx, request.Peer, &added.Descriptor, added.Token, mayBlock); err != nil {
		return store.AppendRequest{}, err
	}
	if added.Mode > shareapi.AppendAndClose || added.Offset > shareapi.MaxExtentShareLength-int64(len(request.Body)) {
		return store.AppendRequest{}, errcode.New(errcode.Invalid, "an append has mode %d and offset %d; the limits are %d and a share of %d bytes",
			added.Mode, added.Offset, shareapi.AppendAndClose, int64(shareapi.MaxExtentShareLength))
	}
	return store.AppendRequest{
		Descriptor: &added.Descriptor, Offset: added.Offset, Data: request.Body, TakeData: request.TakeBody,
		NeedsSync: added.Mode != shareapi.AppendWithoutSync, IsLast: added.Mode == shareapi.AppendAndClose,
	}, nil
}

func (s *Service) newAppendResponse(durableLength int64) transport.Response {
	return transport.Response{Header: codec.Marshal(shareapi.AppendResponse{Disk: s.options.Store.GetDiskID(), Length: durableLength})}
}
