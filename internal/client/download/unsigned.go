package download

import (
	"context"

	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// verifyUnsigned returns nil if the bodies of f, which decode with valid tags, may be delivered from a segment of
// format 1. disagreeing holds the fetched shares that differ from that decode. It returns errcode.ErrCorrupt if shares
// or digests contradict each other.
func (s *openSegment) verifyUnsigned(ctx context.Context, f *fetch, disagreeing mrlrc.ShareSet) error {
	shape, query, agreeing := s.code.GetShape(), f.digestSources, f.received.Subtract(disagreeing)
	query.unverified, query.labels = f.unverified, &f.fetchLabels
	if err := query.collectDigests(ctx, agreeing, shape.GetAllShares().Subtract(disagreeing)); err != nil {
		return err
	}
	s.holders.UpdateUnverifiedShares(agreeing.Union(query.answered), query.unverified)
	if !segment.IsCodeword(s.code, f.bodies, agreeing, query.digests, query.answered) {
		// Recovery finds wrong shares, but not a digest source that lies only in its digests.
		for index := range query.answered.All() {
			s.downloader.Health.RecordSevereFault(query.servers[index], transfer.ReadOperation)
		}
		return errcode.New(errcode.Corrupt, "the holders of segment %s contradict each other", s.id)
	}
	fetched, confirmed := agreeing.Union(disagreeing), agreeing.Union(query.answered)
	if query.countToleratedLiars(confirmed) == toleratedLiarCount {
		return nil
	}
	if query.hasOtherGeneration && f.choice.requested == nil {
		s.generationChoice.Store(&generationChoice{requested: new(f.generation)})
		return errMixedGenerations
	}
	reached := confirmed.Union(disagreeing)
	if err := s.newHolderSearch().FindMissingShares(ctx, query.servers, shape.GetAllShares().Subtract(reached).Union(query.unverified)); err != nil {
		return err
	}
	// At this rank, recovery returns the written word first if no more than toleratedLiarCount shares are wrong.
	isDecodingUnique := shape.GetRank(fetched) >= s.code.GetDimension()+2*toleratedLiarCount && fetched.Intersect(query.unverified).IsEmpty()
	if !isDecodingUnique && query.countToleratedLiars(confirmed) < query.countToleratedLiars(reached) {
		return errcode.New(errcode.Unavailable,
			"%d of the %d reachable shares of segment %s contradict the others, and format 1 needs more shares to tell which are right",
			disagreeing.Count(), reached.Count(), s.id)
	}
	if s.requiresVerification {
		return errcode.New(errcode.Unavailable, "segment %s has no signature, and only %d shares confirm its bytes; wait until its servers are up",
			s.id, confirmed.Count())
	}
	s.downloader.unverifiedCount.Add(1)
	return nil
}
