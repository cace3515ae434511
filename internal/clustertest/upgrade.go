package clustertest

import (
	"context"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/topology"
)

// UsePreviousFormat is an Options.ConfigureCluster for a cluster whose upgrade from the previous release has not ended.
func UsePreviousFormat(config *topology.Config) {
	config.CatalogFormat = topology.PreviousCatalogFormat
}

// EndUpgrade applies a configuration with the latest catalog format, and waits until the map of Session has it.
func (c *Cluster) EndUpgrade() {
	ctx, cancel := context.WithTimeout(c.test.Context(), startTimeout)
	defer cancel()
	signed := c.Identity.UpdateConfig(func(config *topology.Config) { config.CatalogFormat = topology.LatestCatalogFormat })
	require.NoError(c.test, c.Session.Catalog.ApplyConfig(ctx, signed))
	clusterMap, err := c.Session.Catalog.RefreshMap(ctx)
	for err == nil && !clusterMap.HasFormat6() {
		clusterMap, err = c.Session.Catalog.FetchMapVersion(ctx, clusterMap.Version+1)
	}
	require.NoError(c.test, err)
}
