package segment

import (
	"math/rand/v2"

	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
)

// RecoverRows is DecodeRows for shares of which some are wrong, even with valid fingerprints. Pass
// every share and key block that can be fetched; keyBlocks may be nil once a row has authenticated.
// If the decoder's key came from wrong key blocks, RecoverRows replaces it.
//
// On success, it returns the shares that have a wrong fingerprint or a row that differs from the authenticated
// decode. CompareKeyBlocks finds the wrong key blocks.
// It always succeeds if at most (rank-k)/2 of the shares with valid fingerprints are wrong
// (8 of the default 75), and beyond that makes a bounded search of about a second at most per row.
// It returns errcode.ErrCorrupt if no subset authenticates.
func (d *Decoder) RecoverRows(plaintext []byte, shares, keyBlocks [][]byte, firstRow int64) (wrong mrlrc.ShareSet, err error) {
	rowCount, err := d.countRows(plaintext, shares, firstRow)
	if err == nil && keyBlocks != nil {
		err = d.checkShareCount(keyBlocks)
	}
	if err != nil {
		return wrong, err
	}
	r := newRecovery(d, keyBlocks)
	defer r.workspace.release()
	for i := range rowCount {
		if err := r.recoverRow(d.locateRow(plaintext, shares, firstRow, i)); err != nil {
			return mrlrc.ShareSet{}, err
		}
	}
	return r.wrong, nil
}

// recovery is the state of one RecoverRows call. It compresses each block to one symbol with secret
// random weights. The results form a codeword wherever the blocks are right, and differ from it
// with probability 1 - 2^-64 wherever they are wrong, so the search runs on a single word.
type recovery struct {
	*Decoder
	workspace              *rowWorkspace
	rowWeights, keyWeights []uint64
	keyBlocks              [][]byte
	wrong                  mrlrc.ShareSet
}

func newRecovery(decoder *Decoder, keyBlocks [][]byte) *recovery {
	const keySymbolCount = keySize / gf64.SymbolSize
	weights := make([]uint64, keySymbolCount+blockDataSize/gf64.SymbolSize)
	for i := range weights {
		weights[i] = rand.Uint64()
	}
	return &recovery{
		Decoder: decoder, workspace: getRowWorkspace(), keyBlocks: keyBlocks,
		keyWeights: weights[:keySymbolCount], rowWeights: weights[keySymbolCount:],
	}
}

// compressBlocks returns the compressed word, and the shares whose block has a valid fingerprint.
// It records the other blocks as wrong.
func (r *recovery) compressBlocks(blocks [][]byte, blockIndex int64, weights []uint64) (word []uint64, valid mrlrc.ShareSet) {
	fingerprinter, publicWord := newFingerprinter(r.id, getBlockFactor(&r.id, blockIndex)), r.code.GetPublicWord()
	word = make([]uint64, len(blocks))
	for index, block := range blocks {
		switch {
		case block == nil:
		case getFingerprint(block) == fingerprinter.computeFingerprint(publicWord[index], block):
			symbols := block[:len(block)-FingerprintSize]
			word[index] = gf64.Dot(weights[:len(symbols)/gf64.SymbolSize], symbols)
			valid.Add(index)
		default:
			r.wrong.Add(index)
		}
	}
	return word, valid
}

func (r *recovery) recoverRow(row rowBuffers) error {
	word, valid := r.compressBlocks(r.workspace.sliceShares(row.shares, row.shareOffset, row.blockSize), row.index+1, r.rowWeights)
	if _, err := r.selectShares(r.code, findPresentShares(row.shares, row.shareOffset+row.blockSize)); err != nil {
		return err
	}
	if r.keyBlocks != nil && !r.key.Load().isAuthenticated.Load() && r.recoverKey(row, word, valid) {
		return nil
	}
	// Shares that were wrong in earlier rows are probably wrong again, and an erasure costs half
	// the redundancy of an error.
	subsets := []mrlrc.ShareSet{valid.Subtract(r.wrong)}
	if subsets[0] != valid {
		subsets = append(subsets, valid)
	}
	for _, subset := range subsets {
		for consistent := range r.code.SearchConsistentSets(word, subset) {
			if r.tryShares(r.key.Load(), row, consistent) {
				r.wrong = r.wrong.Union(subset.Subtract(consistent))
				return nil
			}
		}
	}
	return r.newAuthenticationError(row)
}

func (r *recovery) tryShares(key *segmentKey, row rowBuffers, shares mrlrc.ShareSet) bool {
	stripeDecoder, err := r.code.NewDecoder(shares)
	return err == nil && r.openRow(r.workspace, key, stripeDecoder, row)
}

// FindWrongRows compares full rows of an extent, from firstRow on, with the nearest codeword. It is for rows that no reader can
// authenticate. Every share must be present. isDecided is false if a row differs from each codeword in more shares than the code corrects.
func FindWrongRows(code *mrlrc.Code, id ID, shares [][]byte, firstRow int64) (wrong mrlrc.ShareSet, isDecided bool) {
	r := newRecovery(&Decoder{segmentContext: segmentContext{rowFormat: rowFormat{code: code}, id: id}}, nil)
	defer r.workspace.release()
	shape := code.GetShape()
	correctableCount := (shape.GetRank(shape.GetAllShares()) - code.GetDimension()) / 2
	for offset := 0; offset < len(shares[0]); offset += BlockSize {
		word, valid := r.compressBlocks(r.workspace.sliceShares(shares, offset, BlockSize), firstRow+int64(offset/BlockSize)+1, r.rowWeights)
		var nearest mrlrc.ShareSet
		for nearest = range code.SearchConsistentSets(word, valid) {
			break
		}
		differing := shape.GetAllShares().Subtract(nearest)
		if differing.Count() > correctableCount {
			return mrlrc.ShareSet{}, false
		}
		wrong = wrong.Union(differing)
	}
	return wrong, true
}
