package topology_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

func TestRegistryQuorumsShareRankKAndNeedNoSecondGroups(t *testing.T) {
	config := identitytest.NewConfig(10)
	config.CatalogFormat = topology.LatestCatalogFormat
	first := config.ListServers()[:75]
	second := config.ListServers()[75:]
	require.True(t, config.IsRegistryQuorum(first[1:]))
	require.False(t, config.IsRegistryQuorum(first[2:]))
	require.True(t, config.IsRegistryQuorum(slices.Concat(first[17:], second)), "a group plus 2 are lost")
	require.False(t, config.IsRegistryQuorum(slices.Concat(first[18:], second)), "this set shares only 56 indexes with first[:74]")

	config.CatalogFormat = topology.PreviousCatalogFormat
	require.False(t, config.IsRegistryQuorum(first), "a server of the previous release accepts 57 of them")
}
