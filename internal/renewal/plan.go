package renewal

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// validPlan is a Plan that satisfies rules 1, 2 and 5 for a batch, with the values that follow from the two.
type validPlan struct {
	Plan
	batch *keyrenewal.Batch
	// job hashes the plan and the batch, and so the segments, their parents and the number of the child.
	job Hash
	// code is C(k), and subcode C(k-1), whose words encode the key zero.
	code, subcode *mrlrc.Code
	// servers has the server of each share index.
	servers []topology.ServerID
}

func newPlanError(format string, arguments ...any) error {
	return errcode.New(errcode.Invalid, "invalid renewal plan: "+format, arguments...)
}

func validatePlan(config *topology.Config, plan *Plan, batch *keyrenewal.Batch) (*validPlan, error) {
	if batch.Number == 0 || batch.IsDecided || len(batch.Parents) == 0 {
		return nil, errcode.New(errcode.Stale, "placement %d has no pending generation", plan.Placement)
	}
	placement, dimension := topology.Placement{ID: plan.Placement, Groups: batch.Groups}, batch.Parents[0].Dimension
	if err := placement.Validate(config); err != nil {
		return nil, err
	}
	if err := keyrenewal.CheckBatchLength(len(batch.Parents)); err != nil {
		return nil, err
	}
	valid := &validPlan{Plan: *plan, batch: batch, job: computeHash("coset renewal plan v1", plan, batch), servers: placement.ListServers(config)}
	var err error
	if valid.code, err = config.GetCode(dimension); err != nil {
		return nil, err
	}
	if valid.subcode, err = mrlrc.GetCode(config.Shape, dimension-1, 1); err != nil {
		return nil, err
	}
	for position, parent := range batch.Parents {
		isRepeated := slices.ContainsFunc(batch.Parents[:position], func(other keyrenewal.Statement) bool { return other.ID == parent.ID })
		if isRepeated || parent.Dimension != dimension || parent.Decision.Generation.Dimension != 0 || parent.Decision.Number >= batch.Number {
			return nil, newPlanError("segment %s is repeated, has another dimension than %d, or has a decision after batch %d", parent.ID, dimension, batch.Number)
		}
	}
	if !plan.Members.Subtract(config.Shape.GetAllShares()).IsEmpty() || !config.SatisfiesWriteRule(plan.Members, dimension) {
		return nil, newPlanError("the members %v do not satisfy the write rule at dimension %d", plan.Members, dimension)
	}
	if len(plan.Dealers) != dimension || slices.ContainsFunc(plan.Dealers, func(index int) bool { return !plan.Members.Has(index) }) ||
		config.Shape.GetRank(mrlrc.NewShareSet(plan.Dealers...)) != dimension {
		return nil, newPlanError("the %d dealers are not members of rank %d", len(plan.Dealers), dimension)
	}
	return valid, nil
}

// listSenders returns the members from which the member of shareIndex gets a message in phase. A dealer's words are zero at the later dealers.
func (p *validPlan) listSenders(shareIndex int, phase Phase) mrlrc.ShareSet {
	if phase == Project {
		return p.Members
	}
	return mrlrc.NewShareSet(p.Dealers[max(0, slices.Index(p.Dealers, shareIndex)):]...)
}

func (p *validPlan) listServers(indexes mrlrc.ShareSet) (servers []topology.ServerID) {
	for index := range indexes.All() {
		servers = append(servers, p.servers[index])
	}
	return servers
}

func (p *validPlan) computeCommitment(shareIndex int, nonce Hash) Hash {
	return computeHash("coset renewal commitment v1", p.job, shareIndex, nonce)
}
