package repair

import (
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
)

// Each role waits for all its inputs. A sum that lacked one would give a target a combination of other indexes' shares.

// allocateRanges sets a.ranges, and returns its bytes followed by the zeros that fill the lanes.
func (a *attempt) allocateRanges() (padded []byte) {
	a.ranges = buffer.Get(max(a.getJobBytes(), a.plan.getPaddedBytes()))
	padded, a.ranges.Bytes = a.ranges.Bytes, a.ranges.Bytes[:a.getJobBytes()]
	clear(padded[a.getJobBytes():])
	return padded
}

// contributeShares reads a holder's ranges. A helper of targets then sends each blinded lane to that lane's processing node.
func (a *attempt) contributeShares(ctx context.Context) error {
	plan, padded := a.plan, a.allocateRanges()
	if err := a.readShares(ctx); err != nil || !a.isHelper || len(plan.targets) == 0 {
		return err
	}
	blinded := padded
	if a.isChecked() {
		// The check needs the ranges.
		storage := buffer.Get(len(padded))
		defer storage.Release()
		blinded = storage.Bytes
	}
	defer clear(blinded)
	if err := a.addPads(ctx, blinded, padded[:plan.KeyBytes], plan.splitLanes(padded)); err != nil {
		return err
	}
	messages := plan.splitMessages(blinded)
	return a.sendSymbols(ctx, KindBlindedShare, listGroupMembers(plan.Processors, a.self.Group), messages)
}

// addPads sets output to keys and lanes plus this server's symbols of their pads, which blinds or unblinds them.
//
// The key's pad is the sum of the key dealers' words. That of a lane is a row of a Cauchy matrix times the dealers' words.
func (a *attempt) addPads(ctx context.Context, output, keys []byte, lanes [][]byte) error {
	keySum, err := a.inboxes[KindKeyPad].wait(ctx)
	if err != nil {
		return err
	}
	dealtWords, err := a.inboxes[KindDataPad].wait(ctx)
	if err != nil {
		return err
	}
	if len(keys) > 0 {
		copy(output, keys)
		gf64.Add(output[:len(keys)], keySum[0])
	}
	if a.plan.DataBytes > 0 {
		extractor := mrlrc.NewExtractor(len(lanes)+len(dealtWords), len(dealtWords))
		a.inboxes[KindDataPad].applyAndErase(extractor, a.plan.splitLanes(output), slices.Concat(lanes, dealtWords))
	}
	a.inboxes[KindKeyPad].erase()
	return nil
}

// processLane combines the group's blinded shares of one lane into masked values for the targets. It sends them to the lane's
// collector, or in a local job to the target.
func (a *attempt) processLane(ctx context.Context) error {
	plan := a.plan
	storage, _, err := a.combineBlindedShares(ctx, plan.getSumCount())
	if err != nil {
		return err
	}
	defer eraseBuffer(storage)
	if plan.isLocal {
		return a.sendSymbols(ctx, KindAggregate, plan.targets, [][]byte{storage.Bytes})
	}
	return a.sendSymbols(ctx, KindPartialSum, plan.Collectors[plan.getProcessorLane(a.self):][:1], [][]byte{storage.Bytes})
}

// combineBlindedShares returns this group's masked value for each of the first targetCount targets, and their buffer.
func (a *attempt) combineBlindedShares(ctx context.Context, targetCount int) (*buffer.Buffer, [][]byte, error) {
	plan := a.plan
	matrix, err := plan.selectColumns(listGroupMembers(plan.helpers, a.self.Group), plan.config.GetShareIndexes(plan.targets[:targetCount]))
	if err != nil {
		return nil, nil, err
	}
	blindedShares, err := a.inboxes[KindBlindedShare].wait(ctx)
	if err != nil {
		return nil, nil, err
	}
	if a.inboxes[KindBlindedShare].isSummed {
		return a.inboxes[KindBlindedShare].takeSum(), blindedShares, nil
	}
	storage, sums := allocateSlices(targetCount, len(blindedShares[0]))
	a.inboxes[KindBlindedShare].applyAndErase(matrix, sums, blindedShares)
	return storage, sums, nil
}

// collectLane adds the helping groups' masked values of one lane, and sends each target the symbols at its own index.
func (a *attempt) collectLane(ctx context.Context) error {
	plan := a.plan
	total, err := a.inboxes[KindPartialSum].wait(ctx)
	if err != nil {
		return err
	}
	defer a.inboxes[KindPartialSum].erase()
	sums := splitBytes(total[0], plan.getSumCount(), len(total[0])/plan.getSumCount())
	if plan.hasParityTarget() {
		parity := buffer.Get(len(sums[0]))
		defer eraseBuffer(parity)
		gf64.Sum(parity.Bytes, sums)
		sums = append(sums, parity.Bytes)
	}
	return a.sendSymbols(ctx, KindAggregate, plan.targets, sums)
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

// unblindShares removes the pads from the lanes that a target has received.
func (a *attempt) unblindShares(ctx context.Context) error {
	lanes, err := a.inboxes[KindAggregate].wait(ctx)
	if err != nil {
		return err
	}
	defer a.inboxes[KindAggregate].erase()
	padded, keys := a.allocateRanges(), lanes[0][:a.plan.KeyBytes]
	defer clear(padded[a.getJobBytes():])
	lanes[0] = lanes[0][len(keys):]
	return a.addPads(ctx, padded, keys, lanes)
}
