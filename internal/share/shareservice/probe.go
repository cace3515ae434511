package shareservice

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/share/generation"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/store"
)

func (s *Service) handleProbe(ctx context.Context, peer *identity.Peer, request *shareapi.ProbeRequest) (*shareapi.ProbeResponse, error) {
	if request.Verify || request.AcceptsFailedDisk || !peer.IsServer() {
		if err := peer.RequireOperator(); err != nil {
			return nil, err
		}
	}
	if len(request.Segments) > shareapi.MaxProbeCount {
		return nil, errcode.New(errcode.Invalid, "a probe names %d segments; the limit is %d", len(request.Segments), shareapi.MaxProbeCount)
	}
	if err := s.options.Store.CheckHealth(); err != nil && request.AcceptsFailedDisk {
		return s.probeFailedDisk(ctx, request)
	} else if err != nil {
		return nil, err
	}
	isHidden := s.options.ObserveProbe(request.Segments)
	// An operator acts on the answer, so it must describe the disk. The group's continuous survey reads only the index.
	if !peer.IsServer() {
		if err := s.options.Store.DropMissing(request.Segments); err != nil {
			return nil, err
		}
	}
	if request.Verify {
		if err := s.verifyShares(ctx, request.Segments...); err != nil {
			return nil, err
		}
	}
	return s.describeShares(request, isHidden), nil
}

// ProbeStore answers request for this server itself. No move may depend on the answer, which the collector does not observe.
func (s *Service) ProbeStore(request *shareapi.ProbeRequest) *shareapi.ProbeResponse {
	return s.describeShares(request, nil)
}

func (s *Service) describeShares(request *shareapi.ProbeRequest, isHidden map[segment.ID]bool) *shareapi.ProbeResponse {
	return shareapi.NewProbeResponse(request, s.options.Store.GetDiskID(), func(id segment.ID, decision segment.Decision) shareapi.ShareDetails {
		if isHidden[id] {
			return shareapi.ShareDetails{}
		}
		return GetShareDetails(s.options.Store, id, decision)
	})
}

// GetShareDetails is generation.Store.Stat in the form of a probe's answer.
func GetShareDetails(shares *store.Store, id segment.ID, decision segment.Decision) shareapi.ShareDetails {
	share := generation.NewStore(shares).Stat(id, decision)
	return shareapi.ShareDetails{
		Length: share.Length, VerifiedLength: share.VerifiedLength, IsOpen: share.IsOpen, Position: share.Generation,
		LacksKey: share.LacksKey, OtherDecision: share.OtherDecision,
	}
}

func (s *Service) handleListGenerations(_ context.Context, peer *identity.Peer, ids *[]segment.ID) (*[]shareapi.Generations, error) {
	if err := cmp.Or(peer.RequireServer(), s.options.Store.CheckHealth()); err != nil {
		return nil, err
	}
	if len(*ids) > shareapi.MaxProbeCount {
		return nil, errcode.New(errcode.Invalid, "the request names %d segments; the limit is %d", len(*ids), shareapi.MaxProbeCount)
	}
	answers := make([]shareapi.Generations, len(*ids))
	for index, id := range *ids {
		answers[index] = s.generations.ListGenerations(id)
	}
	return &answers, nil
}

// probeFailedDisk returns the shares whose key block is readable, as unverified. The response names no disk, so it acknowledges nothing.
func (s *Service) probeFailedDisk(ctx context.Context, request *shareapi.ProbeRequest) (*shareapi.ProbeResponse, error) {
	keyBlock := make([]byte, segment.KeyBlockSize)
	defer clear(keyBlock)
	return shareapi.NewProbeResponse(request, 0, func(id segment.ID, decision segment.Decision) shareapi.ShareDetails {
		if ctx.Err() != nil || s.options.Store.ReadAt(id, keyBlock, 0) != nil {
			return shareapi.ShareDetails{}
		}
		details := GetShareDetails(s.options.Store, id, decision)
		return shareapi.ShareDetails{Length: details.Length, LacksKey: details.LacksKey}
	}), ctx.Err()
}

// verifyShares checks the fingerprints of shares, and drops the corrupt ones. It fails only if it could not tell.
func (s *Service) verifyShares(ctx context.Context, ids ...segment.ID) error {
	reader := s.options.Store.NewBatchReader()
	defer reader.DropDamaged()
	for _, id := range ids {
		err := reader.Verify(id, func(int) error { return ctx.Err() })
		if code := errcode.GetCode(err); err != nil && code != errcode.NotFound && code != errcode.Corrupt {
			return err
		}
	}
	return nil
}

// handleReportCorrupt drops a share with valid fingerprints only if the bucket's administrator reports it. Otherwise a
// lab with a read grant could destroy a file by reporting all its shares.
func (s *Service) handleReportCorrupt(ctx context.Context, peer *identity.Peer, request *shareapi.ReportCorruptRequest) (*struct{}, error) {
	if err := s.waitUntilReady(ctx); err != nil {
		return nil, err
	}
	info, err := s.authorizeShare(ctx, peer, request.Segment, true)
	if err != nil {
		return nil, err
	}
	s.reportCount.Add(1)
	// A client of release 0.4.0 takes a share of another generation for a wrong one, and its report names the original one.
	isAmbiguous := request.Generation.IsOriginal() && len(s.generations.ListGenerations(request.Segment).Held) > 1
	if peer.CanAdminister(info.Descriptor.Bucket) && s.generations.GetDecision(request.Segment).Generation == request.Generation &&
		info.RowHash == request.Generation.RowHash && !isAmbiguous {
		s.options.Store.DropCorrupt(request.Segment, fmt.Errorf("reported by %s", peer.Name))
		return &struct{}{}, s.generations.MarkUnverified(request.Segment, request.Generation)
	}
	s.options.Logger.Warn("a client reported a wrong share", "segment", request.Segment.String(), "client", peer.Name)
	return &struct{}{}, s.verifyShares(ctx, request.Segment)
}
