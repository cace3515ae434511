package shareservice

import (
	"cmp"
	"context"
	"crypto/sha256"
	"math"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/share/shareapi"
)

func (s *Service) handleListProtectedBuckets(ctx context.Context, peer *identity.Peer, request *shareapi.ListProtectedBucketsRequest) (*[]string, error) {
	if err := cmp.Or(peer.RequireServer(), s.waitUntilReady(ctx), s.options.Store.CheckHealth()); err != nil {
		return nil, err
	}
	clusterMap := s.options.GetMap()
	// The map has no RestoreEpoch before catalog format 4.
	if epoch := cmp.Or(clusterMap.RestoreEpoch, min(clusterMap.FirstOpenEpoch, request.RestoreEpoch)); epoch != request.RestoreEpoch {
		return nil, errcode.New(errcode.Unavailable, "the server's map has restore epoch %d; expected %d", epoch, request.RestoreEpoch)
	}
	if applied, _ := s.options.Credentials.GetAppliedConfig(); applied.Serial > request.ConfigSerial {
		return nil, errcode.New(errcode.Stale, "the server has configuration %d, and the caller only %d", applied.Serial, request.ConfigSerial)
	}
	buckets, err := s.options.ListProtectedBuckets(sha256.Sum256(codec.Marshal(request)))
	if err != nil {
		return nil, err
	}
	marked, err := s.options.Store.ListMarkedBuckets(request.BackupSequence)
	return new(append(buckets, marked...)), err
}

func (s *Service) handleMarkDelete(_ context.Context, peer *identity.Peer, request *shareapi.MarkDeleteRequest) (*struct{}, error) {
	if err := cmp.Or(peer.RequireServer(), catalog.ValidateBucketName(request.Bucket), s.options.Store.CheckHealth()); err != nil {
		return nil, err
	}
	return &struct{}{}, s.options.Store.MarkDelete(request.Bucket, min(request.BackupSequence, math.MaxInt64))
}
