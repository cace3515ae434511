package shareservice

import (
	"context"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/share/shareapi"
)

func (s *Service) handleCheckErasure(ctx context.Context, peer *identity.Peer, request *shareapi.CheckErasureRequest) (*struct{}, error) {
	if err := s.waitUntilReady(ctx); err != nil {
		return nil, err
	}
	if err := peer.RequireGrant(peer.CanWrite(request.Bucket), "write", request.Bucket); err != nil {
		return nil, err
	}
	if count := len(request.Segments); count > shareapi.MaxProbeCount {
		return nil, errcode.New(errcode.Invalid, "the request names %d segments; the limit is %d", count, shareapi.MaxProbeCount)
	}
	// A job stores its shares before it ends, so this check comes first.
	if err := s.options.CheckNoJob(request.Segments); err != nil {
		return nil, err
	}
	return &struct{}{}, s.options.Store.CheckErased(request.Segments)
}
