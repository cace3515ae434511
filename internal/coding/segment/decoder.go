package segment

import (
	"bytes"
	"crypto/cipher"
	"slices"
	"sync/atomic"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
)

// Decoder turns shares back into authenticated payload bytes. It is safe for concurrent use.
//
// Every list of shares or key blocks is indexed by share index, with nil for an absent entry.
type Decoder struct {
	segmentContext
	descriptor Descriptor
	// bindingDigest is that of the segment, also in the decoder of a piece.
	bindingDigest BindingDigest
	layout        Layout
	// key is replaced when RecoverRows finds that it came from wrong key blocks.
	key           atomic.Pointer[segmentKey]
	verifiedRoots rootCache
}

type segmentKey struct {
	bytes  [keySize]byte
	cipher cipher.AEAD
	// isAuthenticated is set once a chunk has authenticated under the key.
	isAuthenticated atomic.Bool
	// selected holds the k shares from which the key was decoded.
	selected mrlrc.ShareSet
}

// NewDecoder decodes the segment key from the first KeyBlockSize bytes of each entry of keyBlocks.
// It returns errcode.ErrUnavailable if their rank is below k. A wrong key block shows only later,
// as an authentication failure in DecodeRows.
func NewDecoder(code *mrlrc.Code, descriptor Descriptor, binding Binding, payloadLength int64, keyBlocks [][]byte) (*Decoder, error) {
	return NewDecoderForDigest(code, descriptor, binding.ComputeDigest(descriptor.ComputeID()), payloadLength, keyBlocks)
}

// NewDecoderForDigest is NewDecoder for a segment whose binding has the given digest.
func NewDecoderForDigest(code *mrlrc.Code, descriptor Descriptor, digest BindingDigest, payloadLength int64, keyBlocks [][]byte) (*Decoder, error) {
	context, err := newSegmentContext(code, descriptor, Binding{})
	if err != nil {
		return nil, err
	}
	context.additionalData = digest
	if descriptor.IsExtent {
		return nil, errcode.New(errcode.Invalid, "segment %s is an extent, which is decoded by pieces", context.id)
	}
	return newDecoder(context, descriptor, context.additionalData, payloadLength, keyBlocks)
}

func newDecoder(context segmentContext, descriptor Descriptor, digest BindingDigest, payloadLength int64, keyBlocks [][]byte) (*Decoder, error) {
	if payloadLength < 0 || payloadLength > MaxPayloadLength {
		return nil, errcode.New(errcode.Invalid, "payload length is %d, expected 0 to %d", payloadLength, int64(MaxPayloadLength))
	}
	if err := context.checkShareCount(keyBlocks); err != nil {
		return nil, err
	}
	decoder := &Decoder{segmentContext: context, descriptor: descriptor, bindingDigest: digest, layout: Layout{context.rowFormat, payloadLength}}
	key, err := decoder.decodeKey(keyBlocks, findPresentShares(keyBlocks, KeyBlockSize))
	if err != nil {
		return nil, err
	}
	decoder.key.Store(key)
	return decoder, nil
}

// GetLayout returns the layout of the segment.
func (d *Decoder) GetLayout() Layout { return d.layout }

func findPresentShares(shares [][]byte, minLength int) mrlrc.ShareSet {
	var present mrlrc.ShareSet
	for index, share := range shares {
		if len(share) >= minLength {
			present.Add(index)
		}
	}
	return present
}

func (d *Decoder) selectShares(code *mrlrc.Code, available mrlrc.ShareSet) (*mrlrc.Decoder, error) {
	stripeDecoder, err := code.NewDecoder(available)
	if err != nil {
		return nil, errcode.New(errcode.Unavailable, "the available shares of segment %s have rank %d, expected %d",
			d.id, code.GetShape().GetRank(available), code.GetDimension())
	}
	return stripeDecoder, nil
}

func (d *Decoder) decodeKey(keyBlocks [][]byte, available mrlrc.ShareSet) (*segmentKey, error) {
	stripeDecoder, err := d.selectShares(d.code.GetKeyCode(), available)
	if err != nil {
		return nil, err
	}
	w := getRowWorkspace()
	defer w.release()
	key := &segmentKey{selected: stripeDecoder.GetSelectedShares()}
	stripeDecoder.Decode([][]byte{key.bytes[:]}, w.sliceShares(keyBlocks, 0, keySize))
	key.cipher, err = d.newCipher(key.bytes[:])
	return key, err
}

// DecodeRows decodes and authenticates the rows from firstRow on. plaintext must have exactly the
// length that Layout.GetPayloadRange gives for those rows, and each share must begin with the bytes
// that Layout.GetShareRange gives; a shorter one counts as absent.
//
// It returns errcode.ErrUnavailable if the shares have rank below k, and errcode.ErrCorrupt if a
// chunk fails authentication, in which case RecoverRows may succeed with more shares. On return, plaintext
// holds no unauthenticated payload byte. Fingerprints are not checked.
func (d *Decoder) DecodeRows(plaintext []byte, shares [][]byte, firstRow int64) error {
	rowCount, err := d.countRows(plaintext, shares, firstRow)
	if err != nil {
		return err
	}
	_, shareLength := d.layout.GetShareRange(firstRow, rowCount)
	stripeDecoder, err := d.selectShares(d.code, findPresentShares(shares, int(shareLength)))
	if err != nil {
		return err
	}
	w := getRowWorkspace()
	defer w.release()
	key := d.key.Load()
	for i := range rowCount {
		row := d.locateRow(plaintext, shares, firstRow, i)
		if !d.openRow(w, key, stripeDecoder, row) {
			return d.newAuthenticationError(row)
		}
	}
	return nil
}

// countRows validates the arguments of DecodeRows and returns the number of rows.
func (d *Decoder) countRows(plaintext []byte, shares [][]byte, firstRow int64) (int64, error) {
	rowCount := Layout{d.rowFormat, int64(len(plaintext))}.GetRowCount()
	_, expectedLength := d.layout.GetPayloadRange(firstRow, rowCount)
	if firstRow < 0 || firstRow >= d.layout.GetRowCount() || expectedLength != int64(len(plaintext)) {
		return 0, errcode.New(errcode.Invalid, "plaintext length %d at row %d is not whole rows of a payload of %d bytes",
			len(plaintext), firstRow, d.layout.GetPayloadLength())
	}
	return rowCount, d.checkShareCount(shares)
}

// rowBuffers locates one row within the buffers of a call.
type rowBuffers struct {
	payloadRow
	// The row's blocks are blockSize bytes at shareOffset of each entry of shares.
	shares                 [][]byte
	shareOffset, blockSize int
}

func (d *Decoder) locateRow(plaintext []byte, shares [][]byte, firstRow, position int64) rowBuffers {
	plaintext = slices.Clip(plaintext)[position*d.layout.GetRowPayloadSize():]
	index, length := firstRow+position, min(len(plaintext), d.getRowSize())
	row := payloadRow{d.baseRow + index, index == d.layout.GetRowCount()-1, plaintext[:length]}
	return rowBuffers{row, shares, int(position) * BlockSize, d.getBlockSize(index, length)}
}

// openRow decodes one row, and reports whether its tag and proof are valid and its padding is zero. If not, it leaves
// none of the row's bytes in plaintext. It may overwrite the start of the next row.
func (d *Decoder) openRow(w *rowWorkspace, key *segmentKey, stripeDecoder *mrlrc.Decoder, row rowBuffers) bool {
	w.prepareRow(d.rowFormat, row.payloadRow)
	stripeDecoder.Decode(w.data, w.sliceShares(row.shares, row.shareOffset, row.blockSize-FingerprintSize))
	length := len(row.plaintext)
	paddedLength := d.getPaddedLength(length)
	sealedLength := paddedLength + d.getProofSize(row.index, length) + tagSize
	// The proof spills into the next row's bytes, which saves a copy. The last row of a call has no such room.
	opened, isInPlace := w.chunk[:sealedLength-tagSize], cap(row.plaintext) >= sealedLength-tagSize
	if isInPlace {
		opened = row.plaintext[:len(opened)]
	}
	// The tag comes first. Under a false payload length the supposed padding is ciphertext, so a branch on it would let
	// a server that adds its guess to a share read that ciphertext from the timing.
	_, err := key.cipher.Open(opened[:0], w.nonce[:], w.chunk[:sealedLength], d.additionalData[:])
	if padding := w.chunk[sealedLength:]; err != nil || !isZero(padding) || !isZero(opened[length:paddedLength]) ||
		d.isSigned && !d.verifyProof(payloadRow{row.index, row.isFinal, opened[:length]}, opened[paddedLength:]) {
		clear(opened)
		return false
	}
	if !isInPlace {
		copy(row.plaintext, opened)
	}
	if !key.isAuthenticated.Load() {
		key.isAuthenticated.Store(true)
	}
	return true
}

func isZero(padding []byte) bool { return bytes.Count(padding, []byte{0}) == len(padding) }

func (d *Decoder) newAuthenticationError(row rowBuffers) error {
	return errcode.New(errcode.Corrupt, "row %d of segment %s failed authentication", row.index, d.id)
}
