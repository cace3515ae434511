package renewal

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/repair/repairtest"
)

// observeRun returns the symbols that an adversary sees of one run, and then those of the key. It holds the indexes of before in the
// parent and those of after in the child, and sees all projections. The nonces are fixed, so that every call applies one linear map.
func (r *testRun) observeRun(before, after mrlrc.ShareSet, changeMessages func([][]byte)) (symbols []uint64) {
	rand.Read(r.keys)
	r.parents = r.encodeKeys(r.keys)
	r.bindMembers(func(member *run) { member.nonce = Hash{} })
	during, view := before.Intersect(after), []byte(nil)
	r.exchange(Deal, func(sender *run) [][]byte {
		messages, err := sender.dealWords(entropy.New(nil))
		require.NoError(r.t, err)
		changeMessages(messages)
		for receiver, message := range messages {
			if during.Has(sender.shareIndex) || during.Has(receiver) {
				view = append(view, message...)
			}
		}
		return messages
	})
	for index, member := range r.members {
		projections, err := member.computeProjections(make([]Hash, len(r.members)))
		require.NoError(r.t, err)
		if view = append(view, projections...); before.Has(index) {
			view = append(view, member.parents...)
		}
		if gf64.Add(member.parents, member.sum[:len(member.parents)]); after.Has(index) {
			view = append(view, member.parents...)
		}
	}
	for symbol := range slices.Chunk(append(view, r.keys...), gf64.SymbolSize) {
		symbols = append(symbols, binary.LittleEndian.Uint64(symbol))
	}
	return symbols
}

// countLeakedSymbols samples runs until their span is complete. A combination of key symbols is hidden if two runs differ only in it.
func (r *testRun) countLeakedSymbols(before, after mrlrc.ShareSet, changeMessages func([][]byte)) int {
	keySymbolCount := len(r.keys) / gf64.SymbolSize
	var view gf64.Basis
	hidden := gf64.Basis{PivotWidth: keySymbolCount}
	for dependentCount := 0; dependentCount < 2*keySymbolCount; {
		symbols := r.observeRun(before, after, changeMessages)
		if view.PivotWidth = len(symbols) - keySymbolCount; !view.Insert(symbols) {
			hidden.Insert(symbols[view.PivotWidth:])
			dependentCount++
		}
	}
	return keySymbolCount - hidden.GetRank()
}

func TestProjectionsAndSharesBelowRankHideTheKey(t *testing.T) {
	r := newTestRun(t, repairtest.NewSmallConfig(5), 1, 14)
	dealers, others := r.plan.Dealers, r.plan.Members.Subtract(mrlrc.NewShareSet(r.plan.Dealers...)).ListIndexes()
	// The adversary has the last dealer during the run, whose word is the most random.
	before := mrlrc.NewShareSet(dealers[1:]...)
	after := r.config.Shape.SelectIndependent(slices.Concat(dealers[11:], dealers[:1], others, dealers), 13)
	require.Zero(t, r.countLeakedSymbols(before, after, func([][]byte) {}))
	for name, offset := range map[string]int{"subcode": keyBytes, "parent": keyBytes + maskBytes} {
		require.Equal(t, weightVectorCount, r.countLeakedSymbols(before, after, func(messages [][]byte) {
			for _, message := range messages {
				if message != nil {
					clear(message[offset:][:maskBytes])
				}
			}
		}), "the control without the %s mask", name)
	}
}
