package repair

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
)

// A processing node sends minForwardedSumCount masked values at once, or as many as fit in forwardedBytes. Few make them
// arrive one after the other, and more than one keeps the link busy while an acknowledgement is on its way.
const (
	minForwardedSumCount = 2
	forwardedBytes       = 2 << 20
)

// contributeShares reads a holder's ranges. A helper of targets then sends share + pad to its group's processing node.
func (a *attempt) contributeShares(ctx context.Context) error {
	a.ranges = buffer.Get(a.getJobBytes())
	if err := a.readShares(ctx); err != nil || !a.isHelper || len(a.plan.targets) == 0 {
		return err
	}
	pad, err := a.extractPad(ctx)
	if err != nil {
		return err
	}
	defer eraseBuffer(pad)
	gf64.Add(pad.Bytes, a.ranges.Bytes)
	processor := a.plan.Processors[findProcessor(a.plan.Processors, a.self.Group)]
	return a.sendSymbols(ctx, KindBlindedShare, []topology.ServerID{processor}, [][]byte{pad.Bytes})
}

// aggregateShares combines the group's blinded shares into one masked value per target.
func (a *attempt) aggregateShares(ctx context.Context) error {
	plan := a.plan
	matrix, err := plan.selectColumns(listGroupMembers(plan.helpers, a.self.Group), plan.targetIndexes)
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
	return a.forwardSums(ctx, sums)
}

// forwardSums adds the previous processing node's value to each of sums as it arrives, and passes it on at once. So all
// links of a job's path work at the same time, and a job takes about as long as one hop instead of four.
func (a *attempt) forwardSums(ctx context.Context, sums [][]byte) error {
	defer a.inboxes[KindPartialSum].erase()
	sends, sendContext := errgroup.WithContext(ctx)
	sends.SetLimit(max(minForwardedSumCount, forwardedBytes/a.getJobBytes()))
	for position, sum := range sums {
		partialSum, err := a.inboxes[KindPartialSum].waitForMessage(sendContext, position)
		if err != nil {
			// The sends borrow sums. If one has failed, err is its error.
			_ = sends.Wait()
			return err
		}
		if partialSum != nil {
			gf64.Add(sum, partialSum)
		}
		receiver, delivery := a.plan.targets[position], Delivery{Job: a.id, Run: a.runID, Kind: KindAggregate}
		if next := a.processorPosition + 1; a.plan.IsForwarded && next < len(a.plan.Processors) {
			receiver, delivery.Kind, delivery.Position = a.plan.Processors[next], KindPartialSum, position
		}
		sends.Go(func() error { return a.sendMessage(sendContext, receiver, delivery, sum) })
	}
	return sends.Wait()
}

// selectColumns returns the columns of the repair matrix for indexes that belong to helpers, in their order.
func (p *validPlan) selectColumns(helpers []topology.ServerID, indexes mrlrc.ShareSet) (*gf64.Matrix, error) {
	rows, err := p.code.GetRepairCoefficients(p.helperIndexes, indexes)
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

// unblindShares removes the pad from the sum of the masked values.
func (a *attempt) unblindShares(ctx context.Context) (err error) {
	if a.ranges, err = a.extractPad(ctx); err != nil {
		return err
	}
	aggregateSum, err := a.inboxes[KindAggregate].wait(ctx)
	if err != nil {
		return err
	}
	gf64.Add(a.ranges.Bytes, aggregateSum[0])
	a.inboxes[KindAggregate].erase()
	return nil
}
