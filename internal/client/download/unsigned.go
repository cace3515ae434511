package download

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// holderSearchInterval is how long the result of a search for holders outside the placement is used.
const holderSearchInterval = time.Minute

// verifyUnsigned returns nil if the bodies at agreeing, which decode with valid tags, may be delivered from a segment of
// format 1. disagreeing holds the fetched shares that differ from that decode. It returns errcode.ErrCorrupt if shares
// or digests contradict each other.
func (s *openSegment) verifyUnsigned(
	ctx context.Context, query *digestQuery, bodies [][]byte, agreeing, disagreeing mrlrc.ShareSet,
) error {
	shape := s.code.GetShape()
	if err := query.collectDigests(ctx, agreeing, shape.GetAllShares().Subtract(disagreeing)); err != nil {
		return err
	}
	s.mutex.Lock()
	s.unverifiedShares = s.unverifiedShares.Subtract(agreeing).Subtract(query.answered).Union(query.unverified)
	s.mutex.Unlock()
	if !segment.IsCodeword(s.code, bodies, agreeing, query.digests, query.answered) {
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
	reached := confirmed.Union(disagreeing)
	if err := s.searchHolders(ctx, query.servers, shape.GetAllShares().Subtract(reached).Union(query.unverified)); err != nil {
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

// searchHolders asks the other groups of the same zones for the missing shares, because a lying catalog can name a
// group that lacks them or holds unverified ones. It returns a retryable error if the segment's servers then differ from servers.
func (s *openSegment) searchHolders(ctx context.Context, servers []topology.ServerID, missing mrlrc.ShareSet) error {
	s.mutex.Lock()
	isRecent := s.foundHolders != nil && wait.GetMonotonicTime()-s.searchTime < holderSearchInterval
	s.mutex.Unlock()
	found := map[int]topology.ServerID{}
	if !isRecent {
		for _, query := range s.queryOtherGroups(servers, missing) {
			if err := query.collectDigests(ctx, mrlrc.ShareSet{}, query.requested); err != nil {
				return err
			}
			for index := range query.answered.Subtract(query.unverified).All() {
				found[index] = query.servers[index]
			}
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A search from a placement that the segment has left meanwhile has found its successor.
	if !isRecent && slices.Equal(s.servers, servers) {
		if s.searchTime = wait.GetMonotonicTime(); s.foundHolders == nil {
			s.foundHolders = map[int]topology.ServerID{}
		}
		maps.Copy(s.foundHolders, found)
		s.setServersLocked(servers)
	}
	if !slices.Equal(s.servers, servers) {
		return errOtherHolders
	}
	return nil
}

// queryOtherGroups starts one query for each group that could hold some of missing and is not among servers.
func (s *openSegment) queryOtherGroups(servers []topology.ServerID, missing mrlrc.ShareSet) (queries []*digestQuery) {
	config := s.downloader.credentials.GetConfig()
	for _, group := range config.Groups {
		members, shares := slices.Clone(servers), mrlrc.ShareSet{}
		for index := range missing.Intersect(config.Shape.GetZoneShares(group.Zone)).All() {
			if members[index].Group != group.ID {
				members[index].Group = group.ID
				shares.Add(index)
			}
		}
		if !shares.IsEmpty() {
			query := newDigestQuery(s, members, []shareapi.Range{{Length: segment.KeyBlockSize}})
			query.requestDigests(shares)
			queries = append(queries, query)
		}
	}
	return queries
}
