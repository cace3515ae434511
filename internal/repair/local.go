package repair

import (
	"context"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/repair/throttle"
	"github.com/tinmoor/coset/internal/topology"
)

// A local job is a secure sum: the lost share is the sum of the group's other shares. Each helper splits its share among
// all slots, each slot adds what it gets, and the target combines those sums. See "Local repair" in docs/secrecy.md.

// resolveLocalPlan checks a plan whose members are in one group. Its helpers determine its target, so they are the whole group.
func (p *validPlan) resolveLocalPlan() error {
	if len(p.Targets) != 1 || len(p.Witnesses)+len(p.Processors)+len(p.Dealers) > 0 || p.IsReplacement {
		return newPlanError("one group cannot check its shares; expected one target, and no witness, processing node, dealer or replacement")
	}
	if expected := p.config.GetLocalRepairThreshold(); p.Threshold != expected {
		return newPlanError("threshold %d; configuration %d has %d", p.Threshold, p.config.Serial, expected)
	}
	return nil
}

// createLocalInboxes is createInboxes for a local job.
func (a *attempt) createLocalInboxes() {
	a.layout = newLaneLayout(a)
	messageBytes := a.layout.getMessageBytes()
	var slots []topology.ServerID
	if a.isTarget {
		slots = a.plan.receivers
	} else {
		a.reservedBytes += len(a.plan.receivers) * messageBytes
	}
	for kind := range a.inboxes {
		a.inboxes[kind] = newInbox(nil, 0, 0)
	}
	a.inboxes[KindPackedShare], a.inboxes[KindPackedSum] = newInbox(a.plan.helpers, 1, messageBytes), newInbox(slots, 1, messageBytes)
	a.inboxes[KindPackedShare].enableSum()
	a.reservedBytes += a.getJobBytes() + a.layout.getLaneBytes()
}

// splitShares sends each slot its values of fresh polynomials that carry this helper's ranges. plan.receivers is in the order
// of slots, and the transport checks each receiver's slot in its certificate.
func (a *attempt) splitShares(ctx context.Context) error {
	a.ranges = buffer.Get(a.getJobBytes())
	if err := a.readShares(ctx); err != nil {
		return err
	}
	storage, messages := allocateSlices(len(a.plan.receivers), a.layout.getMessageBytes())
	defer eraseBuffer(storage)
	err := a.pacer.runStep(ctx, throttle.Compute, len(storage.Bytes), func() error {
		lanes := buffer.Get(a.layout.getLaneBytes())
		defer lanes.Release()
		a.layout.visitRuns(a.ranges.Bytes, lanes.Bytes, func(inRanges, inLanes []byte) { copy(inLanes, inRanges) })
		return a.layout.visitParts(lanes.Bytes, messages, func(packing *mrlrc.Packing, lanes, values [][]byte) error {
			return packing.Split(values, lanes, a.participant.options.Entropy)
		})
	})
	if err != nil {
		return err
	}
	return a.sendSymbols(ctx, KindPackedShare, a.plan.receivers, messages)
}

// addValues sends the target the sum of the helpers' values at this slot.
func (a *attempt) addValues(ctx context.Context) error {
	sum, err := a.inboxes[KindPackedShare].wait(ctx)
	if err != nil {
		return err
	}
	return a.sendSymbols(ctx, KindPackedSum, a.plan.targets, sum)
}

// combineSums interpolates the target's ranges from the sums of all slots.
func (a *attempt) combineSums(ctx context.Context) error {
	sums, err := a.inboxes[KindPackedSum].wait(ctx)
	if err != nil {
		return err
	}
	a.ranges = buffer.Get(a.getJobBytes())
	return a.pacer.runStep(ctx, throttle.Compute, len(sums)*a.layout.getMessageBytes(), func() error {
		lanes := buffer.Get(a.layout.getLaneBytes())
		defer lanes.Release()
		err := a.layout.visitParts(lanes.Bytes, sums, func(packing *mrlrc.Packing, lanes, values [][]byte) error {
			packing.Combine(lanes, values)
			return nil
		})
		a.layout.visitRuns(a.ranges.Bytes, lanes.Bytes, func(inRanges, inLanes []byte) { copy(inRanges, inLanes) })
		return err
	})
}
