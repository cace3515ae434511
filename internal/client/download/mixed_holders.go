package download

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// holderCandidates holds, by share index, the holders in all groups, and the body of each compressed to one symbol.
type holderCandidates struct {
	weights []uint64
	holders [][]topology.ServerID
	symbols [][]uint64
}

func (c *holderCandidates) addHolder(index int, holder topology.ServerID, body []byte) {
	if len(body) == len(c.weights)*gf64.SymbolSize {
		c.holders[index], c.symbols[index] = append(c.holders[index], holder), append(c.symbols[index], gf64.Dot(c.weights, body))
	}
}

// tryMixedHolders is called when no subset of the shares of f is authentic. After wrong moves, each index may have its right share
// in another group. It calls read with the choices of holders whose shares form a codeword, and keeps the first that read accepts.
func (s *openSegment) tryMixedHolders(ctx context.Context, f *fetch, read func(servers []topology.ServerID) (isAuthentic bool)) bool {
	s.mutex.Lock()
	placement, placementServers, hasSelections := s.placement, s.placementServers, len(s.selections) > 0
	s.mutex.Unlock()
	// The candidates are the same for every result of selectFormerHolders.
	if placementServers == nil || hasSelections && !slices.Equal(f.servers, placementServers) {
		return false
	}
	candidates, attemptCount := s.fetchCandidates(ctx, f), 0
	if !candidates.hasOtherHolder(f.servers) {
		return false
	}
	tryWord := func(word []uint64) bool {
		servers := candidates.selectHolders(f.servers, word)
		if slices.Equal(servers, f.servers) || !read(servers) {
			return false
		}
		s.setFoundHolders(placement, servers)
		return true
	}
	// The search omits the first candidates, which differ from f.servers where those lack a share.
	if tryWord(nil) {
		return true
	}
	for word := range s.code.SearchCandidateWords(candidates.symbols) {
		if attemptCount++; attemptCount > maxSelectionCount || ctx.Err() != nil {
			break
		}
		if tryWord(word) {
			return true
		}
	}
	return false
}

func (c *holderCandidates) hasOtherHolder(servers []topology.ServerID) bool {
	return slices.ContainsFunc(slices.Concat(c.holders...), func(holder topology.ServerID) bool { return !slices.Contains(servers, holder) })
}

// selectHolders returns servers with the holder of each symbol of word, or else the first holder of that index. word may be nil.
func (c *holderCandidates) selectHolders(servers []topology.ServerID, word []uint64) []topology.ServerID {
	servers = slices.Clone(servers)
	for index, holders := range c.holders {
		if len(holders) > 0 && word != nil {
			servers[index] = holders[max(0, slices.Index(c.symbols[index], word[index]))]
		} else if len(holders) > 0 {
			servers[index] = holders[0]
		}
	}
	return servers
}

// fetchCandidates returns the shares of f, and the same ranges from their holders in other groups. It buffers one group at a time.
func (s *openSegment) fetchCandidates(ctx context.Context, f *fetch) *holderCandidates {
	candidates := &holderCandidates{
		weights: make([]uint64, f.bodyLength/gf64.SymbolSize),
		holders: make([][]topology.ServerID, len(f.servers)), symbols: make([][]uint64, len(f.servers)),
	}
	for i := range candidates.weights {
		candidates.weights[i] = rand.Uint64()
	}
	for index, body := range f.bodies {
		candidates.addHolder(index, f.servers[index], body)
	}
	for _, query := range s.queryOtherGroups(f.servers, s.code.GetShape().GetAllShares()) {
		_ = query.collectDigests(ctx, mrlrc.ShareSet{}, query.requested) // The holders that have answered may suffice.
		callContext, cancel := context.WithTimeout(ctx, s.downloader.Timeout)
		done := make(chan *transport.Call, query.answered.Count())
		for index := range query.answered.All() {
			s.downloader.Transport.Go(callContext, query.servers[index], &transport.Call{Request: f.message, Tag: index}, done)
		}
		for range query.answered.Count() {
			if call := <-done; call.Err == nil {
				s.downloader.fetchedBytes.Add(int64(len(call.Response.Body.GetBytes())))
				candidates.addHolder(call.Tag, call.Server, call.Response.Body.GetBytes())
				call.Response.Body.Release()
			}
		}
		cancel()
	}
	return candidates
}

// setFoundHolders makes later reads use servers, unless the segment has left placement.
func (s *openSegment) setFoundHolders(placement topology.PlacementID, servers []topology.ServerID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.placement != placement || s.placementServers == nil {
		return
	}
	s.servers, s.foundHolders = servers, map[int]topology.ServerID{}
	for index, holder := range servers {
		if holder != s.placementServers[index] {
			s.foundHolders[index] = holder
		}
	}
}
