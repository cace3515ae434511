package repair

import (
	"context"
	"errors"
	"slices"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/gf64"
	"github.com/tinmoor/coset/internal/repair/throttle"
	"github.com/tinmoor/coset/internal/topology"
)

// blindShares sends share + pad to the group's processing node.
func (a *attempt) blindShares(ctx context.Context) error {
	shares := buffer.Get(a.getJobBytes())
	defer shares.Release()
	if err := a.pacer.runStep(ctx, throttle.Disk, len(shares.Bytes), func() error { return a.readShares(shares.Bytes) }); err != nil {
		return err
	}
	pad, err := a.extractPad(ctx)
	if err != nil {
		return err
	}
	defer eraseBuffer(pad)
	gf64.Add(pad.Bytes, shares.Bytes)
	processor := a.plan.Processors[findProcessor(a.plan.Processors, a.self.Group)]
	return a.sendSymbols(ctx, KindBlindedShare, []topology.ServerID{processor}, [][]byte{pad.Bytes})
}

// aggregateShares combines the group's blinded shares into one masked value per target.
func (a *attempt) aggregateShares(ctx context.Context) error {
	plan := a.plan
	matrix, err := plan.selectRepairColumns(listGroupMembers(plan.helpers, a.self.Group))
	if err != nil {
		return err
	}
	blindedShares, err := a.inboxes[KindBlindedShare].wait(ctx)
	if err != nil {
		return err
	}
	storage, sums := allocateSlices(len(plan.targets), a.getJobBytes())
	defer storage.Release()
	matrix.Apply(sums, blindedShares)
	a.inboxes[KindBlindedShare].erase()
	partialSums, err := a.inboxes[KindPartialSum].wait(ctx)
	if err != nil {
		return err
	}
	for position, partialSum := range partialSums {
		gf64.Add(sums[position], partialSum)
	}
	a.inboxes[KindPartialSum].erase()
	if next := a.processorPosition + 1; plan.IsForwarded && next < len(plan.Processors) {
		return a.sendSymbols(ctx, KindPartialSum, slices.Repeat(plan.Processors[next:next+1], len(sums)), sums)
	}
	return a.sendSymbols(ctx, KindAggregate, plan.targets, sums)
}

// selectRepairColumns returns the columns of the repair matrix that belong to helpers, in their order.
func (p *validPlan) selectRepairColumns(helpers []topology.ServerID) (*gf64.Matrix, error) {
	rows, err := p.code.GetRepairCoefficients(p.helperIndexes, p.targetIndexes)
	if err != nil {
		return nil, err
	}
	coefficients := make([]uint64, len(rows)*len(helpers))
	for position, helper := range helpers {
		column := slices.Index(p.helpers, helper)
		for rowIndex, row := range rows {
			coefficients[rowIndex*len(helpers)+position] = row[column]
		}
	}
	return gf64.NewMatrix(len(rows), len(helpers), coefficients), nil
}

// unblindShares removes the pad from the sum of the masked values and stores the result. A failure to store is
// reported in outcome, because it must not abort the other targets.
func (a *attempt) unblindShares(ctx context.Context, outcome *Outcome) error {
	shares, err := a.extractPad(ctx)
	if err != nil {
		return err
	}
	defer eraseBuffer(shares)
	aggregateSum, err := a.inboxes[KindAggregate].wait(ctx)
	if err != nil {
		return err
	}
	gf64.Add(shares.Bytes, aggregateSum[0])
	a.inboxes[KindAggregate].erase()
	return a.pacer.runStep(ctx, throttle.Disk, len(shares.Bytes), func() error {
		if err := a.storeShares(shares.Bytes); err != nil {
			*outcome = Outcome{Failure: err.Error(), HasMismatch: errors.Is(err, errcode.ErrCorrupt)}
		}
		return nil
	})
}
