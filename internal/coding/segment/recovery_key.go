package segment

import (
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
// symbols of its encoding. The shares of unverified are no evidence against the others, because liars may have chosen their contents.
func (d *Decoder) CompareKeyBlocks(keyBlocks [][]byte, unverified mrlrc.ShareSet) (wrong, disputed mrlrc.ShareSet) {
	r, selected := newRecovery(d, keyBlocks), d.key.Load().selected
	defer r.workspace.release()
	word, valid := r.compressKeyBlocks()
	if !selected.Subtract(valid).IsEmpty() {
		// The key is that of NewDecoder, and RecoverRows has named one of its shares.
		return wrong, disputed
	}
	differing, verified := d.code.FindDifferingShares(word, selected, valid), valid.Subtract(unverified)
	// If a single differing share is right, the right shares of valid have a rank below k even with it.
	if differing.Count() == 1 {
		verified = valid
	}
	if !differing.Intersect(verified).IsEmpty() && d.code.IsKeyWordAmbiguous(word, selected, verified) {
		return wrong, differing
	}
	return differing, disputed
}
