package renewal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// surveyTimeout is the time after which a silent server counts as holding nothing.
	surveyTimeout = 5 * time.Second
	// maxBatchRowBytes ends a batch, per share index. One segment may exceed it. It bounds the extra space, and the work that a failure loses.
	maxBatchRowBytes = 128 << 20
)

var errInterrupted = errors.New("the placement has another coordinator, round or restore epoch, or its renewal is suspended")

// pass visits the index of one placement once. It keeps no state that a successor would need: the catalog has the batch and the due
// segments, and the holders have the rest.
type pass struct {
	*Driver
	state  *placementState
	config *topology.Config
	id     topology.PlacementID
	// renews, renewsRows and adopts select the work. hasBatch means that the catalog may have a batch of the placement.
	renews, renewsRows, adopts, hasBatch bool
	// adoptedSequence is the cursor of adoptionState.
	adoptedSequence uint64
	// firstErr is the first reason for which the pass has left work.
	firstErr error
}

// visitIndex returns nil only if no work is left. The index had reached lastSequence before the pass.
func (p *pass) visitIndex(ctx context.Context, lastSequence uint64) error {
	// A restored batch may be stuck until its segments are adopted.
	if err := p.finishBatch(ctx); err != nil {
		p.firstErr, p.renews = err, false
	}
	cursor, isAdopted := uint64(0), p.adopts
	if !p.renews {
		cursor = p.adoptedSequence
	}
	for isTruncated := p.renews || p.adopts; isTruncated; {
		page, err := callCatalog(ctx, func(ctx context.Context) (*catalog.IndexPage, error) {
			return p.options.Catalog.ListPlacementSegments(ctx, p.id, cursor, catalog.MaxSegmentBatchSize)
		})
		if err != nil {
			return err
		}
		if isTruncated = page.IsTruncated; len(page.Entries) > 0 {
			cursor = page.Entries[len(page.Entries)-1].Sequence
		}
		entries := slices.DeleteFunc(page.Entries, func(entry catalog.IndexEntry) bool {
			return (!p.renews || !entry.IsKeyDue && !entry.AreRowsDue) && (!p.adopts || entry.Sequence <= p.adoptedSequence || entry.Descriptor.UploadEpoch >= p.state.restoreEpoch)
		})
		for len(entries) > 0 {
			chunk := p.takeChunk(&entries)
			isDecided, err := p.visitChunk(ctx, chunk)
			if isAdopted = isAdopted && isDecided; err != nil {
				return err
			}
		}
		if !isTruncated {
			cursor = max(cursor, lastSequence) // Deleted entries may follow the last one.
		}
		if isAdopted {
			p.adoptedSequence = max(p.adoptedSequence, cursor)
		}
	}
	return p.firstErr
}

// takeChunk removes the first of entries, few enough for one batch.
func (p *pass) takeChunk(entries *[]catalog.IndexEntry) (chunk []catalog.IndexEntry) {
	count, rowBytes := 0, int64(0)
	for ; count < min(len(*entries), keyrenewal.MaxBatchLength) && rowBytes < maxBatchRowBytes; count++ {
		if entry := &(*entries)[count]; p.renewsRows && entry.AreRowsDue {
			rowBytes += entry.ShareLength
		}
	}
	chunk, *entries = (*entries)[:count], (*entries)[count:]
	return chunk
}

func callCatalog[Value any](ctx context.Context, call func(context.Context) (Value, error)) (Value, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return call(ctx)
}

func (p *pass) decideGenerations(ctx context.Context, ids []segment.ID) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return p.options.Catalog.DecideGenerations(ctx, p.id, ids)
}

// startBatch only ends the previous batch if ids is empty.
func (p *pass) startBatch(ctx context.Context, ids []segment.ID, renewsRows bool) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return p.options.Catalog.StartRenewalBatch(ctx, keyrenewal.StartRequest{Placement: p.id, Segments: ids, RenewsRows: renewsRows})
}

func (p *pass) fetchDecisions(ctx context.Context, ids []segment.ID) ([]keyrenewal.Statement, error) {
	return callCatalog(ctx, func(ctx context.Context) ([]keyrenewal.Statement, error) {
		return p.options.Catalog.GetDecisions(ctx, ids)
	})
}

func (p *pass) fetchBatch(ctx context.Context) (*keyrenewal.Batch, error) {
	return callCatalog(ctx, func(ctx context.Context) (*keyrenewal.Batch, error) {
		return p.options.Catalog.GetRenewalBatch(ctx, p.id)
	})
}

// findGenerations asks the live holders of the placement, unless this pass must end.
func (p *pass) findGenerations(ctx context.Context, statements []keyrenewal.Statement) ([]survey.Holdings, mrlrc.ShareSet, error) {
	clusterMap := p.options.Catalog.GetCachedMap()
	placement := p.findOwnPlacement(clusterMap, p.id)
	if placement == nil || clusterMap.RenewalRound != p.state.round || clusterMap.RestoreEpoch != p.state.restoreEpoch ||
		p.renews && (placement.Successor != 0 || clusterMap.Repair.Paused) {
		return nil, mrlrc.ShareSet{}, errInterrupted
	}
	servers := removeDownServers(clusterMap, survey.ListHolderServers(p.config, clusterMap, placement))
	holdings, answered := survey.FindGenerations(ctx, p.options.Client, servers, statements, surveyTimeout)
	return holdings, answered, ctx.Err()
}

// visitChunk completes what crashes and restores have left of earlier batches, and then renews the due ones of entries. isDecided
// means that each decision now names the generation that the holders have.
func (p *pass) visitChunk(ctx context.Context, entries []catalog.IndexEntry) (isDecided bool, err error) {
	statements := make([]keyrenewal.Statement, len(entries))
	for position := range entries {
		statements[position] = entries[position].MakeStatement(p.id)
	}
	holdings, answered, err := p.findGenerations(ctx, statements)
	if err != nil {
		return false, err
	}
	if hasChanges, err := p.settleLeftovers(ctx, statements, holdings); err != nil {
		return false, err
	} else if hasChanges {
		if statements, err = p.fetchDecisions(ctx, keyrenewal.ListIDs(statements)); err == nil {
			holdings, answered, err = p.findGenerations(ctx, statements)
		}
		if err != nil {
			return false, err
		}
	}
	isDecided = true
	groups := map[batchKey][]segment.ID{}
	for position := range statements {
		statement, held := &statements[position], &holdings[position]
		if statement.Placement != p.id {
			continue
		}
		if selected, isLost := held.SelectGeneration(p.config, statement); selected != statement.Decision.Generation ||
			isLost && !p.config.SatisfiesWriteRule(answered, statement.Dimension) {
			isDecided, p.firstErr = false, cmp.Or(p.firstErr, fmt.Errorf("too few holders of segment %s answer with its decided generation", statement.ID))
		} else if entry := &entries[position]; p.renews && (entry.IsKeyDue || entry.AreRowsDue) && p.hasProtectedRows(entry, held) {
			p.firstErr = cmp.Or(p.firstErr, fmt.Errorf("extent %s has rows that a newer backup may need, and is renewed only after coset admin release-lost-shares", statement.ID))
		} else if p.renews && (entry.IsKeyDue || entry.AreRowsDue) && p.options.HasFinding(statement.ID) {
			// Its check would fail the whole batch, and the erasure of its parent would destroy the evidence (rule 14).
			p.firstErr = cmp.Or(p.firstErr, fmt.Errorf("segment %s has wrong shares, and is renewed only after coset admin check --reported", statement.ID))
		} else if p.renews && (entry.IsKeyDue || entry.AreRowsDue && p.renewsRows) {
			key := batchKey{statement.Dimension, findCandidates(held, statement.Decision.Generation), entry.AreRowsDue && p.renewsRows}
			groups[key] = append(groups[key], statement.ID)
		} else if p.renews && entry.AreRowsDue {
			p.firstErr = cmp.Or(p.firstErr, errors.New("after a restore, rows are renewed only after coset admin release-lost-shares"))
		}
	}
	for key, ids := range groups {
		if err := p.renewSegments(ctx, key, ids); err != nil {
			return isDecided, err
		}
	}
	return isDecided, nil
}

// hasProtectedRows reports whether so many holders would keep the parent generation that the batch might not end, which would stop
// the renewal of the placement's other segments.
func (p *pass) hasProtectedRows(entry *catalog.IndexEntry, held *survey.Holdings) bool {
	otherHolders := p.config.Shape.GetAllShares().Subtract(held.Longer)
	return p.options.Catalog.GetCachedMap().ProtectsEpoch(entry.Descriptor.UploadEpoch) && !p.config.SatisfiesWriteRule(otherHolders, entry.Descriptor.Dimension)
}

// batchKey is what the segments of a batch have in common.
type batchKey struct {
	dimension  int
	candidates mrlrc.ShareSet
	renewsRows bool
}

// findCandidates returns the share indexes that would accept a run from parent.
func findCandidates(held *survey.Holdings, parent segment.Generation) mrlrc.ShareSet {
	candidates := held.Find(parent).Verified.Subtract(held.Open).Subtract(held.Ahead)
	for _, other := range held.Generations {
		if other.Generation != parent {
			candidates = candidates.Subtract(other.KeyHolders)
		}
	}
	return candidates
}

// settleLeftovers asks for a decision on each segment whose holders contradict the last one, and for the erasure of rejected generations.
func (p *pass) settleLeftovers(ctx context.Context, statements []keyrenewal.Statement, holdings []survey.Holdings) (hasChanges bool, err error) {
	var undecided, unerased []segment.ID
	for position := range statements {
		statement, held := &statements[position], &holdings[position]
		selected, _ := held.SelectGeneration(p.config, statement)
		if selected != statement.Decision.Generation || !held.Ahead.IsEmpty() ||
			len(held.Generations) > 0 && held.Generations[0].Generation.Number > statement.Decision.Number {
			undecided, unerased = append(undecided, statement.ID), append(unerased, statement.ID)
		} else if len(held.Generations) > 1 {
			unerased = append(unerased, statement.ID)
		}
	}
	if len(undecided) > 0 {
		if err := p.decideGenerations(ctx, undecided); err != nil {
			return false, err
		}
	}
	// The candidates of the next batch show whether this has succeeded.
	_ = p.eraseRejected(ctx, unerased)
	return len(unerased) > 0, nil
}

// renewSegments runs one batch, and repeats it while the coordinator has further members to leave out. It fails only if the pass must end.
func (p *pass) renewSegments(ctx context.Context, key batchKey, ids []segment.ID) error {
	if !p.config.SatisfiesWriteRule(key.candidates, key.dimension) {
		p.firstErr = cmp.Or(p.firstErr, fmt.Errorf("the %d servers with a closed and verified share of segment %s, in one generation, do not satisfy the write rule",
			key.candidates.Count(), ids[0]))
		return nil
	}
	runErr := errRejected
	for attemptCount := 0; errors.Is(runErr, errRejected) && attemptCount <= p.config.Shape.GroupSize; attemptCount++ {
		if err := p.startBatch(ctx, ids, key.renewsRows); err != nil {
			return err
		}
		batch, err := p.fetchBatch(ctx)
		if err != nil || batch.Number == 0 {
			return err
		}
		p.hasBatch, runErr = true, p.state.runBatch(ctx, p.id, batch, key.candidates)
		if err := p.finishBatch(ctx); err != nil {
			return err
		}
	}
	p.firstErr = cmp.Or(p.firstErr, runErr)
	return nil
}

// finishBatch has the catalog decide on the placement's batch, the holders erase what that rejects, and the catalog end the batch.
func (p *pass) finishBatch(ctx context.Context) error {
	if !p.hasBatch {
		return nil
	}
	batch, err := p.fetchBatch(ctx)
	if err != nil || batch.Number == 0 {
		p.hasBatch = err != nil
		return err
	}
	ids := keyrenewal.ListIDs(batch.Parents)
	if !batch.IsDecided {
		err = p.decideGenerations(ctx, ids)
	}
	if err == nil {
		err = p.eraseRejected(ctx, ids)
	}
	if err == nil {
		err = p.startBatch(ctx, nil, false)
	}
	p.hasBatch = err != nil
	return err
}

// eraseRejected fails if the servers that may still have a rejected generation of some segment have rank k.
func (p *pass) eraseRejected(ctx context.Context, ids []segment.ID) error {
	statements, err := p.fetchDecisions(ctx, ids)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, phaseTimeout)
	defer cancel()
	for placement, placed := range splitByPlacement(statements) {
		var servers []topology.ServerID
		// After this call the holders' own requests to each other need only a digest, and no query.
		acceptContext, cancel := context.WithTimeout(ctx, requestTimeout)
		AcknowledgeEndpoint.CallServers(acceptContext, p.options.Client, listLiveServers(p.config, p.options.Catalog.GetCachedMap(), placement),
			&AcknowledgeRequest{Statements: placed}, func(server topology.ServerID, _ *[]bool, err error) bool {
				if err == nil {
					servers = append(servers, server)
				}
				return true
			})
		cancel()
		erased := make([]mrlrc.ShareSet, len(placed))
		EraseEndpoint.CallServers(ctx, p.options.Client, servers, new(keyrenewal.ListIDs(placed)), func(server topology.ServerID, remains *[]bool, err error) bool {
			index, _ := p.config.GetShareIndex(server)
			for position := 0; err == nil && position < min(len(*remains), len(erased)); position++ {
				if !(*remains)[position] {
					erased[position].Add(index)
				}
			}
			return true
		})
		for position, statement := range placed {
			if remaining := p.config.Shape.GetAllShares().Subtract(erased[position]); p.config.Shape.GetRank(remaining) >= statement.Dimension {
				err = fmt.Errorf("%d servers may still have a rejected generation of segment %s", remaining.Count(), statement.ID)
			}
		}
	}
	return err
}
