package recovery

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/topology"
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

// tryMixedHolders is called when no subset of the shares of read is authentic. After wrong moves, each index may have its right share
// in another group. It calls isAuthentic with the choices of holders whose shares form a codeword, and keeps the first that it accepts.
func (s *Search) tryMixedHolders(ctx context.Context, read *FailedRead, isAuthentic func(servers []topology.ServerID) bool) bool {
	h := s.Holders
	h.mutex.Lock()
	placement, placementServers, hasSelections := h.placement, h.placementServers, len(h.selections) > 0
	h.mutex.Unlock()
	// The candidates are the same for every result of selectFormerHolders.
	if placementServers == nil || hasSelections && !slices.Equal(read.Servers, placementServers) {
		return false
	}
	candidates, attemptCount := s.fetchCandidates(ctx, read), 0
	if !candidates.hasOtherHolder(read.Servers) {
		return false
	}
	tryWord := func(word []uint64) bool {
		servers := candidates.selectHolders(read.Servers, word)
		if slices.Equal(servers, read.Servers) || !isAuthentic(servers) {
			return false
		}
		h.setFoundHolders(placement, servers)
		return true
	}
	// The search omits the first candidates, which differ from read.Servers where those lack a share.
	if tryWord(nil) {
		return true
	}
	for word := range s.Code.SearchCandidateWords(candidates.symbols) {
		if attemptCount++; attemptCount > MaxSelectionCount || ctx.Err() != nil {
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

// fetchCandidates returns the shares of read, and the same ranges from their holders in other groups. It buffers one group at a time.
func (s *Search) fetchCandidates(ctx context.Context, read *FailedRead) *holderCandidates {
	candidates := &holderCandidates{
		weights: make([]uint64, read.BodyLength/gf64.SymbolSize),
		holders: make([][]topology.ServerID, len(read.Servers)), symbols: make([][]uint64, len(read.Servers)),
	}
	for i := range candidates.weights {
		candidates.weights[i] = rand.Uint64()
	}
	for index, body := range read.Bodies {
		candidates.addHolder(index, read.Servers[index], body)
	}
	// answer.err is ignored, because the holders that have answered may suffice.
	for answer := range s.queryOtherGroups(ctx, read.Servers, s.Code.GetShape().GetAllShares()) {
		read.FetchBodies(ctx, answer.servers, answer.holders, func(index int, body []byte) {
			candidates.addHolder(index, answer.servers[index], body)
		})
	}
	return candidates
}

// setFoundHolders makes later reads use servers, unless the segment has left placement.
func (h *Holders) setFoundHolders(placement topology.PlacementID, servers []topology.ServerID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.placement != placement || h.placementServers == nil {
		return
	}
	h.servers, h.foundHolders = servers, map[int]topology.ServerID{}
	for index, holder := range servers {
		if holder != h.placementServers[index] {
			h.foundHolders[index] = holder
		}
	}
}
