package segment

import (
	"crypto/cipher"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/errcode"
)

func TestEveryRowVerifiesAloneAtAnyBatchSize(t *testing.T) {
	rowSize := getRowSize(t, 54)
	for _, batchRowCount := range []int64{1, 7, MaxRunRows, MaxRunRows + 1, 40} {
		s := encodeBatches(t, 54, 35*rowSize+5, 1, true, batchRowCount)
		for row := range int64(36) {
			decoder := s.newDecoder(t, s.shares)
			offset, length := decoder.GetLayout().GetPayloadRange(row, 1)
			plaintext := make([]byte, length)
			require.NoError(t, decoder.DecodeRows(plaintext, sliceFrom(s.shares, GetRowOffset(row)), row))
			require.Equal(t, s.payload[offset:][:length], plaintext)
		}
	}
}

// openChunk returns the payload and proof of a row, as every reader obtains them.
func (s *encodedSegment) openChunk(t *testing.T, decoder *Decoder, row rowBuffers) []byte {
	w := new(rowWorkspace)
	w.prepareRow(decoder.rowFormat, row.payloadRow)
	stripeDecoder, err := s.code.NewDecoder(defaultShape.GetAllShares())
	require.NoError(t, err)
	stripeDecoder.Decode(w.data, w.sliceShares(s.shares, int(GetRowOffset(row.index)), row.blockSize-FingerprintSize))
	sealed := w.chunk[:len(row.plaintext)+decoder.getProofSize(row.index, len(row.plaintext))+tagSize]
	opened, err := decoder.key.Load().cipher.Open(nil, w.nonce[:], sealed, decoder.additionalData[:])
	require.NoError(t, err)
	return opened
}

// encodeForgedRow returns the 75 blocks of a chunk with a valid tag.
func (s *encodedSegment) encodeForgedRow(t *testing.T, decoder *Decoder, row rowBuffers, opened []byte) [][]byte {
	w := new(rowWorkspace)
	w.prepareRow(decoder.rowFormat, row.payloadRow)
	decoder.key.Load().cipher.Seal(w.chunk[:0], w.nonce[:], opened, decoder.additionalData[:])
	forger, shares := &Encoder{segmentContext: decoder.segmentContext, source: entropy.New(nil)}, allocateShares(row.blockSize)
	require.NoError(t, forger.encodeBlocks(w, s.code, row.index+1, shares, 0, w.data))
	return shares
}

func (s *encodedSegment) decodeForgedRow(t *testing.T, decoder *Decoder, row rowBuffers, opened []byte) error {
	plaintext := make([]byte, len(row.plaintext))
	err := decoder.DecodeRows(plaintext, s.encodeForgedRow(t, decoder, row, opened), row.index)
	if err != nil {
		require.Equal(t, make([]byte, len(plaintext)), plaintext)
	}
	return err
}

// The attacker knows the segment key and controls every share.
func TestSegmentKeyCannotForgeSignedRow(t *testing.T) {
	rowSize := getRowSize(t, 54)
	for _, payloadLength := range []int{1000, 20 * rowSize} {
		s := encodeBatches(t, 54, payloadLength, 1, true, MaxRunRows)
		decoder := s.newDecoder(t, s.shares)
		row := decoder.locateRow(s.payload, nil, 0, 0)
		authentic := s.openChunk(t, decoder, row)
		changed := slices.Clone(authentic)
		changed[0] ^= 1

		// The attacker signs the changed row with a key of its own, under the right ID and binding.
		forger := &Encoder{segmentContext: decoder.segmentContext, WriteKey: NewWriteKey(s.descriptor, testServers)}
		var run signedRun
		changedRow := payloadRow{0, row.isFinal, changed[:len(row.plaintext)]}
		forger.signRun(&run, changedRow.plaintext, 0, row.isFinal)
		forgeries := map[string][]byte{"changed payload": changed}
		forgeries["own key"] = forger.appendProof(slices.Clone(changedRow.plaintext), &run, changedRow)
		for position := len(row.plaintext); position < len(authentic); position += 8 {
			forgery := slices.Clone(authentic)
			forgery[position] ^= 1
			require.ErrorIs(t, s.decodeForgedRow(t, s.newDecoder(t, s.shares), row, forgery), errcode.ErrCorrupt, "proof byte %d", position)
		}
		for _, other := range []int64{1, MaxRunRows} {
			if other < decoder.GetLayout().GetRowCount() {
				forgeries[fmt.Sprint("row ", other)] = s.openChunk(t, decoder, decoder.locateRow(s.payload, nil, 0, other))
			}
		}
		// The second pass meets a decoder that has verified the signature of the run.
		for range 2 {
			for name, forgery := range forgeries {
				require.ErrorIs(t, s.decodeForgedRow(t, decoder, row, forgery), errcode.ErrCorrupt, name)
			}
			require.NoError(t, s.decodeForgedRow(t, decoder, row, authentic))
		}
	}
}

func TestForgedRowIsErasedFromLongerBuffer(t *testing.T) {
	rowSize := getRowSize(t, 54)
	s := encodeSegment(t, 54, 2*rowSize, 1)
	decoder := s.newDecoder(t, s.shares)
	row := decoder.locateRow(s.payload, nil, 0, 0)
	forgery := s.openChunk(t, decoder, row)
	forgery[0] ^= 1
	for index, block := range s.encodeForgedRow(t, decoder, row, forgery) {
		copy(s.shares[index][KeyBlockSize:], block)
	}
	plaintext := make([]byte, 2*rowSize)
	require.ErrorIs(t, decoder.DecodeRows(plaintext, sliceFrom(s.shares, KeyBlockSize), 0), errcode.ErrCorrupt)
	require.Equal(t, make([]byte, 2*rowSize), plaintext)
}

func TestSegmentKeyCannotTruncateOrRenameSignedSegment(t *testing.T) {
	rowSize := getRowSize(t, 54)
	s := encodeSegment(t, 54, 2*rowSize, 1)
	decoder := s.newDecoder(t, s.shares)
	authentic := s.openChunk(t, decoder, decoder.locateRow(s.payload, nil, 0, 0))
	for payloadLength, binding := range map[int]Binding{rowSize: testBinding, 2 * rowSize: {Key: "other"}} {
		deceived, err := NewDecoder(s.code, s.descriptor, binding, int64(payloadLength), s.shares)
		require.NoError(t, err)
		require.ErrorIs(t, s.decodeForgedRow(t, deceived, deceived.locateRow(s.payload, nil, 0, 0), authentic), errcode.ErrCorrupt)
	}
}

type countingCipher struct {
	cipher.AEAD
	openCount int
}

func (c *countingCipher) Open(destination, nonce, sealed, additionalData []byte) ([]byte, error) {
	c.openCount++
	return c.AEAD.Open(destination, nonce, sealed, additionalData)
}

// A false payload length moves ciphertext into the padding. The work must not depend on whether that is zero.
func TestTagIsCheckedWhateverThePadding(t *testing.T) {
	for _, isSigned := range []bool{false, true} {
		s := encodeBatches(t, 54, 1100, 1, isSigned, 1)
		for _, claimedLength := range []int64{1099, 1101} {
			decoder, err := NewDecoder(s.code, s.descriptor, testBinding, claimedLength, s.shares)
			require.NoError(t, err)
			counter := &countingCipher{AEAD: decoder.key.Load().cipher}
			decoder.key.Store(&segmentKey{cipher: counter})
			require.ErrorIs(t, decoder.DecodeRows(make([]byte, claimedLength), sliceFrom(s.shares, KeyBlockSize), 0), errcode.ErrCorrupt)
			require.Equal(t, 1, counter.openCount)
		}
	}
}
