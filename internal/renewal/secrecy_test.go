package renewal

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
)

// adversary holds the indexes of before in the parent and those of after in the child, and the servers of both during the run.
// It sees all projections, and all messages of exposedDealers.
type adversary struct {
	before, after  mrlrc.ShareSet
	exposedDealers []topology.ServerID
	// clearedMask, unless 0, is 1 or 2 for the mask that the dealers omit.
	clearedMask int
}

// observeRun returns the symbols that a sees of one run, and those of the secrets. The nonces are fixed, so every call applies one linear map.
func (r *testRun) observeRun(a *adversary) (symbols []uint64, secretCount int) {
	r.secrets, r.parents = r.encodeRandomSecrets()
	during, view := a.before.Intersect(a.after), []byte(nil)
	children := r.execute(true, func(sender *run, phase Phase, messages [][]byte) {
		for receiver, message := range messages {
			if phase == Deal && a.clearedMask > 0 && message != nil {
				clear(message[r.plan.wordBytes+(a.clearedMask-1)*maskBytes:][:maskBytes])
			}
			if phase == Project || during.Has(sender.shareIndex) || during.Has(receiver) || slices.Contains(a.exposedDealers, sender.self) {
				view = append(view, message...)
			}
		}
	})
	for index := range a.before.All() {
		view = append(view, r.parents[index]...)
	}
	for index := range a.after.All() {
		view = append(view, children[index]...)
	}
	secrets := slices.Concat(r.secrets...)
	for symbol := range slices.Chunk(append(view, secrets...), gf64.SymbolSize) {
		symbols = append(symbols, binary.LittleEndian.Uint64(symbol))
	}
	return symbols, len(secrets) / gf64.SymbolSize
}

// countLeakedSymbols samples runs until their span is complete. A change of the secrets is hidden if two runs differ only in it.
func (r *testRun) countLeakedSymbols(a adversary) int {
	var view, hidden gf64.Basis
	for {
		symbols, secretCount := r.observeRun(&a)
		view.PivotWidth, hidden.PivotWidth = len(symbols)-secretCount, secretCount
		if !view.Insert(symbols) && !hidden.Insert(symbols[view.PivotWidth:]) {
			return secretCount - hidden.GetRank()
		}
	}
}

func TestRunHidesTheKeyFromRankBelowK(t *testing.T) {
	config, batch := repairtest.NewSmallConfig(5), newBatch(1, 14, 0)
	r := newTestRun(t, config, batch, newPlan(config, batch))
	dealers := r.plan.dealerIndexes
	// The adversary has the last dealers during the run, whose words are the most random.
	others := r.plan.Members.Subtract(mrlrc.NewShareSet(dealers...)).ListIndexes()
	a := adversary{before: mrlrc.NewShareSet(dealers[1:]...), after: config.Shape.SelectIndependent(slices.Concat(dealers[11:], dealers[:1], others, dealers), 13)}
	require.Zero(t, r.countLeakedSymbols(a))
	for a.clearedMask = 1; a.clearedMask <= 2; a.clearedMask++ {
		require.Equal(t, 2, r.countLeakedSymbols(a), "the control without mask %d", a.clearedMask)
	}
}

// The threshold of the small code is 2.
func TestRunHidesRowsFromTheThresholdInEachGeneration(t *testing.T) {
	config, batch := repairtest.NewSmallConfig(5), newBatch(1, 14, 24)
	plan := newPlan(config, batch)
	plan.Dealers = plan.Dealers[:5]
	r := newTestRun(t, config, batch, plan)
	a := adversary{before: mrlrc.NewShareSet(10, 11), after: mrlrc.NewShareSet(11, 20), exposedDealers: plan.Dealers[3:]}
	require.Zero(t, r.countLeakedSymbols(a))
	for name, control := range map[string]adversary{
		"a third dealer":  {before: a.before, after: a.after, exposedDealers: plan.Dealers[2:]},
		"no subcode mask": {before: a.before, after: a.after, clearedMask: 1},
		"no parent mask":  {before: a.before, after: a.after, clearedMask: 2},
	} {
		require.Positive(t, r.countLeakedSymbols(control), name)
	}
}
