package renewal

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

// validPlan is a Plan that satisfies rules 1, 2, 4 and 5 for a batch, with the values that follow from the two.
type validPlan struct {
	Plan
	batch *keyrenewal.Batch
	// job hashes the plan and the batch, and so the segments, their parents and the number of the child.
	job Hash
	// code is C(k). The words of subcode, C(k-1) for key blocks and C(12) for rows, encode zero.
	code, subcode *mrlrc.Code
	// servers has the server of each share index, and dealerIndexes the share index of each dealer of key blocks.
	servers       []topology.ServerID
	dealerIndexes []int
	// pieces is empty in a run for key blocks.
	pieces []piece
	// parentBytes is the length of a member's parents. The extractor turns the dealers' words, of wordBytes each, into at least that many.
	parentBytes, wordBytes int
	extractor              *gf64.Matrix
}

func newPlanError(format string, arguments ...any) error {
	return errcode.New(errcode.Invalid, "invalid renewal plan: "+format, arguments...)
}

func validatePlan(config *topology.Config, plan *Plan, batch *keyrenewal.Batch) (valid *validPlan, err error) {
	if batch.Number == 0 || batch.Number != plan.BatchNumber || batch.IsDecided || len(batch.Parents) == 0 {
		return nil, errcode.New(errcode.Stale, "generation %d is not pending at placement %d", plan.BatchNumber, plan.Placement)
	}
	placement, dimension := topology.Placement{ID: plan.Placement, Groups: batch.Groups}, batch.Parents[0].Dimension
	if err := placement.Validate(config); err != nil {
		return nil, err
	}
	if err := validateParents(batch); err != nil {
		return nil, err
	}
	if !plan.Members.Subtract(config.Shape.GetAllShares()).IsEmpty() || !config.SatisfiesWriteRule(plan.Members, dimension) {
		return nil, newPlanError("the members %v do not satisfy the write rule at dimension %d", plan.Members, dimension)
	}
	if len(plan.Dealers) > max(dimension, repair.MaxDealerCount) {
		return nil, newPlanError("%d dealers; the limit is %d", len(plan.Dealers), repair.MaxDealerCount)
	}
	for position, dealer := range plan.Dealers {
		if _, exists := config.GetShareIndex(dealer); !exists || slices.Contains(plan.Dealers[:position], dealer) {
			return nil, newPlanError("dealer %s is repeated, or is not in configuration %d", dealer, config.Serial)
		}
	}
	valid = &validPlan{Plan: *plan, batch: batch, job: computeHash("coset renewal plan v1", plan, batch), servers: placement.ListServers(config)}
	if valid.code, err = config.GetCode(dimension); err != nil {
		return nil, err
	}
	if plan.RowLength != 0 {
		return valid, valid.resolveRows(config)
	}
	return valid, valid.resolveKeys(config)
}

func validateParents(batch *keyrenewal.Batch) error {
	if err := keyrenewal.CheckBatchLength(len(batch.Parents)); err != nil {
		return err
	}
	for position, parent := range batch.Parents {
		isRepeated := slices.ContainsFunc(batch.Parents[:position], func(other keyrenewal.Statement) bool { return other.ID == parent.ID })
		if isRepeated || parent.Dimension != batch.Parents[0].Dimension || parent.Decision.Generation.Dimension != 0 || parent.Decision.Number >= batch.Number {
			return newPlanError("segment %s is repeated, has another dimension than the first, or has a decision after batch %d", parent.ID, batch.Number)
		}
		if err := segment.ValidateShareLength(parent.ShareLength); err != nil {
			return err
		}
	}
	return nil
}

func (p *validPlan) resolveKeys(config *topology.Config) (err error) {
	dimension := p.code.GetDimension()
	for _, dealer := range p.Dealers {
		if index := slices.Index(p.servers, dealer); p.Members.Has(index) {
			p.dealerIndexes = append(p.dealerIndexes, index)
		}
	}
	if len(p.Dealers) != dimension || config.Shape.GetRank(mrlrc.NewShareSet(p.dealerIndexes...)) != dimension {
		return newPlanError("the %d dealers are not members of rank %d", len(p.Dealers), dimension)
	}
	if p.batch.RenewsRows && p.RowOffset != countRowBytes(p.batch) || !p.batch.RenewsRows && (p.RowOffset != 0 || p.RowHash != segment.RunHash{}) {
		return newPlanError("the key blocks follow %d bytes of rows, which are not all that the batch renews", p.RowOffset)
	}
	p.parentBytes = len(p.batch.Parents) * keyBytes
	p.wordBytes, p.extractor = p.parentBytes, mrlrc.NewExtractor(dimension, dimension-1)
	p.subcode, err = mrlrc.GetCode(config.Shape, dimension-1, 1)
	return err
}

func (p *validPlan) resolveRows(config *topology.Config) (err error) {
	var length int64
	if p.pieces, length = listPieces(p.batch, p.RowOffset, min(p.RowLength, MaxRangeLength)); !p.batch.RenewsRows || length != p.RowLength {
		return newPlanError("%d bytes at offset %d are not up to %d bytes of whole blocks that the batch renews", p.RowLength, p.RowOffset, MaxRangeLength)
	}
	threshold := getThreshold(config, p.listServers(p.Members), p.Dealers)
	laneCount := len(p.Dealers) - threshold
	if laneCount < 1 {
		return newPlanError("the adversary can observe %d words, and there are only %d dealers", threshold, len(p.Dealers))
	}
	p.parentBytes = int(length)
	p.wordBytes = (p.parentBytes/gf64.SymbolSize + laneCount - 1) / laneCount * gf64.SymbolSize
	p.extractor = mrlrc.NewExtractor(len(p.Dealers), threshold)
	p.subcode, err = mrlrc.GetCode(config.Shape, config.RandomCount, 1)
	return err
}

func (p *validPlan) isForRows() bool { return len(p.pieces) > 0 }

// isReceiver reports whether the dealer at position sends to shareIndex. The words for key blocks are zero at the later dealers.
func (p *validPlan) isReceiver(position, shareIndex int) bool {
	return p.Members.Has(shareIndex) && (p.isForRows() || !slices.Contains(p.dealerIndexes[position+1:], shareIndex))
}

func (p *validPlan) listServers(indexes mrlrc.ShareSet) (servers []topology.ServerID) {
	for index := range indexes.All() {
		servers = append(servers, p.servers[index])
	}
	return servers
}

// listParticipants returns the members in ascending order of share index, and then the other dealers.
func (p *validPlan) listParticipants() []topology.ServerID {
	members := p.listServers(p.Members)
	return append(members, slices.DeleteFunc(slices.Clone(p.Dealers), func(dealer topology.ServerID) bool { return slices.Contains(members, dealer) })...)
}

// getMemoryBytes bounds the buffers of a participant: the words that it deals and gets, its parents and their sums.
func (p *validPlan) getMemoryBytes() int {
	return (p.Members.Count()+len(p.Dealers))*(p.wordBytes+projectionBytes) + 2*p.parentBytes
}

func (p *validPlan) computeCommitment(shareIndex int, nonce Hash) Hash {
	return computeHash("coset renewal commitment v1", p.job, shareIndex, nonce)
}

func (p *validPlan) computeRunID(commitments []Hash) Hash {
	return computeHash("coset renewal run v1", p.job, commitments)
}
