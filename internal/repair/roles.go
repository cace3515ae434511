package repair

import (
	"context"
	"errors"
	"slices"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/gf64"
	"github.com/tinmoor/coset/internal/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
)

// dealPads draws uniformly random words of C(k) and sends each helper and target its own index's symbols.
func (a *attempt) dealPads(ctx context.Context, kind Kind, length int) error {
	indexes := a.plan.helperIndexes.Union(a.plan.targetIndexes)
	if err := a.admitWork(ctx, kind, work{cpuSeconds: float64(a.plan.code.GetColumnRank(indexes)*length) * entropyByteCost}); err != nil {
		return err
	}
	storage, words := allocateSlices(len(a.plan.receivers), length)
	defer eraseBuffer(storage)
	sampler := a.plan.code.NewSampler(indexes)
	if err := sampler.Sample(words, a.participant.options.Entropy); err != nil {
		return err
	}
	if kind == KindKeyPad {
		a.reserveKeyPadReplies(words)
	}
	return a.sendSymbols(ctx, kind, a.plan.receivers, words)
}

// extractPad returns this server's symbols of the job's pads: key blocks first, then data blocks.
//
// The key pad is the sum of all helpers' words, which no proper subset of the helpers knows. The data pads are the
// extractor's outputs, which no RandomCount dealers know.
func (a *attempt) extractPad(ctx context.Context) (*buffer.Buffer, error) {
	plan := a.plan
	keyWords, err := a.inboxes[KindKeyPad].wait(ctx)
	if err != nil {
		return nil, err
	}
	dataWords, err := a.inboxes[KindDataPad].wait(ctx)
	if err != nil {
		return nil, err
	}
	pad := buffer.Get(plan.KeyBytes + plan.padCount*plan.dealtBytes)
	if plan.KeyBytes > 0 {
		gf64.Sum(pad.Bytes[:plan.KeyBytes], keyWords)
	}
	if plan.DataBytes > 0 {
		extractor := mrlrc.NewExtractor(len(plan.Dealers), plan.code.GetRandomCount())
		extractor.Apply(splitBytes(pad.Bytes[plan.KeyBytes:], plan.padCount, plan.dealtBytes), dataWords)
	}
	a.inboxes[KindKeyPad].erase()
	a.inboxes[KindDataPad].erase()
	clear(pad.Bytes[a.getJobBytes():])
	pad.Bytes = pad.Bytes[:a.getJobBytes()]
	return pad, nil
}

// blindShares sends share + pad to the group's processing node.
func (a *attempt) blindShares(ctx context.Context) error {
	if err := a.admitWork(ctx, KindBlindedShare, a.getDiskWork()); err != nil {
		return err
	}
	shares := buffer.Get(a.getJobBytes())
	defer shares.Release()
	if err := a.readShares(shares.Bytes); err != nil {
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
	matrix, err := a.getGroupMatrix()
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

// getGroupMatrix returns the columns of the repair matrix that belong to this group's helpers.
func (a *attempt) getGroupMatrix() (*gf64.Matrix, error) {
	rows, err := a.plan.code.GetRepairCoefficients(a.plan.helperIndexes, a.plan.targetIndexes)
	if err != nil {
		return nil, err
	}
	var coefficients []uint64
	for _, row := range rows {
		for column, helper := range a.plan.helpers {
			if helper.Group == a.self.Group {
				coefficients = append(coefficients, row[column])
			}
		}
	}
	return gf64.NewMatrix(len(rows), len(coefficients)/len(rows), coefficients), nil
}

// unblindShares removes the pad from the sum of the masked values and stores the result. A failure to store is
// reported in outcome, because it must not abort the other targets.
func (a *attempt) unblindShares(ctx context.Context, outcome *Outcome) error {
	shares, err := a.extractPad(ctx)
	if err != nil {
		return err
	}
	defer eraseBuffer(shares)
	aggregates, err := a.inboxes[KindAggregate].wait(ctx)
	if err != nil {
		return err
	}
	for _, aggregate := range aggregates {
		gf64.Add(shares.Bytes, aggregate)
	}
	a.inboxes[KindAggregate].erase()
	if err := a.admitWork(ctx, KindAggregate, a.getDiskWork()); err != nil {
		return err
	}
	if err := a.storeShares(shares.Bytes); err != nil {
		*outcome = Outcome{Failure: err.Error(), HasMismatch: errors.Is(err, errcode.ErrCorrupt)}
	}
	return nil
}
