package segment

import (
	"slices"

	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
)

func (r *recovery) compressKeyBlocks() (word []uint64, valid mrlrc.ShareSet) {
	return r.compressBlocks(r.workspace.sliceShares(r.keyBlocks, 0, KeyBlockSize), keyBlockIndex, r.keyWeights)
}

// recoverKey searches for shares whose key blocks and row blocks authenticate together. It stores their key, and reports whether
// it has decoded row. Only a row can authenticate a key, so the search runs on the sum of the two words.
func (r *recovery) recoverKey(row rowBuffers, rowWord []uint64, validRows mrlrc.ShareSet) bool {
	word, valid := r.compressKeyBlocks()
	gf64.MulAdd(word, rowWord, 1)
	for consistent := range r.code.SearchConsistentSets(word, valid.Intersect(validRows)) {
		if key, err := r.decodeKey(r.keyBlocks, consistent); err == nil && r.tryShares(key, row, consistent) {
			r.key.Store(key)
			r.wrong = r.wrong.Union(r.code.FindDifferingShares(rowWord, consistent, validRows))
			return true
		}
	}
	return false
}

// CompareKeyBlocks returns the shares whose key blocks contradict those from which RecoverRows has taken the key. They are either all
// wrong or all disputed. A disputed share may be right, and others wrong instead: a row authenticates the key, but not the random
// symbols of its encoding. The shares of unverified count as wrong without proof, because repair may replace them anyway.
func (d *Decoder) CompareKeyBlocks(keyBlocks [][]byte, unverified mrlrc.ShareSet) (wrong, disputed mrlrc.ShareSet) {
	r, selected := newRecovery(d, keyBlocks), d.key.Load().selected
	defer r.workspace.release()
	word, valid := r.compressKeyBlocks()
	if !selected.Subtract(valid).IsEmpty() {
		// The key is that of NewDecoder, and RecoverRows has named one of its shares.
		return wrong, disputed
	}
	differing := d.code.FindDifferingShares(word, selected, valid)
	// If a differing share is right, the right shares that agree with selected have rank k-2 at most. So if it is the only one, and
	// no share is absent, all right shares together have a rank below k, and its loss costs no file.
	isAlone := differing.Count() == 1 && !slices.ContainsFunc(keyBlocks, func(block []byte) bool { return block == nil })
	if isAlone || differing.Subtract(unverified).IsEmpty() {
		return differing, disputed
	}
	return wrong, differing
}
