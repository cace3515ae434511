package shareservice

import (
	"context"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/transport"
)

func (s *Service) handleAppend(ctx context.Context, request *transport.Request) (transport.Response, error) {
	if err := s.options.WaitForDiskRegistration(ctx); err != nil {
		return transport.Response{}, err
	}
	added, err := shareapi.Append.DecodeRequest(request.Header)
	if err != nil {
		return transport.Response{}, err
	}
	if err := s.authorizeRange(ctx, request.Peer, &added.Descriptor, added.Token, true); err != nil {
		return transport.Response{}, err
	}
	if added.Mode > shareapi.AppendAndClose || added.Offset > shareapi.MaxExtentShareLength-int64(len(request.Body)) {
		return transport.Response{}, errcode.New(errcode.Invalid, "an append has mode %d and offset %d; the limits are %d and a share of %d bytes",
			added.Mode, added.Offset, shareapi.AppendAndClose, int64(shareapi.MaxExtentShareLength))
	}
	// The client's map may be newer than this server's.
	if err := s.options.GetMap().RequireFormat5("an extent"); err != nil {
		return transport.Response{}, errcode.New(errcode.Unavailable, "%v", err)
	}
	// Rows that have arrived may still be synced on a full disk.
	if err := s.checkSpace(); err != nil && len(request.Body) > 0 {
		s.options.Store.CloseExtent(added.Descriptor.ComputeID())
		return transport.Response{}, err
	}
	length, err := s.options.Store.Append(ctx, store.AppendRequest{
		Descriptor: &added.Descriptor, Offset: added.Offset, Data: request.Body, CreationError: s.checkEpoch(&added.Descriptor),
		NeedsSync: added.Mode != shareapi.AppendWithoutSync, IsLast: added.Mode == shareapi.AppendAndClose,
	})
	if err != nil {
		return transport.Response{}, err
	}
	return transport.Response{Header: codec.Marshal(shareapi.AppendResponse{Disk: s.options.Store.GetDiskID(), Length: length})}, nil
}
