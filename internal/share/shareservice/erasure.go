package shareservice

import (
	"context"
	"crypto/sha256"
	"errors"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/store"
)

func (s *Service) handleCheckErasure(ctx context.Context, peer *identity.Peer, request *shareapi.CheckErasureRequest) (*shareapi.CheckErasureResponse, error) {
	if err := s.waitUntilReady(ctx); err != nil {
		return nil, err
	}
	if err := peer.RequireGrant(peer.CanWrite(request.Bucket), "write", request.Bucket); err != nil {
		return nil, err
	}
	if count := len(request.Segments); count > shareapi.MaxProbeCount {
		return nil, errcode.New(errcode.Invalid, "the request names %d segments; the limit is %d", count, shareapi.MaxProbeCount)
	}
	requestedAt, err := s.options.CheckPurge(ctx, sha256.Sum256(codec.Marshal(request)), request.Bucket)
	if err != nil {
		return nil, err
	}
	// The purge's record names a disk that this one has replaced, so the catalog must know that first.
	if err := s.options.WaitForDiskRegistration(ctx); err != nil {
		return nil, err
	}
	err = s.options.Store.CheckErasedSince(request.Segments, requestedAt)
	if errors.Is(err, store.ErrSearching) {
		return nil, shareapi.NewPendingErasureError(err.Error())
	}
	return new(shareapi.CheckErasureResponse), err
}
