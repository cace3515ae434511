package repair

import (
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/entropy"
	"github.com/tinmoor/coset/internal/mrlrc"
	"github.com/tinmoor/coset/internal/repair/throttle"
	"github.com/tinmoor/coset/internal/topology"
)

// dealDataPads draws uniformly random words of C(k) and sends each helper and target its own index's symbols.
func (a *attempt) dealDataPads(ctx context.Context) error {
	storage, words := allocateSlices(len(a.plan.receivers), a.plan.dealtBytes)
	defer eraseBuffer(storage)
	sampler := a.plan.code.NewSampler(a.plan.helperIndexes.Union(a.plan.targetIndexes))
	err := a.pacer.runStep(ctx, throttle.Compute, len(storage.Bytes), func() error {
		return sampler.Sample(words, a.participant.options.Entropy)
	})
	if err != nil {
		return err
	}
	return a.sendSymbols(ctx, KindDataPad, a.plan.receivers, words)
}

// dealKeyPads draws words of C(k) that are uniformly random at this helper and those before it in Plan.Helpers, and
// zero at the later ones. The word of the last helper outside an adversary's set is then random at all the helpers
// outside it, which is all that the pad needs; see docs/secrecy.md.
func (a *attempt) dealKeyPads(ctx context.Context) error {
	receivers := a.plan.listKeyReceivers(a.self)
	helperCount := len(receivers) - len(a.plan.targets)
	matrix, err := a.plan.selectRepairColumns(receivers[:helperCount])
	if err != nil {
		return err
	}
	storage, words := allocateSlices(len(receivers), a.plan.KeyBytes)
	defer eraseBuffer(storage)
	err = a.pacer.runStep(ctx, throttle.Compute, len(storage.Bytes), func() error {
		return entropy.FillBuffers(a.participant.options.Entropy, words[:helperCount])
	})
	if err != nil {
		return err
	}
	matrix.Apply(words[helperCount:], words[:helperCount])
	return a.sendSymbols(ctx, KindKeyPad, receivers, words)
}

// listKeyReceivers returns the helpers up to helper, and then the targets.
func (p *validPlan) listKeyReceivers(helper topology.ServerID) []topology.ServerID {
	return slices.Concat(p.Helpers[:slices.Index(p.Helpers, helper)+1], p.targets)
}

// listKeyDealers returns the helpers from receiver on, or all of them for a target.
func (p *validPlan) listKeyDealers(receiver topology.ServerID) []topology.ServerID {
	return p.Helpers[max(0, slices.Index(p.Helpers, receiver)):]
}

// extractPad returns this server's symbols of the job's pads: key blocks first, then data blocks.
//
// The key pad is the sum of the helpers' words. The data pads are the extractor's outputs, which the exposed dealers do not determine.
func (a *attempt) extractPad(ctx context.Context) (*buffer.Buffer, error) {
	plan := a.plan
	keySum, err := a.inboxes[KindKeyPad].wait(ctx)
	if err != nil {
		return nil, err
	}
	dataWords, err := a.inboxes[KindDataPad].wait(ctx)
	if err != nil {
		return nil, err
	}
	pad := buffer.Get(plan.KeyBytes + plan.padCount*plan.dealtBytes)
	if plan.KeyBytes > 0 {
		copy(pad.Bytes, keySum[0])
	}
	if plan.DataBytes > 0 {
		extractor := mrlrc.NewExtractor(len(plan.Dealers), len(plan.Dealers)-plan.padCount)
		extractor.Apply(splitBytes(pad.Bytes[plan.KeyBytes:], plan.padCount, plan.dealtBytes), dataWords)
	}
	a.inboxes[KindKeyPad].erase()
	a.inboxes[KindDataPad].erase()
	clear(pad.Bytes[a.getJobBytes():])
	pad.Bytes = pad.Bytes[:a.getJobBytes()]
	return pad, nil
}
