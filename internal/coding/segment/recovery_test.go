package segment

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
)

// forgeShares adds a nonzero byte at offset of each share, and makes the fingerprints valid.
func (s *encodedSegment) forgeShares(t testing.TB, indexes mrlrc.ShareSet, offset int64) {
	for index := range indexes.All() {
		s.shares[index][offset] ^= byte(index + 1)
		require.NoError(t, WriteFingerprints(s.code, s.descriptor.ComputeID(), index, 0, s.shares[index]))
	}
}

// recoverShares requires a right decode of the shares of available, and returns those that it names or disputes.
func (s *encodedSegment) recoverShares(t *testing.T, available, unverified mrlrc.ShareSet) (wrong, disputed mrlrc.ShareSet) {
	t.Helper()
	shares, plaintext := s.selectShares(available), make([]byte, len(s.payload))
	decoder := s.newDecoder(t, shares)
	wrong, err := decoder.RecoverRows(plaintext, sliceFrom(shares, KeyBlockSize), shares, 0)
	require.NoError(t, err)
	require.Equal(t, s.payload, plaintext)
	wrongKeys, disputed := decoder.CompareKeyBlocks(shares, unverified)
	wrong = wrong.Union(wrongKeys)
	// The decoder now holds the right key.
	require.NoError(t, decoder.DecodeRows(plaintext, sliceFrom(s.selectShares(available.Subtract(wrong)), KeyBlockSize), 0))
	return wrong, disputed.Subtract(wrong)
}

func (s *encodedSegment) checkRecovery(t *testing.T, available, expectedWrong, expectedDisputed mrlrc.ShareSet) {
	t.Helper()
	wrong, disputed := s.recoverShares(t, available, mrlrc.ShareSet{})
	require.Equal(t, expectedWrong.ListIndexes(), wrong.ListIndexes())
	require.Equal(t, expectedDisputed.ListIndexes(), disputed.ListIndexes())
}

func TestRecoveryNamesWrongShares(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for wrongCount := range 10 {
		for _, offset := range []int64{3, GetRowOffset(0) + 17, GetRowOffset(1)} {
			s := encodeSegment(t, 54, 50_000, 1)
			wrong := mrlrc.NewShareSet(random.Perm(75)[:wrongCount]...)
			s.forgeShares(t, wrong, offset)
			var disputed mrlrc.ShareSet
			if offset < KeyBlockSize && wrongCount > 1 {
				wrong, disputed = disputed, wrong
			}
			s.checkRecovery(t, defaultShape.GetAllShares(), wrong, disputed)
		}
	}
}

func TestRecoveryFromErrorsThatCancelInLocalParities(t *testing.T) {
	s, wrong := encodeSegment(t, 54, 1000, 1), mrlrc.NewShareSet(0, 1, 15, 29, 32, 33, 50, 51)
	for index := range wrong.All() {
		s.shares[index][KeyBlockSize] ^= 1
		require.NoError(t, WriteFingerprints(s.code, s.descriptor.ComputeID(), index, 0, s.shares[index]))
	}
	require.ErrorIs(t, s.newDecoder(t, s.shares).DecodeRows(make([]byte, 1000), sliceFrom(s.shares, KeyBlockSize), 0), errcode.ErrCorrupt)
	s.checkRecovery(t, defaultShape.GetAllShares(), wrong, mrlrc.ShareSet{})
}

func TestRecoveryFromWholeWrongZonePlusTwo(t *testing.T) {
	s, other := encodeSegment(t, 54, 1000, 1), encodeSegment(t, 54, 1000, 2)
	wrong := defaultShape.GetZoneShares(2)
	for index := range wrong.All() {
		s.shares[index] = other.shares[index]
	}
	s.forgeShares(t, wrong, 0)
	s.forgeShares(t, mrlrc.NewShareSet(3), 0)
	s.shares[70][0] ^= 1
	s.checkRecovery(t, defaultShape.GetAllShares(), wrong.Union(mrlrc.NewShareSet(70)), mrlrc.NewShareSet(3))
}

func TestRecoveryWithZoneUnavailable(t *testing.T) {
	s, wrong := encodeSegment(t, 54, 1000, 1), mrlrc.NewShareSet(16, 20, 40)
	s.forgeShares(t, wrong, KeyBlockSize)
	s.checkRecovery(t, defaultShape.GetAllShares().Subtract(defaultShape.GetZoneShares(0)), wrong, mrlrc.ShareSet{})
}

func TestInvalidFingerprintsCostOnlyErasures(t *testing.T) {
	s := encodeSegment(t, 54, 1000, 1)
	wrong := mrlrc.NewShareSet(rand.New(rand.NewPCG(7, 8)).Perm(75)[:18]...)
	for index := range wrong.All() {
		s.shares[index][KeyBlockSize+index%16] ^= 1
	}
	s.checkRecovery(t, defaultShape.GetAllShares(), wrong, mrlrc.ShareSet{})
}

func TestRecoveryRefusesWithoutEnoughRightShares(t *testing.T) {
	s := encodeSegment(t, 54, 1000, 1)
	s.forgeShares(t, mrlrc.NewShareSet(15, 16), KeyBlockSize)
	shares := s.selectShares(s.code.GetInformationSet().Union(mrlrc.NewShareSet(74)))
	plaintext := make([]byte, 1000)
	_, err := s.newDecoder(t, shares).RecoverRows(plaintext, sliceFrom(shares, KeyBlockSize), nil, 0)
	require.ErrorIs(t, err, errcode.ErrCorrupt)
	require.Equal(t, make([]byte, 1000), plaintext)
}

// TestFormatIsStable fails if a change would make stored shares unreadable.
func TestFormatIsStable(t *testing.T) {
	for isSigned, expected := range map[bool]string{
		false: "d1ec2058cebde787e4249424d632d24b99d0917beaac965f04377cdaff113cc8",
		true:  "ec15100cc439553238ae7f2a57ec92cf740578d2d70fc5534932da6b788ee4d1",
	} {
		digest := sha256.Sum256(slices.Concat(encodeBatches(t, 54, 50_000, 1, isSigned, 2).shares...))
		require.Equal(t, expected, hex.EncodeToString(digest[:]))
	}
}

// While a zone is rebuilt, three holders of one group can make it store another codeword, from which only a fourth differs.
func TestRecoveryFromWrongRebuild(t *testing.T) {
	s := encodeSegment(t, 54, 1000, 1)
	liars, rebuilt, framed := mrlrc.NewShareSet(46, 50, 57), defaultShape.GetZoneShares(1), 52
	unchanged := defaultShape.GetAllShares().Subtract(liars).Subtract(rebuilt).Subtract(mrlrc.NewShareSet(framed))
	helpers := defaultShape.SelectIndependent(append(unchanged.ListIndexes(), framed), 54)
	wrong := liars.Union(rebuilt)
	coefficients, err := s.code.GetRepairCoefficients(helpers, wrong)
	require.NoError(t, err)
	for row, index := range wrong.ListIndexes() {
		difference := binary.LittleEndian.AppendUint64(nil, coefficients[row][slices.Index(helpers.ListIndexes(), framed)])
		for _, offset := range []int{0, KeyBlockSize} {
			gf64.Add(s.shares[index][offset:][:len(difference)], difference)
		}
		require.NoError(t, WriteFingerprints(s.code, s.descriptor.ComputeID(), index, 0, s.shares[index]))
	}
	s.checkRecovery(t, defaultShape.GetAllShares(), wrong, mrlrc.ShareSet{})
}

func TestRecoveryFromWholeWrongZonePlusAnyThree(t *testing.T) {
	for zone, others := range [][]int{{15, 16, 17}, {0, 14, 74}, {3, 20, 50}, {60, 61, 29}, {1, 2, 14}} {
		s, wrong := encodeSegment(t, 54, 1000, 1), defaultShape.GetZoneShares(zone).Union(mrlrc.NewShareSet(others...))
		s.forgeShares(t, wrong, KeyBlockSize)
		s.checkRecovery(t, defaultShape.GetAllShares(), wrong, mrlrc.ShareSet{})
	}
}
