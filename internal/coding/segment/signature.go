package segment

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"lukechampine.com/blake3"
)

// Every reader learns the segment key, so a GCM tag proves nothing against a past reader. Each row of a signed segment
// therefore ends, inside its sealed chunk, in a proof that only the holder of the WriteKey can make:
//
//	| node 1 of the token tree: 16 | verification key: 32 | signature: 64 | path: 4 x 32 |
//
// A run is up to MaxRunRows consecutive rows. The signature covers the root of a hash tree in which row r is leaf
// r mod MaxRunRows, and the path leads from the row's leaf to that root. So a row verifies without any other row, and
// a run costs one signature. A payload that is shorter than one row has no path: its leaf is the root.
const (
	// MaxRunRows is the most rows under one signature.
	MaxRunRows = 1 << runDepth

	runDepth       = 4
	shortProofSize = nodeSize + ed25519.PublicKeySize + ed25519.SignatureSize
	fullProofSize  = shortProofSize + runDepth*sha256.Size
)

type digest = [sha256.Size]byte

// The first byte of the input of a run's tree node.
const (
	leafPrefix = iota
	parentPrefix
)

// hashRow returns the leaf of a row. BLAKE3 hashes the payload, because it is three times as fast as SHA-256.
func hashRow(row int64, isFinal bool, plaintext []byte) digest {
	input := binary.LittleEndian.AppendUint64(append(make([]byte, 0, sha256.BlockSize), leafPrefix), uint64(row))
	payloadHash := blake3.Sum256(plaintext)
	return sha256.Sum256(append(append(input, encodeFlag(isFinal)), payloadHash[:]...))
}

func encodeFlag(isSet bool) byte {
	if isSet {
		return 1
	}
	return 0
}

func hashParent(left, right []byte) digest {
	return sha256.Sum256(append(append(append(make([]byte, 0, 1+2*sha256.Size), parentPrefix), left...), right...))
}

// getSignedMessage binds root to the segment's ID and Binding.
func (c *segmentContext) getSignedMessage(root digest) []byte {
	return slices.Concat([]byte("coset signed rows v1"), c.additionalData[:], root[:])
}

// signedRun holds the tree and the signature of one run. Node i is the parent of 2i and 2i+1. Unused leaves are zero.
type signedRun struct {
	nodes     [2 * MaxRunRows]digest
	signature []byte
}

func getLeafNumber(row int64) int { return MaxRunRows + int(row%MaxRunRows) }

// signRun signs plaintext, which holds at most MaxRunRows rows from firstRow on.
func (e *Encoder) signRun(run *signedRun, plaintext []byte, firstRow int64, isFinal bool) {
	*run = signedRun{}
	for row := range e.splitRows(plaintext, firstRow, isFinal) {
		run.nodes[getLeafNumber(row.index)] = hashRow(row.index, row.isFinal, row.plaintext)
	}
	root := run.nodes[getLeafNumber(firstRow)]
	if e.getProofSize(firstRow, len(plaintext)) == fullProofSize {
		for number := MaxRunRows - 1; number >= 1; number-- {
			run.nodes[number] = hashParent(run.nodes[2*number][:], run.nodes[2*number+1][:])
		}
		root = run.nodes[1]
	}
	run.signature = ed25519.Sign(e.signingKey, e.getSignedMessage(root))
}

// appendProof appends the proof of a row of run.
func (e *Encoder) appendProof(destination []byte, run *signedRun, row payloadRow) []byte {
	destination = append(append(append(destination, e.nodes[tokenRoot][:]...), e.getVerificationKey()...), run.signature...)
	if e.getProofSize(row.index, len(row.plaintext)) == fullProofSize {
		for number := getLeafNumber(row.index); number > 1; number /= 2 {
			destination = append(destination, run.nodes[number^1][:]...)
		}
	}
	return destination
}

// rootCache holds roots whose signature was valid, each in the entry that its first byte selects.
type rootCache [64]atomic.Pointer[digest]

// verifyProof reports whether the segment's writer signed row.
func (d *Decoder) verifyProof(row payloadRow, proof []byte) bool {
	root := hashRow(row.index, row.isFinal, row.plaintext)
	for number, path := getLeafNumber(row.index), proof[shortProofSize:]; len(path) > 0; number, path = number/2, path[sha256.Size:] {
		if number%2 == 0 {
			root = hashParent(root[:], path[:sha256.Size])
		} else {
			root = hashParent(path[:sha256.Size], root[:])
		}
	}
	entry := &d.verifiedRoots[int(root[0])%len(d.verifiedRoots)]
	if verified := entry.Load(); verified != nil && *verified == root {
		return true
	}
	key, signature := proof[nodeSize:][:ed25519.PublicKeySize], proof[nodeSize+ed25519.PublicKeySize:shortProofSize]
	if !d.descriptor.hasVerificationKey(proof[:nodeSize], key) || !ed25519.Verify(key, d.getSignedMessage(root), signature) {
		return false
	}
	entry.Store(new(root))
	return true
}
