package repair

import (
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/repair/throttle"
	"github.com/tinmoor/coset/internal/topology"
)

// words holds a dealer's symbols by share index. The other indexes have nil.
type words [][]byte

// drawFunc fills the symbols at indexes with words of C(k).
type drawFunc func(symbols words, indexes mrlrc.ShareSet) error

// dealDataWords deals uniformly random words of C(k): a dealer's for the pads, and a mask dealer's for the mask.
func (a *attempt) dealDataWords(ctx context.Context) error {
	var padReceivers, maskReceivers []topology.ServerID
	if slices.Contains(a.plan.Dealers, a.self) {
		padReceivers = a.plan.receivers
	}
	if slices.Contains(a.plan.maskDealers, a.self) {
		maskReceivers = a.plan.members
	}
	draw := func(symbols words, indexes mrlrc.ShareSet) error {
		return a.plan.code.NewSampler(indexes).Sample(symbols.selectIndexes(indexes), a.participant.options.Entropy)
	}
	return a.dealWords(ctx, KindDataPad, a.plan.laneBytes, padReceivers, maskReceivers, draw)
}

// dealKeyWords deals words of C(k) that are uniformly random at the helper of this server's index and those before it in
// Plan.Helpers, and zero at the later ones. The word of the last index outside an adversary's set is then random at all the
// helpers outside it, which is all that a pad or mask needs; see docs/secrecy.md.
func (a *attempt) dealKeyWords(ctx context.Context) error {
	plan := a.plan
	helpers := plan.Helpers[:slices.Index(plan.keyDealers, a.self)+1]
	padReceivers, maskReceivers := plan.listKeyReceivers(a.self)
	draw := func(symbols words, indexes mrlrc.ShareSet) error {
		inputs, dependent := make([][]byte, len(helpers)), indexes
		for position, index := range plan.memberIndexes[:len(helpers)] {
			inputs[position] = symbols[index]
			dependent.Remove(index)
		}
		matrix, err := plan.selectColumns(helpers, dependent)
		if err == nil {
			err = entropy.FillBuffers(a.participant.options.Entropy, inputs)
		}
		if err == nil {
			matrix.Apply(symbols.selectIndexes(dependent), inputs)
		}
		return err
	}
	return a.dealWords(ctx, KindKeyPad, plan.KeyBytes, padReceivers, maskReceivers, draw)
}

// dealWords draws a pad of padBytes bytes for padReceivers, if the job has targets, and an independent mask for
// maskReceivers, which is empty or contains padReceivers. It sends each server only its own index's symbols, in one message.
func (a *attempt) dealWords(ctx context.Context, padKind Kind, padBytes int, padReceivers, maskReceivers []topology.ServerID,
	draw drawFunc) error {
	plan, receivers, trailerBytes := a.plan, maskReceivers, maskBytes
	if len(plan.targets) == 0 {
		padReceivers, padBytes = nil, 0
	}
	if len(maskReceivers) == 0 {
		receivers, trailerBytes = padReceivers, 0
	}
	padIndexes, maskIndexes := plan.config.GetShareIndexes(padReceivers), plan.config.GetShareIndexes(maskReceivers)
	storage := buffer.Get(padIndexes.Count()*padBytes + maskIndexes.Count()*maskBytes)
	defer eraseBuffer(storage)
	shareCount := plan.config.CountShares()
	pads, masks, messages := make(words, shareCount), make(words, shareCount), make(words, shareCount)
	remaining := storage.Bytes
	for index := range padIndexes.Union(maskIndexes).All() {
		length := 0
		if padIndexes.Has(index) {
			length = padBytes
		}
		messages[index], remaining = remaining[:length+trailerBytes], remaining[length+trailerBytes:]
		pads[index], masks[index] = messages[index][:length], messages[index][length:]
	}
	start := time.Now()
	err := a.pacer.runStep(ctx, throttle.Compute, len(storage.Bytes), func() (err error) {
		if !padIndexes.IsEmpty() {
			err = draw(pads, padIndexes)
		}
		if !maskIndexes.IsEmpty() && err == nil {
			err = draw(masks, maskIndexes)
		}
		return err
	})
	if err != nil {
		return err
	}
	a.slowestStep.recordStep(a.self, start)
	return a.sendMessages(ctx, receivers, func(position int) (Delivery, []byte) {
		index, _ := plan.config.GetShareIndex(receivers[position])
		if slices.Contains(padReceivers, receivers[position]) {
			return Delivery{Kind: padKind}, messages[index]
		}
		return Delivery{Kind: maskKinds[padKind]}, masks[index]
	})
}

// maskKinds maps the kind of a pad to that of the mask that its message may carry.
var maskKinds = map[Kind]Kind{KindKeyPad: KindKeyMask, KindDataPad: KindDataMask}

// selectIndexes returns the symbols at indexes, in ascending order.
func (w words) selectIndexes(indexes mrlrc.ShareSet) (selected [][]byte) {
	for index := range indexes.All() {
		selected = append(selected, w[index])
	}
	return selected
}
