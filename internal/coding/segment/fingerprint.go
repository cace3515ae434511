package segment

import (
	"encoding/binary"

	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
)

// fingerprintWeights define the linear hash of a block. They are the same for every share, so
// the fingerprints of a row form a codeword.
var fingerprintWeights = gf64.DeriveConstants("coset fingerprint weights v1", blockDataSize/gf64.SymbolSize)

// keyBlockIndex is the block index of the key block. Row r has block index r+1.
const keyBlockIndex = 0

// fingerprinter computes the fingerprints of the blocks of a segment that share either their block
// index or their share index. The public term of a fingerprint is the product of the segment's scale,
// a block factor and a share factor, and the fingerprinter holds the two that do not vary.
type fingerprinter struct{ commonFactor uint64 }

func newFingerprinter(id ID, fixedFactor uint64) fingerprinter {
	return fingerprinter{gf64.Mul(binary.LittleEndian.Uint64(id[0:])|1, fixedFactor)}
}

// getBlockFactor is nonzero and differs between the blocks of a segment. The share factors are the
// symbols of the code's public word.
func getBlockFactor(id *ID, blockIndex int64) uint64 {
	return (binary.LittleEndian.Uint64(id[8:]) | 1<<63) ^ uint64(blockIndex)
}

func (f fingerprinter) computeFingerprint(varyingFactor uint64, block []byte) uint64 {
	symbols := block[:len(block)-FingerprintSize]
	return gf64.Dot(fingerprintWeights[:len(symbols)/gf64.SymbolSize], symbols) ^ gf64.Mul(f.commonFactor, varyingFactor)
}

func getFingerprint(block []byte) uint64 {
	return binary.LittleEndian.Uint64(block[len(block)-FingerprintSize:])
}

func setFingerprint(block []byte, fingerprint uint64) {
	binary.LittleEndian.PutUint64(block[len(block)-FingerprintSize:], fingerprint)
}

// visitBlocks calls visit with each block of data and its computed fingerprint, until it returns false.
func visitBlocks(
	code *mrlrc.Code, id ID, shareIndex int, shareOffset int64, data []byte, visit func(block []byte, fingerprint uint64) bool,
) error {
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
	fingerprinter := newFingerprinter(id, code.GetPublicWord()[shareIndex])
	for len(data) > 0 {
		blockIndex, size := (shareOffset-KeyBlockSize)/BlockSize+1, min(BlockSize, len(data))
		if shareOffset == 0 {
			blockIndex, size = keyBlockIndex, KeyBlockSize
		}
		if !visit(data[:size], fingerprinter.computeFingerprint(getBlockFactor(&id, blockIndex), data[:size])) {
			return errcode.New(errcode.Corrupt, "share %d of segment %s has a wrong fingerprint in the block at offset %d",
				shareIndex, id, shareOffset)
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
	return visitBlocks(code, id, shareIndex, shareOffset, data, func(block []byte, fingerprint uint64) bool {
		return getFingerprint(block) == fingerprint
	})
}

// WriteFingerprints overwrites the fingerprints in data so that VerifyBlocks accepts it. Renewal uses
// it after its own checks. Repair must never call it: a target relies on the fingerprints that it rebuilds.
func WriteFingerprints(code *mrlrc.Code, id ID, shareIndex int, shareOffset int64, data []byte) error {
	return visitBlocks(code, id, shareIndex, shareOffset, data, func(block []byte, fingerprint uint64) bool {
		setFingerprint(block, fingerprint)
		return true
	})
}
