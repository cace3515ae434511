package segment

import (
	"iter"

	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
)

// Two words of C(k) with the same key differ by a word of C(k - 1), so they agree on a rank of at most k - minDisputedCount.
const minDisputedCount = 2

// maxDisputedExcess is the highest rank beyond k at which 6 wrong key blocks can complete another word with the same key.
const maxDisputedExcess = 6 - minDisputedCount

// GetDisputedShares returns the shares of which RecoverRows could not tell whether their key block is right. Some of them are wrong.
func (d *Decoder) GetDisputedShares() mrlrc.ShareSet {
	if disputed := d.disputed.Load(); disputed != nil {
		return *disputed
	}
	return mrlrc.ShareSet{}
}

// keySearch finds the shares whose key blocks and row blocks authenticate together.
type keySearch struct {
	*recovery
	row rowBuffers
	// word is the sum of the compressed key blocks and row blocks at valid, because only a row can authenticate a key.
	word            []uint64
	valid, accepted mrlrc.ShareSet
}

// recoverKey stores the key of the first set of shares that authenticates row. It returns nil if there is none.
func (r *recovery) recoverKey(row rowBuffers, rowWord []uint64, validRows mrlrc.ShareSet) *keySearch {
	word, valid := r.compressBlocks(r.workspace.sliceShares(r.keyBlocks, 0, KeyBlockSize), keyBlockIndex, r.keyWeights)
	gf64.MulAdd(word, rowWord, 1)
	search := &keySearch{recovery: r, row: row, word: word, valid: valid.Intersect(validRows)}
	for consistent, key := range search.generateAuthenticSets() {
		search.accepted = consistent
		r.key.Store(key)
		return search
	}
	return nil
}

func (s *keySearch) generateAuthenticSets() iter.Seq2[mrlrc.ShareSet, *segmentKey] {
	return func(yield func(mrlrc.ShareSet, *segmentKey) bool) {
		for consistent := range s.code.SearchConsistentSets(s.word, s.valid) {
			if key, err := s.decodeKey(s.keyBlocks, consistent); err == nil && s.tryShares(key, s.row, consistent) && !yield(consistent, key) {
				return
			}
		}
	}
}

// recordWrongKeyBlocks adds the shares to wrong that are in no authentic set. The accepted set alone is no evidence: a row
// authenticates the key, but not the random symbols of the key blocks.
func (s *keySearch) recordWrongKeyBlocks() {
	suspects := s.valid.Subtract(s.accepted).Subtract(s.wrong)
	if suspects.Count() >= minDisputedCount && s.code.GetShape().GetRank(s.accepted) <= s.code.GetDimension()+maxDisputedExcess {
		// A failed attempt erases its output.
		s.row.plaintext = make([]byte, len(s.row.plaintext))
		defer clear(s.row.plaintext)
		var disputed mrlrc.ShareSet
		for other := range s.generateAuthenticSets() {
			disputed = disputed.Union(other.Subtract(s.accepted)).Union(s.accepted.Subtract(other))
			if suspects = suspects.Subtract(other); suspects.IsEmpty() {
				break
			}
		}
		s.disputed.Store(&disputed)
	}
	s.wrong = s.wrong.Union(suspects)
}
