package renewal

import (
	"cmp"
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// A server erases a generation only after it has itself received a quorum's acknowledgements of a decision for another one (rules 10 to 12 and 15).

func computeDigest(statements []keyrenewal.Statement) Hash {
	return computeHash("coset renewal statements v1", statements)
}

// fetchDecisions returns the statements of two voters, whose decisions this server has then accepted.
func (h *Holder) fetchDecisions(ctx context.Context, ids []segment.ID) ([]keyrenewal.Statement, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	statements, err := h.options.Catalog.GetDecisions(ctx, ids)
	if err != nil {
		return nil, err
	}
	return statements, h.generations.AcceptDecisions(statements)
}

func (h *Holder) handleAcknowledge(ctx context.Context, peer *identity.Peer, request *AcknowledgeRequest) (*[]bool, error) {
	statements := request.Statements
	if err := cmp.Or(peer.RequireServer(), keyrenewal.CheckBatchLength(len(statements))); err != nil {
		return nil, err
	}
	if len(statements) > 0 {
		h.statementLists.Add(computeDigest(statements), statements)
	} else if statements, _ = h.statementLists.Get(request.Digest); statements == nil {
		return nil, errcode.New(errcode.NotFound, "the server does not know the statements of the digest")
	}
	var newer []segment.ID
	for _, statement := range statements {
		if statement.Decision.Number <= h.generations.GetDecision(statement.ID).Number {
			continue
		}
		if _, isStored := h.options.Store.Stat(statement.ID); isStored {
			newer = append(newer, statement.ID)
		}
	}
	if _, err := h.fetchDecisions(ctx, newer); err != nil {
		return nil, err
	}
	h.acknowledgementMutex.Lock()
	defer h.acknowledgementMutex.Unlock()
	isAcknowledged := make([]bool, len(statements))
	for position := range statements {
		isAcknowledged[position] = h.generations.CanAcknowledge(&statements[position])
	}
	return &isAcknowledged, nil
}

// splitByPlacement omits the statements on segments that are not registered.
func splitByPlacement(statements []keyrenewal.Statement) map[topology.PlacementID][]keyrenewal.Statement {
	byPlacement := map[topology.PlacementID][]keyrenewal.Statement{}
	for _, statement := range statements {
		if statement.Placement != 0 {
			byPlacement[statement.Placement] = append(byPlacement[statement.Placement], statement)
		}
	}
	return byPlacement
}

// listLiveServers returns the servers of a placement that are up according to the map. It is empty for an unknown placement.
func listLiveServers(config *topology.Config, clusterMap *topology.Map, id topology.PlacementID) []topology.ServerID {
	placement := clusterMap.FindPlacement(id)
	if placement == nil || placement.Validate(config) != nil {
		return nil
	}
	return removeDownServers(clusterMap, slices.Clone(placement.ListServers(config)))
}

func removeDownServers(clusterMap *topology.Map, servers []topology.ServerID) []topology.ServerID {
	return slices.DeleteFunc(servers, func(server topology.ServerID) bool { return !clusterMap.GetServer(server).Up })
}

// selectAcknowledged returns those of statements, which have one placement, whose acknowledgements satisfy the write rule and include
// the share indexes of required.
func (h *Holder) selectAcknowledged(ctx context.Context, statements []keyrenewal.Statement, required mrlrc.ShareSet) (acknowledged []keyrenewal.Statement) {
	config, clusterMap := h.options.Credentials.GetConfig(), h.options.Catalog.GetCachedMap()
	if clusterMap == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	// The dimension decides what a quorum is, so the catalog's does not suffice.
	dimensions, holders := make([]int, len(statements)), make([]mrlrc.ShareSet, len(statements))
	for position, statement := range statements {
		info, _ := h.options.Store.Stat(statement.ID)
		dimensions[position] = max(statement.Dimension, info.Descriptor.Dimension)
	}
	hasQuorum := func(position int) bool {
		return required.Subtract(holders[position]).IsEmpty() && config.SatisfiesWriteRule(holders[position], dimensions[position])
	}
	servers, completeCount := listLiveServers(config, clusterMap, statements[0].Placement), 0
	for _, request := range []*AcknowledgeRequest{{Digest: computeDigest(statements)}, {Statements: statements}} {
		var uninformed []topology.ServerID
		AcknowledgeEndpoint.CallServers(ctx, h.options.Client, servers, request, func(server topology.ServerID, answers *[]bool, err error) bool {
			if errcode.GetCode(err) == errcode.NotFound {
				uninformed = append(uninformed, server)
			}
			if index, exists := config.GetShareIndex(server); err == nil && exists && len(*answers) == len(statements) {
				for position, isAcknowledged := range *answers {
					if isAcknowledged {
						holders[position].Add(index)
					}
				}
			}
			for completeCount < len(statements) && hasQuorum(completeCount) {
				completeCount++
			}
			return completeCount < len(statements)
		})
		if servers = uninformed; completeCount == len(statements) {
			break
		}
	}
	for position, statement := range statements {
		if hasQuorum(position) {
			acknowledged = append(acknowledged, statement)
		}
	}
	return acknowledged
}

func (h *Holder) handleErase(ctx context.Context, peer *identity.Peer, ids *[]segment.ID) (*[]bool, error) {
	if err := cmp.Or(peer.RequireServer(), keyrenewal.CheckBatchLength(len(*ids)), h.options.Store.CheckHealth()); err != nil {
		return nil, err
	}
	remains, err := h.eraseRejected(ctx, *ids, h.options.LacksRepair())
	return &remains, err
}

// eraseRejected returns, for each of ids, whether a generation remains that its decision rejects. With includesObsolete it also
// erases a share of which this server lacks the decided generation.
func (h *Holder) eraseRejected(ctx context.Context, ids []segment.ID, includesObsolete bool) (remains []bool, err error) {
	statements, err := h.fetchDecisions(ctx, ids)
	if err != nil {
		return nil, err
	}
	hasSuperseded := func(statement keyrenewal.Statement) bool {
		return h.generations.HasSuperseded(statement.ID, statement.Decision)
	}
	for _, placed := range splitByPlacement(statements) {
		if !slices.ContainsFunc(placed, hasSuperseded) {
			continue
		}
		erasable := h.omitProtected(ctx, h.selectAcknowledged(ctx, placed, mrlrc.ShareSet{}))
		erasable = slices.DeleteFunc(erasable, func(statement keyrenewal.Statement) bool { return !hasSuperseded(statement) })
		err := h.generations.EraseSuperseded(erasable)
		if err == nil && includesObsolete {
			err = h.eraseObsolete(erasable)
		}
		if err != nil {
			return nil, err
		}
		h.erasedCount.Add(int64(len(slices.DeleteFunc(erasable, hasSuperseded))))
	}
	remains = make([]bool, len(statements))
	for position, statement := range statements {
		remains[position] = statement.Placement != 0 && hasSuperseded(statement)
	}
	// An earlier erasure may have failed on the disk.
	return remains, h.options.Store.GetKeyTable().Flush()
}

// omitProtected removes the statements on shares whose rows a restore protects. Even an old key block stays: the groups that an
// extent has left since the restore have the further rows only in that generation. The cached map may be from before the restore.
func (h *Holder) omitProtected(ctx context.Context, statements []keyrenewal.Statement) []keyrenewal.Statement {
	// Without a map, every share with further rows is protected.
	var clusterMap *topology.Map
	isProtected := func(statement keyrenewal.Statement) bool {
		stored, _ := h.options.Store.Stat(statement.ID)
		return clusterMap.ProtectsRows(stored.Descriptor.UploadEpoch, stored.Length, statement.ShareLength)
	}
	if !slices.ContainsFunc(statements, isProtected) {
		return statements
	}
	refreshed, err := callCatalog(ctx, h.options.Catalog.RefreshMap)
	if err == nil {
		clusterMap = refreshed
	}
	return slices.DeleteFunc(statements, isProtected)
}

// SelectErasable returns those of ids, which have moved to placement, that this server may erase in all generations. For a segment with
// a decision, a quorum with successor must have acknowledged one that is not below this server's, so that successor replaces it.
func (h *Holder) SelectErasable(ctx context.Context, placement topology.PlacementID, successor topology.ServerID, ids []segment.ID) (erasable []segment.ID) {
	if !h.options.Catalog.GetCachedMap().MayHaveGenerations() && !slices.ContainsFunc(ids, h.options.Store.GetKeyTable().HasState) {
		return ids
	}
	statements, err := h.fetchDecisions(ctx, ids)
	successorIndex, exists := h.options.Credentials.GetConfig().GetShareIndex(successor)
	if err != nil || !exists {
		return nil
	}
	isLatest := func(statement keyrenewal.Statement) bool {
		return h.generations.GetDecision(statement.ID).Number <= statement.Decision.Number
	}
	var decided []keyrenewal.Statement
	for _, statement := range splitByPlacement(statements)[placement] {
		if statement.Decision.Number != 0 {
			decided = append(decided, statement)
		} else if isLatest(statement) {
			erasable = append(erasable, statement.ID)
		}
	}
	for chunk := range slices.Chunk(decided, keyrenewal.MaxBatchLength) {
		for _, statement := range h.selectAcknowledged(ctx, chunk, mrlrc.NewShareSet(successorIndex)) {
			if isLatest(statement) {
				erasable = append(erasable, statement.ID)
			}
		}
	}
	return erasable
}
