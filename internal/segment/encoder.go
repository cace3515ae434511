package segment

import (
	"crypto/cipher"
	"fmt"

	"github.com/tinmoor/coset/internal/entropy"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/mrlrc"
)

// Encoder turns one payload into shares. It is safe for concurrent use.
//
// The key and each row must be encoded at most once: two encodings of one stripe would double what
// a server sees, and would reuse a GCM nonce. A retry needs a new Descriptor and a new Encoder.
type Encoder struct {
	segmentContext
	source entropy.Source
	key    [keySize]byte
	cipher cipher.AEAD
}

// NewEncoder draws a fresh segment key from source.
func NewEncoder(code *mrlrc.Code, descriptor Descriptor, binding Binding, source entropy.Source) (*Encoder, error) {
	context, err := newSegmentContext(code, descriptor, binding)
	if err != nil {
		return nil, err
	}
	encoder := &Encoder{segmentContext: context, source: source}
	if err := source.Fill(encoder.key[:]); err != nil {
		return nil, fmt.Errorf("draw the segment key: %w", err)
	}
	if encoder.cipher, err = newCipher(encoder.key[:]); err != nil {
		return nil, err
	}
	return encoder, nil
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

// EncodeRows seals and encodes the rows from firstRow on. It writes the first
// GetEncodedLength(code, len(plaintext)) bytes of each buffer of shares, which belong at
// GetRowOffset(firstRow) of that share. isFinal says that plaintext ends the payload; otherwise it
// must be a whole number of rows. It may be empty only if the whole payload is.
func (e *Encoder) EncodeRows(shares [][]byte, plaintext []byte, firstRow int64, isFinal bool) error {
	rowSize := GetRowPayloadSize(e.code)
	if len(plaintext) == 0 && (firstRow != 0 || !isFinal) || !isFinal && len(plaintext)%rowSize != 0 {
		return errcode.New(errcode.Invalid, "plaintext length %d at row %d is not a positive multiple of %d", len(plaintext), firstRow, rowSize)
	}
	if firstRow < 0 || firstRow > (MaxPayloadLength-int64(len(plaintext)))/int64(rowSize) {
		return errcode.New(errcode.Invalid, "row %d is outside the segment limit of %d bytes", firstRow, int64(MaxPayloadLength))
	}
	if err := e.checkCapacity(shares, GetEncodedLength(e.code, len(plaintext))); err != nil {
		return err
	}
	w := getRowWorkspace()
	defer w.release()
	for row, offset := firstRow, 0; offset == 0 || len(plaintext) > 0; row, offset = row+1, offset+BlockSize {
		length := min(rowSize, len(plaintext))
		w.prepareRow(e.code, row, isFinal && length == len(plaintext), getBlockSize(e.code, length))
		sealed := e.cipher.Seal(w.chunk[:0], w.nonce[:], plaintext[:length], e.additionalData[:])
		clear(w.chunk[len(sealed):])
		if err := e.encodeBlocks(w, e.code, row+1, shares, offset, w.data); err != nil {
			return err
		}
		plaintext = plaintext[length:]
	}
	return nil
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
