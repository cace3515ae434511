package survey

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// maxGenerationCount bounds what one answer can add to a Holdings. An honest server has two, or a few after missed erasures.
const maxGenerationCount = 16

// Holding lists the share indexes that have one generation of a segment.
type Holding struct {
	Generation segment.Generation
	// Holders are those of KeyHolders that have all committed rows too, and Verified is a part of Holders.
	KeyHolders, Holders, Verified mrlrc.ShareSet
}

// Holdings is what some servers have of one segment.
type Holdings struct {
	// Generations is in descending order of number.
	Generations []Holding
	// Ahead have a higher decision than the statement. Open may still get rows from the writer.
	Ahead, Open mrlrc.ShareSet
	// Longer holds the servers whose share has rows beyond the committed length.
	Longer mrlrc.ShareSet
}

// Find returns the holding of generation, which may be empty.
func (h *Holdings) Find(generation segment.Generation) Holding {
	if index := h.findIndex(generation); index >= 0 {
		return h.Generations[index]
	}
	return Holding{Generation: generation}
}

func (h *Holdings) findIndex(generation segment.Generation) int {
	return slices.IndexFunc(h.Generations, func(holding Holding) bool { return holding.Generation == generation })
}

func (h *Holdings) addAnswer(shareIndex int, statement *keyrenewal.Statement, answer *shareapi.Generations) {
	for _, held := range answer.Held[:min(len(answer.Held), maxGenerationCount)] {
		index := h.findIndex(held.Generation)
		if index < 0 {
			index, h.Generations = len(h.Generations), append(h.Generations, Holding{Generation: held.Generation})
		}
		holding := &h.Generations[index]
		if holding.KeyHolders.Add(shareIndex); held.Length >= statement.ShareLength {
			holding.Holders.Add(shareIndex)
		}
		if held.Length > statement.ShareLength {
			h.Longer.Add(shareIndex)
		}
		if min(held.Length, held.VerifiedLength) >= statement.ShareLength {
			holding.Verified.Add(shareIndex)
		}
	}
	if answer.DecisionNumber > statement.Decision.Number {
		h.Ahead.Add(shareIndex)
	}
	if answer.IsOpen {
		h.Open.Add(shareIndex)
	}
}

// FindGenerations returns the Holdings of servers for each of statements, and the share indexes that answered within timeout.
func FindGenerations(ctx context.Context, client *transport.Client, servers []topology.ServerID, statements []keyrenewal.Statement,
	timeout time.Duration) (holdings []Holdings, answered mrlrc.ShareSet) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	config, ids := client.GetCredentials().GetConfig(), keyrenewal.ListIDs(statements)
	holdings = make([]Holdings, len(ids))
	shareapi.ListGenerations.CallServers(ctx, client, servers, &ids, func(server topology.ServerID, answers *[]shareapi.Generations, err error) bool {
		if index, exists := config.GetShareIndex(server); err == nil && exists && len(*answers) == len(ids) {
			answered.Add(index)
			for position := range holdings {
				holdings[position].addAnswer(index, &statements[position], &(*answers)[position])
			}
		}
		return true
	})
	for _, held := range holdings {
		slices.SortFunc(held.Generations, func(a, b Holding) int { return cmp.Compare(b.Generation.Number, a.Generation.Number) })
	}
	return holdings, answered
}

// SelectGeneration returns the generation that the next decision keeps: the newest whose verified holders satisfy the write rule.
// Without one it keeps the statement's, unless another can be decoded and has a greater verified rank. isRecovery means that the
// statement's cannot be decoded. No choice can lose a segment, because erasure needs a quorum's acknowledgements.
func (h *Holdings) SelectGeneration(config *topology.Config, statement *keyrenewal.Statement) (_ segment.Generation, isRecovery bool) {
	getRank, best := config.Shape.GetRank, h.Find(statement.Decision.Generation)
	isRecovery = getRank(best.Holders) < statement.Dimension
	for _, holding := range h.Generations {
		if config.SatisfiesWriteRule(holding.Verified, statement.Dimension) {
			return holding.Generation, isRecovery
		}
	}
	for _, holding := range h.Generations {
		if getRank(holding.Holders) >= statement.Dimension &&
			(getRank(best.Holders) < statement.Dimension || getRank(holding.Verified) > getRank(best.Verified)) {
			best = holding
		}
	}
	return best.Generation, isRecovery
}

// ListHolderServers returns the servers of placement, and the further ones of its successor.
func ListHolderServers(config *topology.Config, clusterMap *topology.Map, placement *topology.Placement) []topology.ServerID {
	servers := slices.Clone(placement.ListServers(config))
	if successor := clusterMap.FindPlacement(placement.Successor); successor != nil && successor.Validate(config) == nil {
		for _, server := range successor.ListServers(config) {
			if !placement.HasGroup(server.Group) {
				servers = append(servers, server)
			}
		}
	}
	return servers
}
