package segment

import (
	"crypto/cipher"
	"fmt"
	"iter"

	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// Encoder turns one payload into shares. It is safe for concurrent use.
//
// The key and each row must be encoded at most once: two encodings of one stripe would double what
// a server sees, and would reuse a GCM nonce. A retry needs a new Encoder.
type Encoder struct {
	segmentContext
	*WriteKey
	source entropy.Source
	key    [keySize]byte
	cipher cipher.AEAD
}

// NewEncoder starts a new segment at the placement servers. It draws a WriteKey, which completes descriptor,
// and draws the segment key from source.
func NewEncoder(
	code *mrlrc.Code, descriptor Descriptor, servers []topology.ServerID, binding Binding, source entropy.Source,
) (*Encoder, error) {
	descriptor.IsExtent = false
	return newPlacedEncoder(code, descriptor, servers, binding, source)
}

func newPlacedEncoder(
	code *mrlrc.Code, descriptor Descriptor, servers []topology.ServerID, binding Binding, source entropy.Source,
) (*Encoder, error) {
	if expected := code.GetShape().GetShareCount(); len(servers) != expected {
		return nil, errcode.New(errcode.Invalid, "the placement has %d servers, expected %d", len(servers), expected)
	}
	return newEncoder(code, NewWriteKey(descriptor, servers), binding, source)
}

// NewUnsignedEncoder encodes format 1, for tests of stored data. It has no write tokens, so no server accepts its
// shares from a client.
func NewUnsignedEncoder(code *mrlrc.Code, descriptor Descriptor, binding Binding, source entropy.Source) (*Encoder, error) {
	descriptor.IsSigned = false
	return newEncoder(code, &WriteKey{descriptor: descriptor}, binding, source)
}

func newEncoder(code *mrlrc.Code, writeKey *WriteKey, binding Binding, source entropy.Source) (*Encoder, error) {
	context, err := newSegmentContext(code, writeKey.descriptor, binding)
	if err != nil {
		return nil, err
	}
	encoder := &Encoder{segmentContext: context, WriteKey: writeKey, source: source}
	if err := source.Fill(encoder.key[:]); err != nil {
		return nil, fmt.Errorf("draw the segment key: %w", err)
	}
	if encoder.cipher, err = encoder.newCipher(encoder.key[:]); err != nil {
		return nil, err
	}
	return encoder, nil
}

// GetRowPayloadSize returns the payload bytes in each row but the last.
func (e *Encoder) GetRowPayloadSize() int { return e.getRowSize() }

// GetEncodedLength returns the bytes per share that EncodeRows makes of plaintextLength bytes at firstRow.
func (e *Encoder) GetEncodedLength(firstRow int64, plaintextLength int) int {
	return int(Layout{e.rowFormat, firstRow*int64(e.getRowSize()) + int64(plaintextLength)}.GetShareLength() - GetRowOffset(e.baseRow+firstRow))
}

// EncodeKey writes the key block to the first KeyBlockSize bytes of each buffer of shares, which is
// indexed by share index.
func (e *Encoder) EncodeKey(shares [][]byte) error {
	if err := e.checkCapacity(shares, KeyBlockSize); err != nil {
		return err
	}
	w := getRowWorkspace()
	defer w.release()
	return e.encodeBlocks(w, e.code.GetKeyCode(), keyBlockIndex, shares, 0, [][]byte{e.key[:]})
}

// EncodeRows signs, seals and encodes the rows from firstRow on. It writes the first
// GetEncodedLength(firstRow, len(plaintext)) bytes of each buffer of shares, which belong at
// GetRowOffset(firstRow) of that share. isFinal says that plaintext ends the payload; otherwise it
// must be a whole number of rows. It may be empty only if the whole payload is.
//
// No signature spans two calls, so a multiple of MaxRunRows rows is the cheapest to write and to read.
func (e *Encoder) EncodeRows(shares [][]byte, plaintext []byte, firstRow int64, isFinal bool) error {
	rowSize := e.getRowSize()
	if len(plaintext) == 0 && (firstRow != 0 || !isFinal) || !isFinal && len(plaintext)%rowSize != 0 {
		return errcode.New(errcode.Invalid, "plaintext length %d at row %d is not a positive multiple of %d", len(plaintext), firstRow, rowSize)
	}
	if firstRow < 0 || firstRow > (MaxPayloadLength-int64(len(plaintext)))/int64(rowSize) {
		return errcode.New(errcode.Invalid, "row %d is outside the segment limit of %d bytes", firstRow, int64(MaxPayloadLength))
	}
	if err := e.checkCapacity(shares, e.GetEncodedLength(firstRow, len(plaintext))); err != nil {
		return err
	}
	w := getRowWorkspace()
	defer w.release()
	var run signedRun
	firstRow += e.baseRow
	for row := range e.splitRows(plaintext, firstRow, isFinal) {
		position := int(row.index - firstRow)
		if rest := plaintext[position*rowSize:]; e.isSigned && position%MaxRunRows == 0 {
			e.signRun(&run, rest[:min(len(rest), MaxRunRows*rowSize)], row.index, isFinal && len(rest) <= MaxRunRows*rowSize)
		}
		e.sealRow(w, &run, row)
		if err := e.encodeBlocks(w, e.code, row.index+1, shares, position*BlockSize, w.data); err != nil {
			return err
		}
	}
	return nil
}

// splitRows yields the rows of plaintext. An empty plaintext is one row.
func (e *Encoder) splitRows(plaintext []byte, firstRow int64, isFinal bool) iter.Seq[payloadRow] {
	return func(yield func(payloadRow) bool) {
		for index, rest := firstRow, plaintext; index == firstRow || len(rest) > 0; index++ {
			length := min(e.getRowSize(), len(rest))
			if !yield(payloadRow{index, isFinal && length == len(rest), rest[:length]}) {
				return
			}
			rest = rest[length:]
		}
	}
}

// sealRow overwrites all of the workspace's chunk with the sealed row and its padding.
func (e *Encoder) sealRow(w *rowWorkspace, run *signedRun, row payloadRow) {
	w.prepareRow(e.rowFormat, row)
	opened := append(w.chunk[:0], row.plaintext...)[:e.getPaddedLength(len(row.plaintext))]
	clear(opened[len(row.plaintext):])
	if e.isSigned {
		opened = e.appendProof(opened, run, row)
	}
	clear(w.chunk[len(e.cipher.Seal(opened[:0], w.nonce[:], opened, e.additionalData[:])):])
}

// encodeBlocks writes one block at offset of each share. The fingerprints form a codeword, so the
// parity matrix yields those of the parity shares.
func (e *Encoder) encodeBlocks(w *rowWorkspace, code *mrlrc.Code, blockIndex int64, shares [][]byte, offset int, data [][]byte) error {
	dataSize := len(data[0])
	if err := code.EncodeInformation(w.sliceShares(shares, offset, dataSize), data, e.source); err != nil {
		return fmt.Errorf("draw the random symbols of block %d: %w", blockIndex, err)
	}
	blocks := w.sliceShares(shares, offset, dataSize+FingerprintSize)
	fingerprinter, publicWord := newFingerprinter(e.id, getBlockFactor(&e.id, blockIndex)), code.GetPublicWord()
	for index := range code.GetInformationSet().All() {
		setFingerprint(blocks[index], fingerprinter.computeFingerprint(publicWord[index], blocks[index]))
	}
	code.EncodeParities(blocks)
	return nil
}

func (e *Encoder) checkCapacity(shares [][]byte, length int) error {
	for index, share := range shares {
		if len(share) < length {
			return errcode.New(errcode.Invalid, "buffer of share %d has %d bytes, expected at least %d", index, len(share), length)
		}
	}
	return e.checkShareCount(shares)
}
