package segment

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity/identitytest"
)

var (
	defaultShape = mrlrc.Shape{ZoneCount: 5, GroupSize: 15}
	testBinding  = Binding{Key: "sample.bam", Upload: [16]byte{1}, PartNumber: 2, Role: RolePart}
)

// encodedSegment is a payload with its complete shares.
type encodedSegment struct {
	code       *mrlrc.Code
	descriptor Descriptor
	payload    []byte
	shares     [][]byte
}

func getCode(t testing.TB, dimension int) *mrlrc.Code {
	code, err := mrlrc.GetCode(defaultShape, dimension, 12)
	require.NoError(t, err)
	return code
}

func allocateShares(length int) [][]byte {
	shares := make([][]byte, defaultShape.GetShareCount())
	for index := range shares {
		shares[index] = make([]byte, length)
	}
	return shares
}

func sliceFrom(shares [][]byte, offset int64) [][]byte {
	tails := make([][]byte, len(shares))
	for index, share := range shares {
		if share != nil {
			tails[index] = share[offset:]
		}
	}
	return tails
}

var (
	testConfig  = identitytest.NewConfig(6)
	testServers = testConfig.ListServers()[:75]
)

func getRowSize(t testing.TB, dimension int) int {
	return rowFormat{code: getCode(t, dimension), isSigned: true}.getRowSize()
}

// encodeSegment encodes a seeded payload in format 2, in batches of two rows.
func encodeSegment(t testing.TB, dimension, payloadLength int, seed byte) *encodedSegment {
	return encodeBatches(t, dimension, payloadLength, seed, true, 2)
}

func encodeBatches(t testing.TB, dimension, payloadLength int, seed byte, isSigned bool, batchRowCount int64) *encodedSegment {
	stream := rand.NewChaCha8([32]byte{seed})
	s := &encodedSegment{code: getCode(t, dimension), payload: make([]byte, payloadLength)}
	s.descriptor = Descriptor{Writer: "lab", Bucket: "genomes", Dimension: dimension, UploadEpoch: 3, Nonce: [16]byte{seed}}
	_, _ = stream.Read(s.payload)
	writeKey := &WriteKey{descriptor: s.descriptor}
	if isSigned {
		writeKey = DeriveWriteKey([WriteSeedSize]byte{seed}, s.descriptor, testServers)
		s.descriptor = writeKey.GetDescriptor()
	}
	encoder, err := newEncoder(s.code, writeKey, testBinding, entropy.NewUnmixed(stream))
	require.NoError(t, err)
	layout := NewLayout(s.code, s.descriptor, int64(payloadLength))
	s.shares = allocateShares(int(layout.GetShareLength()))
	require.NoError(t, encoder.EncodeKey(s.shares))
	for row := int64(0); row < layout.GetRowCount(); row += batchRowCount {
		offset, length := layout.GetPayloadRange(row, batchRowCount)
		_, shareLength := layout.GetShareRange(row, batchRowCount)
		require.EqualValues(t, shareLength, encoder.GetEncodedLength(row, int(length)))
		isFinal := row+batchRowCount >= layout.GetRowCount()
		require.NoError(t, encoder.EncodeRows(sliceFrom(s.shares, GetRowOffset(row)), s.payload[offset:offset+length], row, isFinal))
	}
	return s
}

func (s *encodedSegment) selectShares(indexes mrlrc.ShareSet) [][]byte {
	shares := make([][]byte, len(s.shares))
	for index := range indexes.All() {
		shares[index] = s.shares[index]
	}
	return shares
}

func (s *encodedSegment) newDecoder(t testing.TB, keyBlocks [][]byte) *Decoder {
	decoder, err := NewDecoder(s.code, s.descriptor, testBinding, int64(len(s.payload)), keyBlocks)
	require.NoError(t, err)
	return decoder
}

func TestRoundTripAroundRowBoundaries(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, dimension := range []int{54, 40, 39} {
		rowSize := getRowSize(t, dimension)
		for _, length := range []int{0, 1, 207, 208, 209, 4096, rowSize - 1, rowSize, rowSize + 1, 2 * rowSize, 3*rowSize + 7} {
			t.Run(fmt.Sprintf("k=%d/length=%d", dimension, length), func(t *testing.T) {
				s := encodeSegment(t, dimension, length, 1)
				require.NoError(t, ValidateShareLength(int64(len(s.shares[0]))))
				for index, share := range s.shares {
					require.NoError(t, VerifyBlocks(s.code, s.descriptor.ComputeID(), index, 0, share))
				}
				for _, indexes := range []mrlrc.ShareSet{defaultShape.GetAllShares(), defaultShape.SelectIndependent(random.Perm(75), dimension)} {
					shares, plaintext := s.selectShares(indexes), make([]byte, length)
					require.NoError(t, s.newDecoder(t, shares).DecodeRows(plaintext, sliceFrom(shares, KeyBlockSize), 0))
					require.Equal(t, s.payload, plaintext)
				}
			})
		}
	}
}

func TestRangeNeedsOnlyItsRows(t *testing.T) {
	s := encodeSegment(t, 54, 200_000, 1)
	decoder := s.newDecoder(t, s.shares)
	layout := decoder.GetLayout()
	random := rand.New(rand.NewPCG(2, 2))
	for range 20 {
		offset := random.Int64N(200_000)
		length := 1 + random.Int64N(200_000-offset)
		firstRow, rowCount := layout.GetRows(offset, length)
		shareOffset, shareLength := layout.GetShareRange(firstRow, rowCount)
		payloadOffset, payloadLength := layout.GetPayloadRange(firstRow, rowCount)
		require.Less(t, payloadLength, length+2*layout.GetRowPayloadSize())
		shares := sliceFrom(s.shares, shareOffset)
		for index := range shares {
			shares[index] = shares[index][:shareLength]
		}
		require.NoError(t, VerifyBlocks(s.code, s.descriptor.ComputeID(), 7, shareOffset, shares[7]))
		plaintext := make([]byte, payloadLength)
		require.NoError(t, decoder.DecodeRows(plaintext, shares, firstRow))
		require.Equal(t, s.payload[offset:offset+length], plaintext[offset-payloadOffset:][:length])
	}
}

func TestStorageOverhead(t *testing.T) {
	const payloadLength = 50_000_000
	stored := 75 * NewLayout(getCode(t, 54), Descriptor{IsSigned: true}, payloadLength).GetShareLength()
	require.InDelta(t, 1.8107, float64(stored)/payloadLength, 0.0005)
}

func TestRankBelowDimensionIsRefused(t *testing.T) {
	s := encodeSegment(t, 54, 1000, 1)
	// 56 shares, but 3 of them are local parities of complete zones.
	var indexes mrlrc.ShareSet
	for index := range 56 {
		indexes.Add(index)
	}
	shares := s.selectShares(indexes)
	_, err := NewDecoder(s.code, s.descriptor, testBinding, 1000, shares)
	require.ErrorIs(t, err, errcode.ErrUnavailable)
	decoder := s.newDecoder(t, s.shares)
	require.ErrorIs(t, decoder.DecodeRows(make([]byte, 1000), sliceFrom(shares, KeyBlockSize), 0), errcode.ErrUnavailable)
	_, err = decoder.RecoverRows(make([]byte, 1000), sliceFrom(shares, KeyBlockSize), shares, 0)
	require.ErrorIs(t, err, errcode.ErrUnavailable)
}

func TestTagsBindTheContext(t *testing.T) {
	rowSize := int64(getRowSize(t, 54))
	s := encodeSegment(t, 54, 3*int(rowSize), 1)
	type arguments struct {
		Descriptor
		Binding
		payloadLength, row int64
	}
	decodeFirstBlocks := func(change func(*arguments)) error {
		a := arguments{s.descriptor, testBinding, 3 * rowSize, 0}
		change(&a)
		decoder, err := NewDecoder(s.code, a.Descriptor, a.Binding, a.payloadLength, s.shares)
		require.NoError(t, err)
		plaintext := make([]byte, rowSize)
		if err = decoder.DecodeRows(plaintext, sliceFrom(s.shares, KeyBlockSize), a.row); err != nil {
			require.Equal(t, make([]byte, rowSize), plaintext)
		}
		return err
	}
	require.NoError(t, decodeFirstBlocks(func(*arguments) {}))
	for name, change := range map[string]func(*arguments){
		"writer":      func(a *arguments) { a.Writer = "other" },
		"bucket":      func(a *arguments) { a.Bucket = "other" },
		"field split": func(a *arguments) { a.Writer, a.Bucket = "labg", "enomes" },
		"epoch":       func(a *arguments) { a.UploadEpoch++ },
		"nonce":       func(a *arguments) { a.Nonce[15]++ },
		"key":         func(a *arguments) { a.Key += "x" },
		"upload":      func(a *arguments) { a.Upload[15]++ },
		"part number": func(a *arguments) { a.PartNumber++ },
		"role":        func(a *arguments) { a.Role = RoleObject },
		"format":      func(a *arguments) { a.IsSigned, a.payloadLength = false, rowSize },
		"row index":   func(a *arguments) { a.row = 1 },
		"truncation":  func(a *arguments) { a.payloadLength = rowSize },
	} {
		require.ErrorIs(t, decodeFirstBlocks(change), errcode.ErrCorrupt, name)
	}
}

func TestFingerprintsDetectFaults(t *testing.T) {
	s, other := encodeSegment(t, 54, 90_000, 1), encodeSegment(t, 54, 90_000, 2)
	id, share := s.descriptor.ComputeID(), s.shares[20]
	for bit := range 8 * len(share) {
		share[bit/8] ^= 1 << (bit % 8)
		require.ErrorIs(t, VerifyBlocks(s.code, id, 20, 0, share), errcode.ErrCorrupt)
		share[bit/8] ^= 1 << (bit % 8)
	}
	for index := range s.shares {
		require.Equal(t, index == 20, VerifyBlocks(s.code, id, index, 0, share) == nil, "share index %d", index)
	}
	for name, err := range map[string]error{
		"other segment":   VerifyBlocks(s.code, id, 20, 0, other.shares[20]),
		"other dimension": VerifyBlocks(getCode(t, 40), id, 20, 0, share),
		"other block":     VerifyBlocks(s.code, id, 20, GetRowOffset(1), share[KeyBlockSize:][:BlockSize]),
		"zeros":           VerifyBlocks(s.code, id, 20, KeyBlockSize, make([]byte, BlockSize)),
		"truncated":       VerifyBlocks(s.code, id, 20, 0, share[:len(share)-8]),
	} {
		require.ErrorIs(t, err, errcode.ErrCorrupt, name)
	}
	require.ErrorIs(t, VerifyBlocks(s.code, id, 20, 8, share[8:]), errcode.ErrInvalid)
	require.ErrorIs(t, VerifyBlocks(s.code, id, 75, 0, share), errcode.ErrInvalid)
}

func TestRepairRebuildsFingerprintsAndExposesMixedVersions(t *testing.T) {
	s, other := encodeSegment(t, 54, 50_000, 1), encodeSegment(t, 54, 50_000, 2)
	targets := defaultShape.GetZoneShares(1)
	helpers, ok := s.code.SelectHelpers(defaultShape.GetAllShares().Subtract(targets).ListIndexes(), targets)
	require.True(t, ok)
	matrix, err := s.code.GetRepairMatrix(helpers, targets)
	require.NoError(t, err)
	inputs := slices.DeleteFunc(s.selectShares(helpers), func(share []byte) bool { return share == nil })
	rebuilt := allocateShares(len(s.shares[0]))[:15]
	matrix.Apply(rebuilt, inputs)
	require.Equal(t, s.shares[15:30], rebuilt)

	inputs[0] = other.shares[0]
	matrix.Apply(rebuilt, inputs)
	for slot, share := range rebuilt {
		require.ErrorIs(t, VerifyBlocks(s.code, s.descriptor.ComputeID(), 15+slot, 0, share), errcode.ErrCorrupt)
	}
}

func TestEncoderRefusesInvalidInput(t *testing.T) {
	code := getCode(t, 54)
	_, err := NewEncoder(code, Descriptor{Dimension: 40}, testServers, testBinding, entropy.New(nil))
	require.ErrorIs(t, err, errcode.ErrInvalid)
	encoder, err := NewEncoder(code, Descriptor{Dimension: 54}, testServers, testBinding, entropy.New(nil))
	require.NoError(t, err)
	shares := allocateShares(BlockSize)
	for name, err := range map[string]error{
		"partial row":     encoder.EncodeRows(shares, make([]byte, 10), 0, false),
		"empty last row":  encoder.EncodeRows(shares, nil, 1, true),
		"negative row":    encoder.EncodeRows(shares, make([]byte, 10), -1, true),
		"row above limit": encoder.EncodeRows(shares, make([]byte, 10), 1<<40, true),
		"short buffers":   encoder.EncodeRows(shares, make([]byte, 50_000), 0, true),
		"missing buffers": encoder.EncodeKey(shares[1:]),
	} {
		require.ErrorIs(t, err, errcode.ErrInvalid, name)
	}
}

func TestEntropyFailureStopsEncoding(t *testing.T) {
	// The source is healthy for the start-up test and the key, and then stuck.
	stream := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(stream[:1024+keySize])
	encoder, err := NewEncoder(getCode(t, 54), Descriptor{Dimension: 54}, testServers, testBinding, entropy.NewUnmixed(bytes.NewReader(stream)))
	require.NoError(t, err)
	require.ErrorIs(t, encoder.EncodeRows(allocateShares(BlockSize), []byte("ACGT"), 0, true), entropy.ErrUnhealthy)
	require.ErrorIs(t, encoder.EncodeKey(allocateShares(BlockSize)), entropy.ErrUnhealthy)
}
