package shareservice

import (
	"cmp"
	"context"
	"crypto/sha256"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/share/shareapi"
)

func (s *Service) handleListProtectedBuckets(ctx context.Context, peer *identity.Peer, request *shareapi.ListProtectedBucketsRequest) (*[]string, error) {
	if err := cmp.Or(peer.RequireServer(), s.waitUntilReady(ctx), s.options.Store.CheckHealth()); err != nil {
		return nil, err
	}
	if epoch := s.options.GetMap().RestoreEpoch; epoch != request.RestoreEpoch {
		return nil, errcode.New(errcode.Unavailable, "the server's map has restore epoch %d; expected %d", epoch, request.RestoreEpoch)
	}
	if applied, _ := s.options.Credentials.GetAppliedConfig(); applied.Serial > request.ConfigSerial {
		return nil, errcode.New(errcode.Stale, "the server has configuration %d, and the caller only %d", applied.Serial, request.ConfigSerial)
	}
	buckets, err := s.options.ListProtectedBuckets(sha256.Sum256(codec.Marshal(request)))
	return &buckets, err
}
