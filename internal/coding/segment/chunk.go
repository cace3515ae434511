package segment

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
)

// segmentContext is the public state that encoding and decoding share.
type segmentContext struct {
	rowFormat
	id             ID
	additionalData [sha256.Size]byte
	// salt is that of the piece, if isPiece is set.
	salt Salt
}

func newSegmentContext(code *mrlrc.Code, descriptor Descriptor, binding Binding) (segmentContext, error) {
	if descriptor.Dimension != code.GetDimension() {
		return segmentContext{}, errcode.New(errcode.Invalid, "descriptor has dimension %d, but the code has %d",
			descriptor.Dimension, code.GetDimension())
	}
	id := descriptor.ComputeID()
	return segmentContext{rowFormat: newRowFormat(code, descriptor), id: id, additionalData: binding.ComputeDigest(id)}, nil
}

// checkShareCount returns an error unless shares has one entry per share index.
func (c *segmentContext) checkShareCount(shares [][]byte) error {
	if expected := c.code.GetShape().GetShareCount(); len(shares) != expected {
		return errcode.New(errcode.Invalid, "share list has %d entries, expected %d", len(shares), expected)
	}
	return nil
}

// newCipher returns the cipher of the rows, given the segment key.
func (c *segmentContext) newCipher(key []byte) (_ cipher.AEAD, err error) {
	if c.isPiece {
		if key, err = hkdf.Key(sha256.New, key, c.salt[:], "coset piece key v1", keySize); err != nil {
			return nil, err
		}
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// payloadRow is one row of a payload. Its index counts from the start of the share.
type payloadRow struct {
	index     int64
	isFinal   bool
	plaintext []byte
}

// rowWorkspace holds the temporary buffers for coding one row at a time.
type rowWorkspace struct {
	nonce [12]byte
	// chunk is the chunk and its zero padding, sealed and opened in place. data splits it into the code's data buffers.
	chunk []byte
	data  [][]byte
	// blocks holds a slice of each share.
	blocks [][]byte
}

var rowWorkspacePool = sync.Pool{New: func() any { return new(rowWorkspace) }}

func getRowWorkspace() *rowWorkspace { return rowWorkspacePool.Get().(*rowWorkspace) }

func (w *rowWorkspace) release() {
	clear(w.blocks)
	rowWorkspacePool.Put(w)
}

// prepareRow sizes the chunk for row, and sets the nonce: the row index as
// 8 little-endian bytes, then 1 for the last row or else 0, then zeros.
func (w *rowWorkspace) prepareRow(format rowFormat, row payloadRow) {
	binary.LittleEndian.PutUint64(w.nonce[:], uint64(row.index))
	w.nonce[8] = encodeFlag(row.isFinal)
	dataSize := format.getBlockSize(row.index, len(row.plaintext)) - FingerprintSize
	chunkSize := format.code.GetDataCount() * dataSize
	if cap(w.chunk) < chunkSize {
		w.chunk = make([]byte, chunkSize)
	}
	w.chunk, w.data = w.chunk[:chunkSize], w.data[:0]
	for offset := 0; offset < chunkSize; offset += dataSize {
		w.data = append(w.data, w.chunk[offset:offset+dataSize])
	}
}

// sliceShares returns length bytes at offset of each share, or nil for a share that is too short.
// The list is valid until the next call.
func (w *rowWorkspace) sliceShares(shares [][]byte, offset, length int) [][]byte {
	w.blocks = w.blocks[:0]
	for _, share := range shares {
		if len(share) < offset+length {
			w.blocks = append(w.blocks, nil)
		} else {
			w.blocks = append(w.blocks, share[offset:offset+length])
		}
	}
	return w.blocks
}
