package segment

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
)

// keyForgery adds a word of C(k - 1), which keeps the key, to the key blocks of changed. The word is nonzero only in zone 4 and at
// the indexes 0, 1, 2, 12 and 13.
type keyForgery struct{ changed, absent, unverified mrlrc.ShareSet }

func (f keyForgery) recoverSegment(t *testing.T) (wrong, disputed mrlrc.ShareSet) {
	subcode, err := mrlrc.GetCode(defaultShape, 53, 12)
	require.NoError(t, err)
	basis := defaultShape.GetAllShares().Subtract(defaultShape.GetZoneShares(4)).Subtract(mrlrc.NewShareSet(1, 2, 12, 13))
	coefficients, err := subcode.GetRepairCoefficients(defaultShape.SelectIndependent(basis.ListIndexes(), 53), f.changed)
	require.NoError(t, err)
	s := encodeSegment(t, 54, 1000, 1)
	for row, index := range f.changed.ListIndexes() {
		gf64.Add(s.shares[index][:gf64.SymbolSize], binary.LittleEndian.AppendUint64(nil, coefficients[row][0]))
		require.NoError(t, WriteFingerprints(s.code, s.descriptor.ComputeID(), index, 0, s.shares[index]))
	}
	shares, plaintext := s.selectShares(defaultShape.GetAllShares().Subtract(f.absent)), make([]byte, len(s.payload))
	decoder := s.newDecoder(t, shares)
	wrongRows, err := decoder.RecoverRows(plaintext, sliceFrom(shares, KeyBlockSize), shares, 0)
	require.NoError(t, err)
	require.Zero(t, wrongRows)
	require.Equal(t, s.payload, plaintext)
	return decoder.CompareKeyBlocks(shares, f.unverified)
}

func TestKeyBlocksThatKeepTheKeyBlameNoRightShare(t *testing.T) {
	zone, two, three := defaultShape.GetZoneShares(4), mrlrc.NewShareSet(12, 13), mrlrc.NewShareSet(2, 12, 13)
	for name, forgery := range map[string]keyForgery{
		"2 liars":                        {changed: two, absent: zone},
		"2 liars at lower indexes":       {changed: mrlrc.NewShareSet(1, 2), absent: zone},
		"3 liars":                        {changed: three, absent: zone},
		"3 liars without local parities": {changed: three, absent: zone.Union(mrlrc.NewShareSet(15, 30, 45))},
		"2 liars at rank k + 1":          {changed: two, absent: zone.Union(mrlrc.NewShareSet(1, 2))},
		"2 liars and an unverified zone": {changed: zone.Union(two), unverified: zone},
		"2 liars and 16 unverified":      {changed: zone.Union(three), unverified: zone.Union(mrlrc.NewShareSet(2))},
		"3 liars and a verified zone":    {changed: zone.Union(three)},
	} {
		t.Run(name, func(t *testing.T) {
			wrong, disputed := forgery.recoverSegment(t)
			require.Empty(t, wrong.ListIndexes())
			require.NotZero(t, disputed)
		})
	}
}

func TestEightKeyBlocksThatKeepTheKeyAreDetected(t *testing.T) {
	liars := mrlrc.NewShareSet(1, 2, 12, 13, 60, 61, 62, 63)
	wrong, disputed := keyForgery{changed: liars}.recoverSegment(t)
	require.Equal(t, liars, wrong.Union(disputed))
}

// A reader cannot tell forged key blocks from right ones beside which enough liars store another encoding of the key.
func TestWrongKeyBlocksAreNamedOnlyIfThatCostsNoFile(t *testing.T) {
	all, zone, one := defaultShape.GetAllShares(), defaultShape.GetZoneShares(4), mrlrc.NewShareSet(12)
	for name, example := range map[string]struct {
		forged, absent, unverified mrlrc.ShareSet
		isNamed                    bool
	}{
		"1 of all":           {forged: one, isNamed: true},
		"an unverified zone": {forged: zone, unverified: zone, isNamed: true},
		"1 beside an absent": {forged: one, absent: mrlrc.NewShareSet(70)},
		"1 without a zone":   {forged: one, absent: zone},
		"2 without a zone":   {forged: mrlrc.NewShareSet(12, 13), absent: zone},
		"a zone and 3":       {forged: zone.Union(mrlrc.NewShareSet(2, 12, 13))},
	} {
		t.Run(name, func(t *testing.T) {
			s := encodeSegment(t, 54, 1000, 1)
			s.forgeShares(t, example.forged, 0)
			wrong, disputed := s.recoverShares(t, all.Subtract(example.absent), example.unverified)
			require.Equal(t, example.forged, wrong.Union(disputed))
			require.Equal(t, example.isNamed, disputed.IsEmpty())
			require.Equal(t, example.isNamed, !wrong.IsEmpty())
		})
	}
}

func TestManyLiarsGetNoRightKeyBlockNamed(t *testing.T) {
	four := mrlrc.NewShareSet(1, 2, 12, 13)
	zone := defaultShape.GetZoneShares(4)
	for _, forgery := range []keyForgery{
		{changed: four.Union(mrlrc.NewShareSet(60, 61, 62, 63, 64))}, {changed: four, absent: zone},
		{changed: four.Union(zone).Subtract(mrlrc.NewShareSet(74)), absent: mrlrc.NewShareSet(74)},
	} {
		wrong, _ := forgery.recoverSegment(t)
		require.Empty(t, wrong.Subtract(forgery.changed).ListIndexes())
	}
}
