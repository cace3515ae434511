package segment

import (
	"encoding/binary"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/gf64"
	"github.com/tinmoor/coset/internal/mrlrc"
)

// fingerprintWeights define the linear hash of a block. They are the same for every share, so
// the fingerprints of a row form a codeword.
var fingerprintWeights = gf64.DeriveConstants("coset fingerprint weights v1", blockDataSize/gf64.SymbolSize)

// fingerprinter computes the fingerprints of one block position, across the shares of a segment.
type fingerprinter struct {
	publicWord []uint64
	// factor scales publicWord. It is nonzero and differs between the blocks of a segment.
	factor uint64
}

// keyBlockIndex is the block index of the key block. Row r has block index r+1.
const keyBlockIndex = 0

func newFingerprinter(code *mrlrc.Code, id ID, blockIndex int64) fingerprinter {
	scale, base := binary.LittleEndian.Uint64(id[0:])|1, binary.LittleEndian.Uint64(id[8:])|1<<63
	return fingerprinter{code.GetPublicWord(), gf64.Mul(scale, base^uint64(blockIndex))}
}

func (f fingerprinter) computeFingerprint(shareIndex int, symbols []byte) uint64 {
	return gf64.Dot(fingerprintWeights[:len(symbols)/gf64.SymbolSize], symbols) ^ gf64.Mul(f.factor, f.publicWord[shareIndex])
}

func (f fingerprinter) writeFingerprint(shareIndex int, block []byte) {
	end := len(block) - FingerprintSize
	binary.LittleEndian.PutUint64(block[end:], f.computeFingerprint(shareIndex, block[:end]))
}

func (f fingerprinter) hasValidFingerprint(shareIndex int, block []byte) bool {
	end := len(block) - FingerprintSize
	return binary.LittleEndian.Uint64(block[end:]) == f.computeFingerprint(shareIndex, block[:end])
}

// visitBlocks calls visit for each block of data, until it returns false.
func visitBlocks(code *mrlrc.Code, id ID, shareIndex int, shareOffset int64, data []byte, visit func(fingerprinter, []byte) bool) error {
	if shareIndex < 0 || shareIndex >= code.GetShape().GetShareCount() {
		return errcode.New(errcode.Invalid, "share index is %d, expected 0 to %d", shareIndex, code.GetShape().GetShareCount()-1)
	}
	if len(data) == 0 {
		return nil
	}
	end := shareOffset + int64(len(data))
	if !IsBlockStart(shareOffset) || (end != KeyBlockSize && ValidateShareLength(end) != nil) {
		return errcode.New(errcode.Invalid, "share range at offset %d with length %d is not whole blocks", shareOffset, len(data))
	}
	for len(data) > 0 {
		blockIndex, size := (shareOffset-KeyBlockSize)/BlockSize+1, min(BlockSize, len(data))
		if shareOffset == 0 {
			blockIndex, size = keyBlockIndex, KeyBlockSize
		}
		if !visit(newFingerprinter(code, id, blockIndex), data[:size]) {
			return errcode.New(errcode.Corrupt, "share %d of segment %s has a wrong fingerprint in the block at offset %d", shareIndex, id, shareOffset)
		}
		shareOffset, data = shareOffset+int64(size), data[size:]
	}
	return nil
}

// VerifyBlocks checks the fingerprints of data, the bytes of a share from shareOffset on. The range
// must begin at a block and end at the end of a block or of the share, or the error is
// errcode.ErrInvalid. A wrong fingerprint is errcode.ErrCorrupt. Fingerprints detect faults only:
// anyone can compute them, so they do not authenticate a share.
func VerifyBlocks(code *mrlrc.Code, id ID, shareIndex int, shareOffset int64, data []byte) error {
	return visitBlocks(code, id, shareIndex, shareOffset, data, func(f fingerprinter, block []byte) bool {
		return f.hasValidFingerprint(shareIndex, block)
	})
}

// WriteFingerprints overwrites the fingerprints in data so that VerifyBlocks accepts it. Tests use
// it to make shares of arbitrary contents. Repair must never call it: a target relies on the
// fingerprints that it rebuilds.
func WriteFingerprints(code *mrlrc.Code, id ID, shareIndex int, shareOffset int64, data []byte) error {
	return visitBlocks(code, id, shareIndex, shareOffset, data, func(f fingerprinter, block []byte) bool {
		f.writeFingerprint(shareIndex, block)
		return true
	})
}
