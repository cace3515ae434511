package download

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
)

var defaultShape = mrlrc.Shape{ZoneCount: 5, GroupSize: 15}

func TestSharePreference(t *testing.T) {
	code, err := mrlrc.GetCode(defaultShape, 54, 12)
	require.NoError(t, err)
	selectShares := func(zone int, suspects, down mrlrc.ShareSet) mrlrc.ShareSet {
		order := appendPreference(nil, code, zone, defaultShape.GetAllShares(), serverClasses{suspects: suspects, down: down})
		require.ElementsMatch(t, defaultShape.GetAllShares().ListIndexes(), order)
		return defaultShape.SelectIndependent(order, 54)
	}
	var none mrlrc.ShareSet
	require.Equal(t, code.GetInformationSet(), selectShares(-1, none, none))
	require.Equal(t, 14, selectShares(4, none, none).Intersect(defaultShape.GetZoneShares(4)).Count())
	// Twelve silent servers make the three untried ones of their group suspect too.
	silent := code.GetInformationSet().Intersect(defaultShape.GetZoneShares(3))
	require.True(t, selectShares(3, silent, none).Intersect(defaultShape.GetZoneShares(3)).IsEmpty())
	// A suspect is used before a server that is down.
	suspects, down := mrlrc.NewShareSet(0, 1, 2, 3, 4), defaultShape.GetZoneShares(1)
	selected := selectShares(-1, suspects, down)
	require.Equal(t, 2, selected.Intersect(suspects).Count())
	require.True(t, selected.Intersect(down).IsEmpty())
}
